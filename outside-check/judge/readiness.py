"""/readyz is not 200 at a node that lacks a majority for one of its shards, and is 200 again once the faults are over."""

from judge.stalls import HANDOFF, lost_majority


def judge(history, verdicts):
    lines = history.lines
    for fault in lines["fault"]:
        for line in lines["ready"]:
            if line["node"] in stranded(fault) and fault["at"] + HANDOFF < line["start"] and line["end"] < fault["until"]:
                verdicts.expect("ready", line["status"] != 200, "a node without a majority was ready", fault, line)
    over = max((fault["until"] for fault in lines["fault"]), default=0)
    after = [line for line in lines["ready"] if line["start"] > over]
    for node in {line["node"] for line in after}:
        own = [line for line in after if line["node"] == node]
        verdicts.expect("ready", any(line["status"] == 200 for line in own), "a node was never ready again", own[-1])


def stranded(fault):
    if fault["scope"] == "two":
        return {node for shard in fault["shards"] if lost_majority(shard["prefix"], fault) for node in shard["replicas"]}
    return fault["nodes"] if fault["do"] == "isolate" else ()
