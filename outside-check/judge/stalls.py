"""The time promises. A prefix *stalls* while a probe waits on it and no probe gets through.

Only probes sent to a node that was not itself at fault start the clock. The limit depends on what
else happened during the stall.
"""

import time
from bisect import bisect_left
from collections import defaultdict
from itertools import product
from math import inf

from ids import bits_of
from judge.shards import finest, views

LEADER, HANDOFF, POWER, RECOVERY = 1.0, 2.0, 5.0, 10.0
TRAILING = 1.0  # how far one node's list of shards may be behind another's


def judge(history, verdicts):
    lines = history.lines
    moves, outages = list(handoffs(lines)), list(double_outages(lines))
    for prefix, sent in probes_by_range(lines).items():
        moving = [(start, end) for moved, start, end in moves if prefix.startswith(moved)]
        for start, end in stalls(sent, lines["fault"]):
            faults = [fault for fault in lines["fault"] if fault["at"] < end and start < wake(fault)]
            in_handoff = any(begun < end and start < done for begun, done in moving)
            stops = [(since, until) for since, until, ranges in outages if since < end and prefix.startswith(ranges)]
            promise, since, limit = rule(prefix, start, faults, in_handoff, stops)
            verdicts.longest[promise] = max(verdicts.longest[promise], end - since)
            late = end - since > limit
            verdicts.expect(promise, not late, late and describe(prefix, since, end, faults, lines))
        for fault in lines["fault"]:
            if fault["scope"] == "two" and lost_majority(prefix, fault):
                # The fault takes a moment to land.
                for line in sent:
                    if fault["at"] + 0.1 < line["start"] and line["end"] < fault["until"] - 0.1:
                        verdicts.expect("majority", line["status"] != 201, "a minority committed", line)


def probes_by_range(lines):
    """If the ledger ever split a probe's prefix, one part must not hide a stall of another. Then it goes by the payer."""
    ranges, probes = finest(lines), defaultdict(list)
    for line in lines["transfer"]:
        if prefix := line.get("probe"):
            if prefix not in ranges:
                prefix = next(filter(bits_of(line["payer"]).startswith, ranges))
            probes[prefix].append(line)
    return probes


def wake(fault):
    """When the promises stop making any allowance for it."""
    return fault["until"] + (RECOVERY if fault["scope"] == "load" else POWER)


def stalls(probes, faults):
    """Each time from the first waiting probe to the next commit; or to the last probe's end, if none came."""
    fair = sorted(line["start"] for line in probes if not any(hit(line, fault) for fault in faults))
    commits = sorted(line["end"] for line in probes if line["status"] == 201)
    previous = -inf
    for end in commits + [max(line["end"] for line in probes)]:
        first = bisect_left(fair, previous)
        if first < len(fair) and fair[first] < end:
            yield fair[first], end
        previous = end


def hit(line, fault):
    """Whether the call went to a node that was out at the time."""
    overlaps = fault["at"] < line["end"] and line["start"] < fault["until"]
    return overlaps and line["node"] in fault["nodes"]


def handoffs(lines):
    """The range that each moved, and from when until a list of shards showed it done; 5 s at most."""
    listed = views(lines)
    times = [view["end"] for view in listed]
    begun = [(line["start"], line["verb"], line["moving"]) for line in lines["handoff"] if line["status"] != 409]
    for line in lines["decided"]:
        if (verb := line["what"].split()[0]) in ("split", "merge"):
            begun.append((line["at"], verb, line["shard"] + "1" * (verb == "split")))
    for start, verb, moving in begun:
        result = moving if verb == "split" else moving[:-1]
        after = listed[bisect_left(times, start) : bisect_left(times, start + 5)]
        done = (view["end"] for view in after if any(shard["prefix"] == result for shard in view["reply"]["shards"]))
        yield moving, start, next(done, start + 5)


def lost_majority(prefix, fault):
    replicas = next(shard["replicas"] for shard in fault["shards"] if prefix.startswith(shard["prefix"]))
    return 2 * len(set(replicas) - set(fault["nodes"])) <= len(replicas)


def double_outages(lines):
    """When a node and the archive were both away, and the ranges that may have had a replica there. Such a shard serves nothing.

    No list shows a split's new group, so any range that was moving is among them.
    """
    kills, losses = ([fault for fault in lines["fault"] if fault["do"] == do] for do in ("kill", "lose_archive"))
    for kill, loss in product(kills, losses):
        if loss["at"] <= kill["at"] < loss["until"]:
            since, until = kill["at"], min(kill["until"], loss["until"])
            listed = (view["reply"]["shards"] for view in views(lines) if since - TRAILING < view["end"] and view["start"] < until)
            held = {shard["prefix"] for shards in listed for shard in shards if set(shard["replicas"]) & set(kill["nodes"])}
            moving = {moved for moved, begun, done in handoffs(lines) if begun < until and since < done}
            yield since, until, tuple(held | moving)


def rule(prefix, start, faults, in_handoff, stops):
    """Which promise limits a stall, from when, and to how long.

    After a power cut or an overload, a stall must end with the fault's wake; but it has at least the time of a handoff.
    `stops` are the range's double outages. One excuses no stall that was too long already.
    """
    for fault in faults:
        if fault["scope"] == "all":
            return "power", max(start, fault["until"]), min(POWER, max(HANDOFF, fault["until"] + POWER - start))
        if fault["scope"] == "load":
            return "overload", max(start, fault["until"]), min(RECOVERY, max(HANDOFF, wake(fault) - start))
        if fault["scope"] == "two" and start < fault["until"]:
            return ("majority", fault["until"], POWER) if lost_majority(prefix, fault) else ("majority", start, LEADER)
    for since, until in stops:
        if since - (HANDOFF if in_handoff else LEADER) <= start < until:
            return "archive", until, HANDOFF
    if in_handoff:
        return "handoff", start, HANDOFF
    if faults and all(fault["do"] == "lose_archive" for fault in faults):
        return "archive", start, LEADER
    return "leader", start, LEADER


def describe(prefix, start, end, faults, lines):
    machine = [line for line in lines["machine"] if start - 0.2 < line["at"] + line["late"] and line["at"] < end]
    load, late = (max((line[field] for line in machine), default=0) for field in ("load", "late"))
    causes = "; ".join(
        f"{f['do']} {' '.join(f['nodes'])} from {f['at'] - start:+.2f} to {f['until'] - start:+.2f}" for f in faults
    )
    clock = time.strftime("%T", time.gmtime(start)) + f"{start % 1:.3f}"[1:]
    return (
        f"{prefix} stalled {end - start:.2f} s from {clock} ({causes or 'no fault'}), "
        f"load {load:.0f}, probes up to {late:.2f} s late"
    )
