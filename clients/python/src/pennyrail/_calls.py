"""The calls that a wallet makes, for `Client` and `AsyncClient` alike."""

import re
import ssl
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, cast, get_args
from urllib.parse import quote, urlencode

from . import models
from ._connections import Lane
from ._gathering import Gatherer
from ._judging import Answer, Form, RefusedRetry
from ._leaders import ACCOUNT
from ._process import PerProcess
from ._runtime import Runtime
from ._spread import Spread
from ._transport import Call, Transport, encode, invalid
from .errors import Incomplete, NoAnswer, Refused
from .keys import new_key
from .outcomes import Committed, Conflict, Outcome, Rejected, Unknown

# A node that changes a token waits up to 2 s for a shard that is down, and as long again for a node that is.
_TOKEN_WAIT = 4.0

# A call that goes through many shards or files is given this much longer, which outlasts a node's own wait for one shard.
_SURVEY_WAIT = 4.0

# A node says this of a page whose work goes on at its shard. Such a page is given so many timeouts.
_STILL_SEARCHING = "the archive is still being searched"
_MAX_SEARCHES = 30

# How many milliseconds each request of a follower waits for an event.
_FOLLOWER_WAIT_MS = 2000

# The refusals that follow from a request and its token's grant, neither of which changes between attempts.
_LASTING: tuple[models.Code, ...] = ("invalid_request", "body_too_large", "forbidden")

# The fields by which each success is told from a proxy's own JSON.
_ACCOUNT = {"id", "currency", "key"}
_AUDIT = {"currencies"}
_CAP_TOTALS = {"sequence", "caps"}
_CHANGES = {"events", "cursor", "caught_up"}
_CURRENCY = {"code", "supply", "reserve"}
_HOLD = {"id", "account", "amount", "expires_at"}
_HOLDS = {"holds"}
_LABELS = {"labels", "version"}
_PAST_BALANCE = {"account", "balance", "sequence"}
_PAST_TRANSFER = {"id", "status", "from", "to", "amount", "time"}
_POCKET = {"account", "name"}
_SWEEP = {"id", "swept"}
_TOKEN_CHANGE = {"id", "revoked", "unconfirmed"}
_TRANSFER = {"id", "status", "from", "to", "amount", "sequence"}

# The paths that a batch takes, with any method that the calls which gather use.
_BATCHED = re.compile(f"/v1/(transfers|holds|accounts/({ACCOUNT.pattern})(/(holds|transfers)/[0-9a-fA-F-]{{36}})?)")


class _State:
    """All that one process has open."""

    def __init__(self, transport: Transport) -> None:
        self.transport, spread = transport, Spread(transport.nodes)
        self.gatherers = {lane: Gatherer(transport, spread, lane) for lane in get_args(Lane)}


class Calls:
    """A call that takes a dict is not an `async def`, which would read it only when awaited, and perhaps changed."""

    def __init__(
        self,
        runtime: Callable[[], Runtime],
        nodes: Sequence[str],
        token: str,
        timeout: float,
        attempt_timeout: float,
        ca: str | None,
        zone: str | None,
    ) -> None:
        # A fork may be unable to read the file.
        nodes, authorities = list(nodes), _read_authorities(ca) if ca else None

        def start() -> _State:
            tls = ssl.create_default_context(cadata=authorities)
            return _State(Transport(runtime(), nodes, token, timeout, attempt_timeout, tls, zone))

        self._state = PerProcess(start)

    @property
    def _transport(self) -> Transport:
        return self._state.get().transport

    def _send(self, call: Call) -> Awaitable[Answer]:
        return self._transport.send(call)

    def _gather(self, call: Call, *, settles: bool = False) -> Awaitable[Answer]:
        """Sends it, together with others if they are many."""
        return self._state.get().gatherers[call.lane].send(call, settles=settles) if _BATCHED.fullmatch(call.path) else self._send(call)

    async def close(self) -> None:
        for state in self._state.own():
            await state.transport.runtime.cancel_tasks()
            state.transport.nodes.connections.close()

    def transfer(self, key: str, transfer: models.NewTransfer) -> Coroutine[Any, Any, Outcome[models.Transfer]]:
        """Pays, at most once for this payer and key, however often it is called."""
        call = Call("POST", "/v1/transfers", _TRANSFER, encode(dict(transfer)), key, key, transfer.get("from"), "transfers")
        settles = transfer.get("wait") != "committed"
        return _outcome(lambda: self._gather(call, settles=settles))

    def hold(self, key: str, hold: models.NewHold) -> Coroutine[Any, Any, Outcome[models.Hold]]:
        """Reserves money, at most once for this account and key. A transfer whose `hold` is this key captures it."""
        call = Call("POST", "/v1/holds", _HOLD, encode(hold), key, key, hold.get("account"), "transfers")
        return _outcome(lambda: self._gather(call))

    async def close_account(self, key: str, id: str, sweep_to: str) -> Outcome[models.Sweep]:
        """Pays out the whole balance and closes the account, at most once for this key. A new key sweeps again."""
        path, text = _path("accounts", id, "close"), encode({"sweep_to": sweep_to})
        return await _outcome(lambda: self._send(Call("POST", path, _SWEEP, text, key, about=key)))

    async def release_hold(self, account: str, key: str) -> None:
        """Frees what the hold reserves, if it is still open. After `hold_not_found` this call will free nothing."""
        await _change(self._gather(Call("DELETE", _path("accounts", account, "holds", key), form=None, about=key, account=account)))

    async def look_up(self, payer: str, key: str) -> models.PastTransfer | None:
        """What became of a key. None is not final: an attempt may still be on its way."""
        call = Call("GET", _path("accounts", payer, "transfers", key), _PAST_TRANSFER, account=payer, lane="history")
        return cast("models.PastTransfer | None", await _found(self._gather(call), "transfer_not_found"))

    async def account(self, id: str) -> models.Account | None:
        """A linearizable read. None if there is no such account."""
        call = Call("GET", _path("accounts", id), _ACCOUNT, account=id)
        return cast("models.Account | None", await _found(self._gather(call), "account_not_found"))

    async def open_account(self, id: str, currency: str) -> models.Account:
        """Opens an empty account, unless it exists with this currency."""
        return cast(models.Account, await self._create(_path("accounts", id), _ACCOUNT, {"currency": currency}, id))

    async def make_pocket(self, account: str, name: str) -> models.Pocket:
        """Gives the account an empty pocket, unless it has one of this name. `into` credits it, and `draw` spends it."""
        return cast(models.Pocket, await self._create(_path("accounts", account, "pockets", name), _POCKET, {}))

    async def caps(self, account: str) -> models.CapTotals | None:
        """What the account has paid under its caps. None if there is no such account."""
        path = _path("accounts", account, "caps")
        return cast(models.CapTotals | None, await self._find(path, _CAP_TOTALS, "account_not_found"))

    async def set_frozen(self, id: str, frozen: bool, version: int) -> models.Account:
        """Freezes or thaws an account that has this version. After `version_mismatch` this call changes nothing."""
        path, change = _path("accounts", id), encode({"frozen": frozen, "version": version})
        try:
            answer = await self._send(Call("PATCH", path, _ACCOUNT, change, new_key()))
            return cast(models.Account, answer.body)
        except RefusedRetry as refusal:
            if refusal.code in _LASTING:
                raise
            # Only the opposite change, from that very version, shows that no attempt has taken effect or ever will.
            account = None
            with suppress(Refused):
                account = await self.account(id)
            if account is not None and (account["frozen"], account["version"]) == (not frozen, version + 1):
                raise
            raise refusal.unanswered() from refusal

    async def entries(
        self, account: str, *, since: datetime | None = None, until: datetime | None = None, page_size: int = 100
    ) -> AsyncGenerator[models.Entry, None]:
        """An account's entries, newest first, from `since` up to but not including `until`. It pages as needed."""
        query = {"limit": page_size, "since": since, "until": until}
        async for entry in self._pages(_path("accounts", account, "entries"), "entries", query):
            yield entry

    async def accounts(
        self, *, currency: str | None = None, label: tuple[str, str] | None = None, prefix: str = "", page_size: int = 1000
    ) -> AsyncGenerator[models.ListedAccount, None]:
        """The accounts that the token may read, in the order of their keys. `label` is a name and a value."""
        query = {"limit": page_size, "currency": currency, "label": _label(label), "prefix": prefix}
        async for account in self._pages("/v1/accounts", "accounts", query):
            yield account

    async def balances(
        self, at: datetime, *, currency: str | None = None, label: tuple[str, str] | None = None, prefix: str = ""
    ) -> AsyncGenerator[models.PastBalance, None]:
        """The balance at a past time of each of those accounts that had an entry by then."""
        query = {"at": at, "currency": currency, "label": _label(label), "prefix": prefix}
        async for balance in self._pages("/v1/balances", "balances", query):
            yield balance

    async def balance_at(self, id: str, at: datetime) -> models.PastBalance | None:
        """The balance after the account's newest entry before a past time. None if there is no such account."""
        path = f"{_path('accounts', id, 'balance')}?{urlencode({'at': _rfc3339(at)})}"
        return cast(models.PastBalance | None, await self._find(path, _PAST_BALANCE, "account_not_found", "history"))

    async def find_transfers(
        self,
        *,
        key: str | None = None,
        reference: str | None = None,
        rejected: str | None = None,
        account: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> AsyncGenerator[models.FoundTransfer, None]:
        """The transfers with this key or this reference, or this payer's rejections, newest first.

        After the last that it has found, it raises `Incomplete` if some history could not be searched.
        """
        query = {"key": key, "reference": reference, "rejected": rejected, "account": account, "since": since, "until": until}
        async for transfer in self._pages("/v1/transfers/search", "transfers", query):
            yield transfer

    async def holds(self, account: str) -> list[models.Hold]:
        """The account's open holds, oldest first."""
        answer = await self._send(Call("GET", _path("accounts", account, "holds"), _HOLDS))
        return cast(models.OpenHolds, answer.body)["holds"]

    async def labels(self, id: str) -> models.AccountLabels | None:
        """An account's labels, with their version. None if there is no such account."""
        path = _path("accounts", id, "labels")
        return cast(models.AccountLabels | None, await self._find(path, _LABELS, "account_not_found"))

    def set_labels(self, id: str, labels: Mapping[str, str], version: int) -> Coroutine[Any, Any, models.AccountLabels]:
        """Replaces all of an account's labels, if they have this version. After `version_mismatch` this call changes nothing."""
        return self._set_labels(_path("accounts", id, "labels"), encode({"labels": dict(labels), "version": version}))

    async def _set_labels(self, path: str, text: str) -> models.AccountLabels:
        return cast(models.AccountLabels, await _change(self._send(Call("PUT", path, _LABELS, text, new_key()))))

    async def audit(self) -> models.Audit:
        """Each currency's totals at one moment, with how much of it customers hold."""
        return cast(models.Audit, (await self._send(Call("GET", "/v1/audit", _AUDIT, lane="history", node_wait=_SURVEY_WAIT))).body)

    async def _pages(self, path: str, field: str, parameters: Mapping[str, object]) -> AsyncGenerator[Any, None]:
        """The items under this field of every page."""
        query = {name: _rfc3339(it) if isinstance(it, datetime) else it for name, it in parameters.items() if it is not None}
        unsearched = None
        while True:
            call = Call("GET", f"{path}?{urlencode(query)}", {field}, lane="history", node_wait=_SURVEY_WAIT)
            page = (await (self._await_search(call) if field == "balances" else self._send(call))).body
            for item in page[field]:
                yield item
            unsearched = unsearched or page.get("unsearched")
            if (cursor := page.get("next")) is None:
                break
            query["cursor"] = cursor
        if unsearched:
            raise Incomplete(unsearched)

    async def _await_search(self, call: Call) -> Answer:
        for _ in range(_MAX_SEARCHES - 1):
            try:
                return await self._send(call)
            except NoAnswer as silence:
                if _STILL_SEARCHING not in str(silence):
                    raise
        return await self._send(call)

    async def changes(
        self,
        *,
        prefix: str = "",
        cursor: str | None = None,
        limit: int = 1000,
        wait_ms: int = 0,
        rehearsal: bool = False,
    ) -> models.Changes:
        """One page of the change feed, from an earlier page's cursor, from `"now"`, or from the beginning.

        With no event to give it waits for one, up to `wait_ms` or half of the client's timeout.
        A rehearsal of a restore answers only with `rehearsal`, and a live ledger only without.
        """
        wait_ms = int(min(wait_ms, 1000 * self._transport.timeout / 2))
        query = urlencode({"prefix": prefix, "cursor": cursor or "", "limit": limit, "wait_ms": wait_ms})
        query += "&rehearsal=true" if rehearsal else ""
        call = Call("GET", f"/v1/changes?{query}", _CHANGES, lane="history", node_wait=wait_ms / 1000, is_patient=wait_ms > 0)
        return cast(models.Changes, (await self._send(call)).body)

    async def follow(
        self, *, prefix: str = "", cursor: str | None = None, limit: int = 1000, rehearsal: bool = False
    ) -> AsyncGenerator[models.Changes, None]:
        """Every page of the change feed from there on, through any outage. After 2 s with no event, a page is empty."""
        while True:
            try:
                # A retry from `now` starts later than the first attempt did, so that one must not wait.
                wait_ms = 0 if cursor == "now" else _FOLLOWER_WAIT_MS
                page = await self.changes(
                    prefix=prefix, cursor=cursor, limit=limit, wait_ms=wait_ms, rehearsal=rehearsal
                )
            except NoAnswer:
                continue
            cursor = page["cursor"]
            yield page

    async def create_currency(self, code: str, supply: int) -> models.Currency:
        """Creates a currency, unless it exists with this supply."""
        return cast(models.Currency, await self._create(_path("currencies", code), _CURRENCY, {"supply": supply}))

    def create_token(self, token: models.NewToken) -> Coroutine[Any, Any, models.TokenChange]:
        """Makes a token. If an answer is lost, the retry makes a second, and nobody has the secret of the first."""
        return self._change_token("POST", "/v1/tokens", encode(token))

    async def _change_token(self, method: str, path: str, text: str | None = None) -> models.TokenChange:
        sending = self._send(Call(method, path, _TOKEN_CHANGE, text, node_wait=_TOKEN_WAIT, is_patient=True))
        return cast(models.TokenChange, await _change(sending))

    async def revoke_token(self, id: str) -> models.TokenChange:
        """Revokes the token with this id, for good. After `NoAnswer` some nodes may still take it."""
        return await self._change_token("DELETE", _path("tokens", id))

    async def _create(self, path: str, form: Form, body: Mapping[str, object], account: str | None = None) -> Any:
        # What exists with other contents does so for good.
        return await _change(self._gather(Call("PUT", path, form, encode(body), account=account)), "conflict")

    async def _find(self, path: str, form: Form, missing: models.Code, lane: Lane = "others") -> Any:
        return await _found(self._send(Call("GET", path, form, lane=lane)), missing)


async def _found(sending: Awaitable[Answer], missing: models.Code) -> Any:
    try:
        return (await sending).body
    except Refused as refusal:
        if refusal.code == missing:
            return None
        raise


async def _outcome(send: Callable[[], Awaitable[Answer]]) -> Outcome[Any]:
    """Only a success or a rejection is final. Any other error may have followed an attempt that was paid."""
    try:
        answer = await send()
    except NoAnswer as silence:
        return Unknown(silence)
    except Refused as refusal:
        if refusal.code == "idempotency_conflict":
            return Conflict(refusal.problem)
        if refusal.code not in models.REJECTIONS:
            return Unknown(refusal)
        return Rejected(refusal.code, refusal.problem, refusal.replayed)
    return Committed(answer.body, answer.replayed)


async def _change(sending: Awaitable[Answer], *lasting: models.Code) -> Any:
    """The answer to a change that has no key. A retry's refusal stands only if every attempt must get it."""
    try:
        return (await sending).body
    except RefusedRetry as refusal:
        if refusal.code in (*_LASTING, *lasting):
            raise
        raise refusal.unanswered() from refusal


def _path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


def _label(label: object) -> str | None:
    """Anything but a name and a value, such as a string with its letters, would be joined into some other label."""
    match label:
        case None:
            return None
        case [str(name), str(value)] if "=" not in name:
            return f"{name}={value}"
    raise invalid('label: give a name without "=" and a value, like ("tier", "gold")')


def _rfc3339(time: datetime) -> str:
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone")
    return time.astimezone(UTC).isoformat().replace("+00:00", "Z")


def _read_authorities(path: str) -> str:
    # Certificates are ASCII, which UTF-16 only pads with zeros.
    text = Path(path).read_text("ascii", "ignore").replace("\0", "")
    # Files that were joined may have no line break between them. The last keeps an empty text from meaning the system's authorities.
    return "\n".join(filter(None, text.replace("-----BEGIN", "\n-----BEGIN").splitlines())) + "\n"
