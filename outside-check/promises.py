"""The promises in journal/verification/promises.md, and which of the judge's verdicts bear on each."""

from collections import Counter, defaultdict

LISTED = [f"{source}{n}" for source, count in (("B", 19), ("G", 27), ("D", 32), ("N", 54)) for n in range(1, count + 1)]
BEARS_ON = {
    "kept": "B1 B11 B16 B18 G1",
    "funds": "B2 G2",
    "once": "B3 G3",
    "fresh": "B4 B16 G4",
    "places": "B4 B16 G1 G4",
    "constant": "B5 G5",
    "owner": "B9 G6 D1",
    "handoff": "B6 G7",
    "leader": "G8",
    "service": "G7 G8",
    "majority": "B7 B8 G9",
    "power": "G10",
    "mends": "G11",
    "overload": "G12",
    "input": "G13",
    "statements": "G14 D15",
    "periods": "G14",
    "dates": "D16",
    "look_ups": "D7",
    "forgotten": "B3 G15",
    "late": "G15",
    "clocks": "D16",
    "archive": "G16 D17",
    "reasons": "D11",
    "shortfall": "D9",
    "openings": "D8",
    "form": "D7 D9",
    "batches": "D6",
    "strangers": "G17 G18",
    "scopes": "G18",
    "narrow": "G18 D28",
    "secrets": "G18",
    "revoked": "G19 D28",
    "limits": "D29",
    "fair": "G12 D29",
    "gentle": "D19",
    "drain": "D20",
    "policy": "D21",
    "scales": "B10 D3",
    "settles": "B11 G9",
    "slow": "D30",
    "cashiers": "D27",
    "ready": "D25 N5 N6",
    "disk": "D23",
    "upgrade": "G27",
    "terms": "G20 D10",
    "refunds": "G21",
    "holds": "G25 D12 D13",
    "frozen": "G26 D14",
    "backups": "G22 D26",
    "one_ledger": "G23",
    "rollback": "G24",
}


def numbers(verdict):
    """A scene's claim names its promises itself."""
    return BEARS_ON.get(verdict, verdict).split()


def broken_in(counts):
    return sorted({number for verdict, (_, breaches) in counts.items() if breaches for number in numbers(verdict)}, key=LISTED.index)


def table(results):
    """From each record's name, and its checks and breaches by verdict."""
    checks, breaches = Counter(), defaultdict(Counter)
    for name, counts in results.items():
        for verdict, (checked, breached) in counts.items():
            for number in numbers(verdict):
                checks[number] += checked
                breaches[number] += Counter({name: breached})
    rows = ["| promise | verdict | checks | breaches |", "| --- | --- | --- | --- |"]
    for number in LISTED:
        word = "**broken**" if breaches[number] else "held" if checks[number] else "not exercised"
        where = ", ".join(f"{count:,} in `{name}`" for name, count in breaches[number].items())
        rows.append(f"| {number} | {word} | {checks[number]:,} | {where} |")
    return "\n".join(rows) + "\n"
