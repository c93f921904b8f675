"""One write by any node ends a stall, so this asks more: that every node serves every call, once a fault is dealt with.

It also judges overload, since promise 12 is that this service comes back.
"""

from collections import defaultdict

from judge.stalls import HANDOFF, POWER, RECOVERY, hit, wake

ANSWER = 10  # the documents give "early" no figure. This is twice the time for which a caller retries by itself
RETRY_WINDOW = 2
DOWN = ("kill", "wipe", "power_cut")  # a node answers nothing while it is not running


def judge(history, verdicts):
    lines = history.lines
    probes = [line for line in lines["transfer"] if "probe" in line]
    reads = [line for line in lines["read"] if not line.get("last")]
    for line in probes + reads:
        if is_owed(line, lines):
            after_load = any(f["scope"] == "load" and 0 < line["start"] - f["until"] < 15 for f in lines["fault"])
            served = line["status"] in (200, 201, 404) and line["end"] - line["start"] <= HANDOFF
            verdicts.expect("overload" if after_load else "service", served, "a healthy node failed a call", line)
    for line in lines["audit"]:
        if not any(disturbs(fault, line) or hit(line, {**fault, "nodes": [line["node"]]}) for fault in lines["fault"]):
            verdicts.expect("constant", line["status"] == 200 or is_absent(line, lines), "no audit in the calm", line)
    judge_floods(lines, verdicts)
    judge_flooded_handoffs(lines, verdicts)


def is_owed(line, lines):
    return not is_absent(line, lines) and not any(disturbs(fault, line) for fault in lines["fault"])


def is_absent(line, lines):
    return any(hit(line, {**absence, "until": absence["until"] + POWER}) for absence in lines["absence"])


def disturbs(fault, line):
    """Whether a promise lets this fault fail this call."""
    if line["end"] < fault["at"]:
        return False
    if fault["scope"] != "one":
        return line["start"] < fault["until"] + (RECOVERY if fault["scope"] == "load" else POWER)
    if line["node"] in fault["nodes"] or fault.get("harms_links"):
        return line["start"] < fault["until"] + HANDOFF
    return line["start"] < fault["at"] + HANDOFF


def judge_floods(lines, verdicts):
    floods = defaultdict(list)
    for line in lines["flood"]:
        floods[line["sink"]].append(line)
        # A key that waits for longer than the retry window can fall below its payer's floor.
        answered = line["paid"] + line["put_off"] + line["too_old"] * outwaited(line) == line["sent"]
        answered |= not line["status"] and any(f["do"] in DOWN and hit(line, f) for f in lines["fault"])
        verdicts.expect("overload", answered, "a batch was neither paid nor told to try again", line)
        verdicts.expect("overload", line["end"] - line["start"] <= ANSWER, "a batch was kept waiting", line)
    counted = {line["sink"]: line["reply"]["balance"] for line in lines["sink"] if line["status"] == 200}
    for sink, batches in floods.items():
        paid, put_off, sent = (sum(line[field] for line in batches) for field in ("paid", "put_off", "sent"))
        verdicts.expect("overload", put_off, "the flood was no overload, so it shows nothing", sink)
        fits = paid <= counted.get(sink, -1) <= sent - sum(line["too_old"] for line in batches)
        verdicts.expect("kept", fits, f"{sink} has {counted.get(sink)}, with {paid} of {sent} acknowledged")


def judge_flooded_handoffs(lines, verdicts):
    """In a flood a stall cannot be told from "try again". So this takes the ledger's word for how long a range was sealed."""
    outages = [fault for fault in lines["fault"] if fault["scope"] == "all"]
    for flood in (fault for fault in lines["fault"] if "moving" in fault):
        if any(flood["at"] < outage["at"] < wake(flood) for outage in outages):
            continue
        for line in lines["status"]:
            if line["status"] == 200 and flood["at"] < line["start"] < wake(flood):
                for handoff in line["reply"]["handoffs"]:
                    if handoff["age_ms"] < 1000 * (line["end"] - flood["at"] + 1):
                        sealed = handoff["in_stage_ms"] if handoff["stage"] == "sealed" else handoff.get("gap_ms") or 0
                        verdicts.expect("handoff", sealed <= 1000 * HANDOFF, "a flooded range stayed sealed", handoff)


def outwaited(line):
    return line["end"] - line["start"] > RETRY_WINDOW


def is_shed(batch, faults):
    """In an overload a node refuses a whole batch unread, so it cannot say what else is wrong with it."""
    refused = batch["status"] == 503 and "more work than it can take" in batch["reply"].get("detail", "")
    return refused and any(f["scope"] == "load" and f["at"] < batch["end"] and batch["start"] < wake(f) for f in faults)
