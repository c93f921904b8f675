"""Credits cross between shards whenever calls are owed an answer, also where nodes must forward them for each other."""

from judge.service import is_owed

DIRECT = 12  # while no more nodes than this hold replicas, none forwards


def judge(history, verdicts):
    lines = history.lines
    for line in lines["crossing"]:
        if is_owed(line, lines):
            verdicts.longest["settles"] = max(verdicts.longest["settles"], line["end"] - line["start"])
            verdicts.expect("settles", line["settled"], "a payment between healthy shards did not settle", line)
    if len(lines["node"]) > DIRECT:
        lists = [line["reply"]["shards"] for line in lines["shards"] if line["status"] == 200 and line["start"] < end_of(lines)]
        wide = [len({node for shard in shards for node in shard["replicas"]}) > DIRECT for shards in lists]
        verdicts.expect("settles", sum(wide) > len(wide) / 2, "too few nodes held replicas, so forwarding was hardly tried")


def end_of(lines):
    return max((fault["until"] for fault in lines["fault"]), default=float("inf"))
