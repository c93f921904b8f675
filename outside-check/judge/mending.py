"""A dead node leaves the rosters, and no handoff stays open."""

from judge.shards import views

REPLACED = 15  # 10 s of silence, and 5 s to copy a small shard


def judge(history, verdicts):
    listed = views(history.lines)
    for fault in history.lines["fault"]:
        if fault["scope"] != "one" or not fault["nodes"]:
            continue
        limit = fault.get("replaced_in", REPLACED)
        for view in listed:
            if fault["at"] + limit < view["start"] and view["end"] < fault["until"]:
                rosters = [set(shard["replicas"]) for shard in view["reply"]["shards"]]
                whole = all(len(roster) >= 3 and roster.isdisjoint(fault["nodes"]) for roster in rosters)
                verdicts.expect("mends", whole, f"{fault['nodes']} was not replaced in {limit} s", view)
    for line in history.lines["folded"]:
        verdicts.expect("mends", line["prefixes"] == [""], "the shards could not be merged into one", line)
