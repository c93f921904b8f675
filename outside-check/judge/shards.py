"""What `/v1/shards` showed: each list covers every key once, and an epoch names one owner of a key."""

from record import DEPTH

PREFIXES = [f"{n:0{DEPTH}b}" for n in range(2**DEPTH)]


def views(lines):
    return sorted((line for line in lines["shards"] if line["status"] == 200), key=lambda line: line["end"])


def judge(history, verdicts):
    owners = {}
    for view in views(history.lines):
        for prefix in PREFIXES:
            over = [shard for shard in view["reply"]["shards"] if prefix.startswith(shard["prefix"])]
            if verdicts.expect("owner", len(over) == 1, f"{prefix} is not listed once", view):
                first = owners.setdefault((prefix, over[0]["epoch"]), over[0])
                same = first["prefix"] == over[0]["prefix"]
                verdicts.expect("owner", same, f"{prefix} had two owners in one epoch", first, over[0])
