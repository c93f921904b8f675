"""Makes the calls that `crates/pennyrail/tests/clients/packages` asks for, with the installed package.

The last argument is the client's settings. Each line of input is a list of calls, which are made at once, and each line
of output is the list of their results. The TypeScript package has a driver that speaks the same JSON.
In a call, `{"float": "NaN"}` stands for that number.
"""

import asyncio
import json
import sys
from collections.abc import AsyncIterator, Awaitable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from itertools import takewhile
from typing import Any, assert_never

import pennyrail
from pennyrail import AsyncClient, Client, Committed, Conflict, NoAnswer, Outcome, Refused, Rejected, Unknown


def describe_error(error: NoAnswer | Refused) -> str:
    return error.code if isinstance(error, Refused) else "no_answer"


def describe(outcome: Outcome[object]) -> dict[str, object]:
    match outcome:
        case Committed(value, replayed):
            return {"kind": "committed", "value": value, "replayed": replayed}
        case Rejected(code, _, replayed):
            return {"kind": "rejected", "code": code, "replayed": replayed}
        case Conflict():
            return {"kind": "conflict"}
        case Unknown(cause):
            return {"kind": "unknown", "cause": describe_error(cause)}
    assert_never(outcome)


def unchecked_outcomes_are_type_errors(outcome: Outcome[object]) -> None:
    """Mypy fails if a comment below has no error to ignore."""
    print(outcome.value)  # type: ignore[union-attr]
    if not isinstance(outcome, Committed):
        print(outcome.code)  # type: ignore[union-attr]


def has_events(page: pennyrail.models.Changes) -> bool:
    return bool(page["events"])


async def while_there_are_events(pages: AsyncIterator[pennyrail.models.Changes]) -> AsyncIterator[object]:
    while has_events(page := await anext(pages)):
        yield page


def begin(client: Client | AsyncClient, name: str, *args: Any) -> object:
    match name, args:
        case "new_key", ():
            return pennyrail.new_key()
        case "key_for", (order, created):
            return pennyrail.key_for(order, datetime.fromisoformat(created))
        case "entries", (account, page_size, *times):
            period = dict(zip(["since", "until"], map(datetime.fromisoformat, times)))
            return client.entries(account, page_size=page_size, **period)
        case "accounts", (page_size, *label):
            return client.accounts(page_size=page_size, label=(label[0], label[1]) if label else None)
        case "accounts_with", (only,):
            return client.accounts(**only)
        case "balances", (at, *only):
            return client.balances(datetime.fromisoformat(at), **dict(*only))
        case "balance_at", (account, at):
            return client.balance_at(account, datetime.fromisoformat(at))
        case "find_transfers", (search,):
            return client.find_transfers(**search)
        case "then_change", (changes, call):
            result = begin(client, *call)
            call[-1].update(changes)
            return result
        case "changes", (cursor,):
            return client.changes(cursor=cursor)
        case "follow", (limit,):
            pages = client.follow(limit=limit)
            return takewhile(has_events, pages) if isinstance(pages, Iterator) else while_there_are_events(pages)
    return getattr(client, name)(*args)


def read_calls(line: str) -> Any:
    return json.loads(line, object_hook=lambda fields: float(fields["float"]) if "float" in fields else fields)


def as_json(result: object) -> object:
    if isinstance(result, Committed | Rejected | Conflict | Unknown):
        return describe(result)
    return list(result) if isinstance(result, Iterator) else result


def serve_with_threads(client: Client) -> None:
    def attempt(call: list[Any]) -> object:
        try:
            return as_json(begin(client, *call))
        except (NoAnswer, Refused) as error:
            return {"error": describe_error(error)}
        except pennyrail.Incomplete:
            return {"error": "incomplete"}

    with client, ThreadPoolExecutor(32) as threads:
        for line in sys.stdin:
            print(json.dumps(list(threads.map(attempt, read_calls(line)))), flush=True)


async def serve_with_asyncio(client: AsyncClient) -> None:
    async def attempt(call: list[Any]) -> object:
        try:
            result = begin(client, *call)
            if isinstance(result, AsyncIterator):
                return [entry async for entry in result]
            return as_json(await result if isinstance(result, Awaitable) else result)
        except (NoAnswer, Refused) as error:
            return {"error": describe_error(error)}
        except pennyrail.Incomplete:
            return {"error": "incomplete"}

    async with client:
        while line := await asyncio.to_thread(sys.stdin.readline):
            print(json.dumps(await asyncio.gather(*map(attempt, read_calls(line)))), flush=True)


if __name__ == "__main__":
    settings = json.loads(sys.argv[-1])
    nodes, token, timeout = settings["nodes"], settings["token"], settings["timeout_ms"] / 1000
    attempt_timeout, zone = settings["more"].get("attempt_timeout_ms", 2000) / 1000, settings["more"].get("zone")
    if "--asyncio" in sys.argv:
        asyncio.run(serve_with_asyncio(AsyncClient(nodes, token, timeout=timeout, attempt_timeout=attempt_timeout, zone=zone)))
    else:
        serve_with_threads(Client(nodes, token, timeout=timeout, attempt_timeout=attempt_timeout, zone=zone))
