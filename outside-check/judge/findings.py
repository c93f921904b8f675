"""Lists, past balances, searches and labels agree with the last statements, and with what the callers were told."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from ids import key_of
from judge.lifetimes import seconds

Line = dict[str, Any]
Claim = tuple[str, bool, object]


@dataclass
class Question:
    """With the items of all its pages. It was first asked at `start`."""

    kind: str
    query: dict[str, Any]
    start: float
    items: list[Line]


@dataclass
class Books:
    statements: dict[str, dict[int, Line]]
    # They were all open before the first question.
    wallets: set[str]
    # The transfers that got an outcome, and the changes of labels that were sent.
    orders: list[Line]
    changes: list[Line]


def judge(questions: list[Question], books: Books) -> Iterator[Claim]:
    judges = {"list": judge_list, "balances": judge_balances, "search": judge_search}
    for question in questions:
        yield from judges[question.kind](question, books)
    made = Counter((change["account"], change["version"]) for change in books.changes if change["status"] == 200)
    for version, count in made.items():
        yield "at most one change of labels is made from each version", count == 1, version


def judge_list(question: Question, books: Books) -> Iterator[Claim]:
    ids = [account["id"] for account in question.items]
    is_in_order = ids == sorted(set(ids), key=key_of)
    yield "a list has every account once, in key order", is_in_order and books.wallets <= set(ids), sorted(books.wallets - set(ids))
    for account in question.items:
        if account["id"] in books.wallets:
            entry = books.statements[account["id"]].get(account["sequence"], {})
            yield "a listed balance is that of its entry", entry.get("balance") == account["balance"], account
            yield "labels are those of a change, and of none before the last confirmed", has_right_labels(account, question, books), account


def has_right_labels(account: Line, question: Question, books: Books) -> bool:
    own = [change for change in books.changes if change["account"] == account["id"]]
    least = max((it["version"] for it in own if it["status"] == 200 and it["end"] < question.start), default=None)
    if not account["labels"]:
        return least is None
    return any(it["labels"] == account["labels"] and it["status"] != 409 and it["version"] >= (least or 0) for it in own)


def judge_balances(question: Question, books: Books) -> Iterator[Claim]:
    at, told = datetime.fromisoformat(question.query["at"]).timestamp(), {row["account"]: row for row in question.items}
    for account in books.wallets:
        entries = books.statements[account]
        newest = max((number for number, entry in entries.items() if round(seconds(entry["time"]) - at, 3) < 0), default=None)
        owed = newest and (newest, entries[newest]["balance"])
        row = told.get(account)
        yield "a past balance is that of the newest earlier entry", (row and (row["sequence"], row["balance"])) == owed, [at, row, owed]


def judge_search(question: Question, books: Books) -> Iterator[Claim]:
    query, found = question.query, {(it["from"], it["id"]): it for it in question.items}
    times = [it["time"] for it in question.items]
    yield "a search gives each transfer once, newest first", len(found) == len(times) and times == sorted(times, reverse=True), query
    for order in books.orders:
        has_term = order["key"] == query.get("key") or order["reference"] == query.get("reference")
        has_term |= order["payer"] == query.get("rejected") and not order["paid"]
        if shown := found.get((order["payer"], order["key"])):
            is_right = has_term and (shown["status"] == "committed") == order["paid"] and "balance" not in shown
            yield "a search gives only what matches, with its outcome and no balance", is_right, [query, shown]
        elif has_term:
            yield "a search lacks nothing that was answered before it", order["end"] >= question.start, [query, order]
