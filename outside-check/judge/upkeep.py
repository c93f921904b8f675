"""A drain or a SIGTERM fails no payment and leaves no shard short; and what the episodes themselves found."""

from judge.shards import views

AFTERMATH = 1.0  # a handover that failed would show within the time of an election
HELD = 0.1  # a request sent this long before the signal is one that the node holds


def judge(history, verdicts):
    lines = history.lines
    probes = [line for line in lines["transfer"] if "probe" in line]
    for fault in lines["fault"]:
        if not fault.get("gentle"):
            continue
        for line in probes:
            during = fault["at"] < line["end"] and line["start"] < fault["until"]
            after = fault["until"] <= line["start"] < fault["until"] + AFTERMATH
            to_stopping = line["node"] in fault["nodes"] and line["start"] > fault["at"] - HELD
            if (during or after and fault["nodes"]) and not to_stopping:
                verdicts.expect("gentle", line["status"] == 201, f"a payment failed in a {fault['do']}", line)
                verdicts.longest["gentle"] = max(verdicts.longest["gentle"], line["end"] - line["start"])
        for view in views(lines):
            if fault["do"] == "drain" and fault["at"] < view["start"] < fault["until"]:
                whole = all(len(shard["replicas"]) >= 3 for shard in view["reply"]["shards"])
                verdicts.expect("drain", whole, "a shard was short of a copy", view)
    for line in lines["claim"]:
        verdicts.expect(line["promise"], line["holds"], f"untrue: {line['text']}", line)
