"""What the ledger did by its own policy, and the tides that made it do so. Every other promise is judged meanwhile as ever."""

from collections import defaultdict

from judge.floods import sink_balances
from judge.shards import finest
from record import DEPTH


def judge(history, verdicts):
    lines = history.lines
    depth = max([DEPTH] + [line["bits"] for line in lines["depth"]])
    if not lines["decided"] and max(map(len, ranges := finest(lines))) > depth:
        verdicts.expect("scales", False, "a shard was split unasked, with scaling off", ranges)
    counted, paid = sink_balances(lines), defaultdict(int)
    for line in lines["tide"]:
        paid[line["sink"]] += line["paid"]
        verdicts.expect("mends", line["paid"] == line["sent"], "a tide's batch never got all of its outcomes", line)
    for sink, total in paid.items():
        verdicts.expect("kept", counted.get(sink) == total, f"{sink} has {counted.get(sink)}, with {total} paid")
