"""A dead node leaves the rosters, the cluster is whole again between faults, and no handoff or copy is left."""

from itertools import pairwise

from judge.shards import views
from judge.slowness import is_only_warned_of_a_stutter

REPLACED = 15  # 10 s of silence, and 5 s to copy a small shard
CALM = 10  # seconds without a fault, in which the cluster must once be found whole, and a handoff begin
ASKS = 0.5  # seconds between the recorder's requests for a handoff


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
    for start, end in calms(history.lines["fault"]):
        asked = [line for line in history.lines["status"] if start < line["start"] < end and line["status"] == 200]
        whole = any(line["reply"]["health"] == "ok" or is_only_warned_of_a_stutter(line, history.lines["fault"]) for line in asked)
        verdicts.expect("mends", whole, f"the cluster was never whole in {end - start:.0f} s of calm", *asked[-1:])
        begun = any(line["status"] == 202 for line in handoffs_owed(start, end, history.lines))
        verdicts.expect("mends", begun, f"no handoff began in {end - start:.0f} s of calm from {start}")
    for line in history.lines["copies"]:
        clean = line["spare"] == 0 and line["seen"]["health"] == "ok"
        verdicts.expect("mends", clean, "copies were missing or left behind at the end", line)
    for line in history.lines["folded"]:
        verdicts.expect("mends", line["prefixes"] == [""], "the shards could not be merged into one", line)


def handoffs_owed(start, end, lines):
    """The requests of which one must succeed. If the recorder held all back in this calm, those that it then let go."""

    def asked(start, end):
        return [line for line in lines["handoff"] if start < line["start"] < end]

    for still in lines["still"]:
        if still["at"] < start + ASKS and end < still["until"] and not asked(start, end):
            return asked(still["until"], still["until"] + CALM)
    return asked(start, end)


def calms(faults):
    """The gaps between faults that are long enough to judge."""
    over = 0
    for fault, following in pairwise(sorted(faults, key=lambda fault: fault["at"])):
        over = max(over, fault["until"])
        if following["at"] - over >= CALM:
            yield over, following["at"]
