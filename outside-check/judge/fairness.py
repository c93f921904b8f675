"""While a hostile token attacks, every honest probe is paid in time, and no honest batch is put off."""

from judge.stalls import HANDOFF
from record import FINAL


def judge(history, verdicts):
    lines = history.lines
    for fault in (fault for fault in lines["fault"] if fault.get("hostile")):

        def during(kind):
            return [line for line in lines[kind] if fault["at"] < line["start"] < fault["until"]]

        for line in (line for line in during("transfer") if "probe" in line):
            took = line["end"] - line["start"]
            verdicts.longest["fair"] = max(verdicts.longest["fair"], took)
            verdicts.expect("fair", line["status"] == 201 and took <= HANDOFF, f"{fault['do']} hurt a payment", line)
        for line in (line for line in during("batch") if line["status"]):
            served = line["status"] == 200 and all(outcome["status"] in FINAL for outcome in line["reply"]["outcomes"])
            verdicts.expect("fair", served, f"{fault['do']} hurt a batch", line)
