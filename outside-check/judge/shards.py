"""What `/v1/shards` showed: each list covers every key once, and an epoch names one owner of a key."""

from record import EIGHTHS


def views(lines):
    return sorted((line for line in lines["shards"] if line["status"] == 200), key=lambda line: line["end"])


def finest(lines):
    """Prefixes that cover every key once, and of which no listed shard holds only a part."""
    listed = {shard["prefix"] for view in views(lines) for shard in view["reply"]["shards"]}
    halved = {prefix[:n] for prefix in listed.union(EIGHTHS) for n in range(len(prefix))}
    return sorted({prefix + bit for prefix in halved for bit in "01"} - halved)


def judge(history, verdicts):
    owners, prefixes = {}, finest(history.lines)
    for view in views(history.lines):
        for prefix in prefixes:
            over = [shard for shard in view["reply"]["shards"] if prefix.startswith(shard["prefix"])]
            if verdicts.expect("owner", len(over) == 1, f"{prefix} is not listed once", view):
                first = owners.setdefault((prefix, over[0]["epoch"]), over[0])
                same = first["prefix"] == over[0]["prefix"]
                verdicts.expect("owner", same, f"{prefix} had two owners in one epoch", first, over[0])
