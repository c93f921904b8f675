"""One write by any node ends a stall, so this asks more: that every node serves every call, once a fault is dealt with.

A call that fails soon after a flood counts against promise 12, which is that this service comes back.
"""

from ids import bits_of
from judge.stalls import HANDOFF, POWER, RECOVERY, double_outages, hit


def judge(history, verdicts):
    lines = history.lines
    probes = [line for line in lines["transfer"] if "probe" in line]
    reads = [line for line in lines["read"] if not line.get("last")]
    outages = list(double_outages(lines))

    def stopped(line):
        """The ranges that a double outage may have kept from answering this call in time."""
        met = (ranges for since, until, ranges in outages if since <= line["end"] and line["start"] < until + HANDOFF)
        return sum(met, ())

    def is_stopped(line):
        return any(bits_of(line.get("payer") or line["account"]).startswith(prefix) for prefix in stopped(line))

    for line in probes + reads:
        if is_owed(line, lines) and not is_stopped(line):
            after_load = any(f["scope"] == "load" and 0 < line["start"] - f["until"] < 15 for f in lines["fault"])
            served = line["status"] in (200, 201, 404) and line["end"] - line["start"] <= HANDOFF
            verdicts.expect("overload" if after_load else "service", served, "a healthy node failed a call", line)
    for line in (line for line in lines["audit"] if not stopped(line)):
        if not any(disturbs(fault, line) or hit(line, {**fault, "nodes": [line["node"]]}) for fault in lines["fault"]):
            verdicts.expect("constant", line["status"] == 200 or is_absent(line, lines), "no audit in the calm", line)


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
