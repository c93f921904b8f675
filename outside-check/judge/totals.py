"""Every audit adds up, and so do the balances that the clients read at the end."""

from collections import Counter


def judge(history, verdicts):
    for line in history.lines["audit"]:
        if line["status"] != 200:
            continue
        totals = {total["code"]: total for total in line["reply"]["currencies"]}
        for total in totals.values():
            adds_up = total["balances"] + total["in_flight"] == total["supply"] and total["in_flight"] >= 0
            verdicts.expect("constant", adds_up, "an audit does not add up", line)
        for code, supply in history.supplies.items():
            verdicts.expect("constant", totals.get(code, {}).get("supply") == supply, f"{code} is misstated", line)
        if line.get("last"):
            landed = not any(total["in_flight"] for total in totals.values())
            verdicts.expect("mends", landed, "credits were still in flight after the faults", line)
    last = [line for line in history.lines["audit"] if line.get("last")]
    verdicts.expect("constant", any(line["status"] == 200 for line in last), "no audit at the end", *last[-1:])

    held = Counter()
    for line in history.lines["read"]:
        if line.get("last") and line["status"] == 200:
            held[line["reply"]["currency"]] += line["reply"]["balance"]
    for code, supply in history.supplies.items():
        verdicts.expect("constant", held[code] == supply, f"the accounts hold {held[code]} {code} of {supply}")
