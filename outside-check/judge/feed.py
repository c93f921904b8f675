"""Each chain of the change feed agrees with the last statements, with what the callers were told, and with every other chain."""

import re
from collections import Counter, defaultdict
from itertools import pairwise
from math import inf

from ids import bits_of, key_of
from judge.freezes import Versions
from judge.history import History
from judge.lifetimes import seconds
from judge.verdicts import Verdicts

CURSOR = re.compile(r"[\w.~-]{1,2000}")
MAX_ID = 100


def last_statements(lines: dict, since: float = -inf, until: float = inf) -> dict[str, dict[int, dict]]:
    """Each account's entries by sequence number, as the books were read between those times."""
    statements = defaultdict(dict)
    for page in lines["page"]:
        if page.get("last") and page["status"] == 200 and since < page["start"] < until:
            statements[page["account"]].update((entry["sequence"], entry) for entry in page["reply"]["entries"])
    return statements


def judge(history: History, verdicts: Verdicts) -> None:
    lines, own, pages, known = history.lines, defaultdict(list), {}, {}
    for line in lines["changes"]:
        if line["status"] == 200:
            own[line["chain"]].append(line)
            judge_page(line, known, verdicts)
        else:
            allowed = (0, 503, *[410] * bool(lines["salvage"]), *[409] * bool(lines["upgraded"]))
            verdicts.expect("N26", line["status"] in allowed, "a good cursor was refused", line)
    statements, from_now = last_statements(lines), set()
    rebuilt = {payment["key"] for line in lines["salvage"] for payment in line["report"]["rebuilt"]}
    lost = {line["chain"] for line in lines["changes"] if line["status"] == 410}
    upgraded = max((line["at"] for line in lines["upgraded"]), default=-inf)
    for chain in lines["chain"]:
        name, parent = chain["chain"], chain.get("parent")
        pages[name] = pages.get(parent, [])[: chain.get("pages")] + own[name]
        if chain["cursor"] == "now" or parent in from_now:
            from_now.add(name)
        if pages[name] and name not in lost and (lines["closed"] or lines["resent"]):
            events = judge_order(chain, pages[name], upgraded, verdicts)
            judge_entries(chain, events, statements, name in from_now, rebuilt, verdicts)
            judge_completeness(chain, pages[name], name in from_now, history, statements, known, verdicts)
            if lines["closed"] and name not in from_now:
                judge_other_events(chain, pages[name], events, history, upgraded, verdicts)


def judge_page(line: dict, known: dict, verdicts: Verdicts) -> None:
    reply = line["reply"]
    verdicts.expect("N26", CURSOR.fullmatch(reply["cursor"]) and len(reply["events"]) <= line["limit"], "a page or its cursor is too long", line)
    for event in reply["events"]:
        first = known.setdefault(event["id"], event)
        # During an upgrade, only the newer nodes show an event's key and era.
        key = {"key": f"{key_of(event['account']):016x}"}
        verdicts.expect("N24", key | event == event | key, "an event has another key than its account", event)
        shown = key | {"era": first.get("era", event.get("era"))}
        verdicts.expect("N24", shown | first == shown | event and len(event["id"]) <= MAX_ID, "one id names two events", first, event)


def judge_order(chain: dict, pages: list[dict], upgraded: float, verdicts: Verdicts) -> dict[str, list[dict]]:
    """Returns each account's events, without repeats."""
    events, seen, complete = defaultdict(list), set(), -inf
    for page in pages:
        for event in page["reply"]["events"]:
            date = seconds(event["time"])
            verdicts.expect("N25", date >= complete, f"an event came after the feed was complete until {complete}", chain, event)
            may_repeat = date < upgraded and event["type"] in ("entry", "held")
            verdicts.expect("N24", event["id"] not in seen or may_repeat, "an event came twice", chain, event)
            if event["id"] not in seen:
                seen.add(event["id"])
                events[event["account"]].append(event)
        if until := page["reply"]["complete_until"]:
            complete = max(complete, seconds(until))
    return events


def judge_entries(chain: dict, events: dict, statements: dict, from_now: bool, rebuilt: set[str], verdicts: Verdicts) -> None:
    for account, own in events.items():
        verdicts.expect("N23", bits_of(account).startswith(chain["prefix"]), "an event is of another prefix", chain, own[0])
        entries = [event for event in own if event["type"] == "entry"]
        is_frozen = False
        for event in own:
            is_frozen = {"frozen": True, "thawed": False}.get(event["type"], is_frozen)
            if event["type"] == "held" or event["type"] == "entry" and event["amount"] < 0 and "hold" not in event:
                verdicts.expect("N24", not is_frozen or event.get("transfer") in rebuilt, "a payment came between a freeze and its thaw", chain, event)
        numbers = [0] * (not from_now) + [event["sequence"] for event in entries]
        verdicts.expect("N24", all(a + 1 == b for a, b in pairwise(numbers)), f"the entries of {account} skip or repeat", chain, numbers)
        for event in entries:
            stated = statements.get(account, {}).get(event["sequence"])
            fields = {name: value for name, value in event.items() if name not in ("id", "type", "account", "key", "era")}
            verdicts.expect("N23", fields == stated, "an event is not the statement's entry", chain, event, stated)


def judge_completeness(chain: dict, pages: list[dict], from_now: bool, history: History, statements: dict, known: dict, verdicts: Verdicts) -> None:
    """Nothing may be missing at a page that has caught up after it was confirmed, or that is complete beyond its date."""
    caught_up, complete, caught_up_without = -inf, -inf, {}
    for page in pages:
        for event in page["reply"]["events"]:
            caught_up_without.setdefault(event["id"], caught_up)
            caught_up_without.setdefault((event["account"], event.get("sequence")), caught_up)
        if page["reply"]["caught_up"]:
            caught_up = page["start"]
        if until := page["reply"]["complete_until"]:
            complete = max(complete, seconds(until))
    began = pages[0]["end"] if from_now else -inf
    read_by = max((page["end"] for page in history.lines["page"]), default=inf)
    for account, entries in statements.items():
        for number, entry in entries.items() if bits_of(account).startswith(chain["prefix"]) else ():
            made_by = min(read_by, inf if history.lines["salvage"] else confirmed(history, account, entry))
            if seconds(entry["time"]) > began:
                verdicts.expect("N23 N25", caught_up_without.get((account, number), caught_up) <= made_by, "a page had caught up without an entry", chain, entry)
            elif made_by < pages[0]["start"]:
                verdicts.expect("N23", (account, number) not in caught_up_without, "a chain from `now` has an earlier entry", chain, entry)
    for event in known.values():
        if began < seconds(event["time"]) < complete and bits_of(event["account"]).startswith(chain["prefix"]):
            verdicts.expect("N23 N25", event["id"] in caught_up_without or history.lines["salvage"], "a chain lacks an event that another has", chain, event)


def confirmed(history: History, account: str, entry: dict) -> float:
    """When a caller first heard that the entry was made."""
    is_debit = entry["amount"] < 0
    paid = (transfer for transfer in history.keys.get((account if is_debit else entry["counterparty"], entry["transfer"]), ()) if transfer.commit)
    return min((transfer.commit["end"] if is_debit else transfer.settled for transfer in paid), default=inf)


def judge_other_events(chain: dict, pages: list[dict], events: dict, history: History, upgraded: float, verdicts: Verdicts) -> None:
    """Openings, freezes and holds, in a chain from the beginning."""
    caught_up = max((page["start"] for page in pages if page["reply"]["caught_up"]), default=-inf)
    freezes, releases = defaultdict(list), {(line["account"], line["key"]) for line in history.lines["release"] if line["status"] != 404}
    for line in history.lines["freeze"]:
        freezes[line["account"]].append(line)
    for name, account in history.accounts.items():
        if not bits_of(name).startswith(chain["prefix"]):
            continue
        own = events.get(name, [])
        opened = [(place, event["currency"]) for place, event in enumerate(own) if event["type"] == "opened"]
        is_due = upgraded <= account.asked and account.opened < caught_up
        verdicts.expect("N23 N24", opened == [(0, account.currency)] or not (opened or is_due), f"{name} does not begin with its one opening", chain, opened)

        versions = [(event["version"], event["type"] == "frozen") for event in own if event["type"] in ("frozen", "thawed")]
        after = Versions(account, freezes[name], history.lines).after
        asked = {(after(line["version"]), line["frozen"]) for line in freezes[name]}
        made = {(after(line["version"]), line["frozen"]) for line in freezes[name] if line["status"] == 200 and upgraded < line["start"] and line["end"] < caught_up}
        rises = all(after(a[0]) == b[0] for a, b in pairwise(versions))
        verdicts.expect("N23 N24", rises and made <= set(versions) <= asked, f"the freezes of {name} are not those that were made", chain, versions, made)

        seen = Counter()
        for event, following in zip(own, [*own[1:], {}]):
            if event["type"] in ("held", "hold_closed"):
                hold, key = account.holds.get(event["hold"]), event["hold"]
                true = hold and event["amount"] == hold.amount and seen[key] == (event["type"] == "hold_closed")
                if true and event["type"] == "held":
                    true = event["expires_at"] == hold.opening.commit["reply"]["expires_at"]
                elif true:
                    reasons = {"captured": following.get("hold") == key and following["type"] == "entry", "released": (name, key) in releases, "expired": True}
                    true = reasons[event["reason"]] and bool(hold.captures) == (event["reason"] == "captured")
                verdicts.expect("N23 N24", true, "a hold's event is untrue, or out of order", chain, event)
                seen[key] += 1
        for key, hold in account.holds.items():
            due = (hold.opened < caught_up) + (upgraded < hold.opening.sent and max(hold.opened, hold.closed_by) < caught_up)
            verdicts.expect("N23", seen[key] >= due, "a hold's opening or end is missing", chain, hold.opening.commit)
