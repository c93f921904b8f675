"""/readyz is not 200 at a node that lacks a majority for one of its shards, nor /servez at one that is cut off. Both are 200 again after the faults."""

from judge.stalls import HANDOFF, lost_majority


def judge(history, verdicts):
    lines = history.lines
    for fault in lines["fault"]:
        for line in lines["ready"]:
            if line["node"] in stranded(fault) and fault["at"] + HANDOFF < line["start"] and line["end"] < fault["until"]:
                verdicts.expect("ready", line["status"] != 200, "a node without a majority was ready", fault, line)
        for line in lines["serves"] if fault["do"] == "isolate" else ():
            if line["node"] in fault["nodes"] and fault["at"] + HANDOFF < line["start"] and line["end"] < fault["until"]:
                verdicts.expect("ready", line["status"] != 200, "a node that was cut off said that it serves", fault, line)
    over = max((fault["until"] for fault in lines["fault"]), default=0)
    for probe in ("ready", "serves"):
        after = [line for line in lines[probe] if line["start"] > over]
        for node in {line["node"] for line in after}:
            own = [line for line in after if line["node"] == node]
            verdicts.expect("ready", any(line["status"] == 200 for line in own), "a node was never ready again", own[-1])


def stranded(fault):
    if fault["scope"] == "two":
        return {node for shard in fault["shards"] if lost_majority(shard["prefix"], fault) for node in shard["replicas"]}
    return fault["nodes"] if fault["do"] == "isolate" else ()
