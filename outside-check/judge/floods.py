"""In a flood every batch is answered in time, no acknowledged transfer is lost, and no range stays sealed."""

from collections import defaultdict

from judge.stalls import HANDOFF, hit, wake

ANSWER = 10  # the documents give "early" no figure. This is twice the time for which a caller retries by itself
DOWN = ("kill", "wipe", "power_cut")  # a node answers nothing while it is not running


def judge(history, verdicts):
    judge_batches(history.lines, verdicts)
    judge_handoffs(history.lines, verdicts)


def sink_balances(lines):
    return {line["sink"]: line["reply"]["balance"] for line in lines["sink"] if line["status"] == 200}


def judge_batches(lines, verdicts):
    floods = defaultdict(list)
    for line in lines["flood"]:
        floods[line["sink"]].append(line)
        answered = line["paid"] + line["put_off"] == line["sent"]
        answered |= not line["status"] and any(f["do"] in DOWN and hit(line, f) for f in lines["fault"])
        verdicts.expect("overload", answered, "a batch was neither paid nor told to try again", line)
        verdicts.expect("overload", line["end"] - line["start"] <= ANSWER, "a batch was kept waiting", line)
    counted = sink_balances(lines)
    for sink, batches in floods.items():
        paid, put_off, sent = (sum(line[field] for line in batches) for field in ("paid", "put_off", "sent"))
        verdicts.expect("overload", put_off, "the flood was no overload, so it shows nothing", sink)
        fits = paid <= counted.get(sink, -1) <= sent
        verdicts.expect("kept", fits, f"{sink} has {counted.get(sink)}, with {paid} of {sent} acknowledged")


def judge_handoffs(lines, verdicts):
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


def is_shed(batch, faults):
    """In an overload a node refuses a whole batch unread, so it cannot say what else is wrong with it."""
    refused = batch["status"] == 503 and "more work than it can take" in batch["reply"].get("detail", "")
    return refused and any(f["scope"] == "load" and f["at"] < batch["end"] and batch["start"] < wake(f) for f in faults)
