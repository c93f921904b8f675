"""A key of any date gets an outcome, and always the same. Whether it paid once is judged with the balances, as for any other."""

from judge.outcomes import outcome
from judge.service import is_owed
from record import FINAL

ARCHIVE_DOWN = ("lose_archive", "spend_archive_budget")
NOTICED = 3  # seconds in which a node finds that the archive is back


def judge(history, verdicts):
    lines = history.lines
    outages = [fault for fault in lines["fault"] if fault["do"] in ARCHIVE_DOWN]
    for line in lines["transfer"]:
        if line.get("late") and is_owed(line, lines):
            if not any(fault["at"] < line["end"] and line["start"] < fault["until"] + NOTICED for fault in outages):
                verdicts.expect("late", line["status"] in FINAL, "a late key got no outcome", line)
        if line.get("misdated") and line["status"] == 409:
            used = any(t.answers and t.answers[0]["end"] < line["start"] for t in history.keys[line["payer"], line["key"]])
            verdicts.expect("clocks", not used, "a used key was refused for its date", line)
    for transfer in history.transfers:
        for promise, mark in (("late", "late"), ("clocks", "misdated")):
            if any(line.get(mark) for line in transfer.answers):
                same = len(set(map(outcome, transfer.answers))) == 1
                verdicts.expect(promise, same, "one key had two outcomes", *transfer.answers)
    for fault in lines["fault"]:
        if "skewed" in fault:
            during = [line for line in lines["status"] if line["status"] == 200 and fault["at"] < line["start"] < fault["until"]]
            code = "clocks_tied" if fault.get("tied") else "clock_wrong"
            named = any(finding["code"] == code for line in during for finding in line["reply"]["findings"])
            verdicts.expect("clocks", named, "the status never found a wrong clock", fault)
