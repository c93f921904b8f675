"""The client for threads, and the client for asyncio."""

from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Self, TypeVar

from . import models
from ._calls import Calls
from ._runtime import Asyncio, Threads, run_blocking
from .outcomes import Outcome

T = TypeVar("T")


class AsyncClient(Calls):
    """A `Client` whose calls are awaited. The tasks of one event loop may share one.

    A call that is cancelled may still take effect, like one whose outcome is `Unknown`.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        token: str,
        *,
        timeout: float = 10,
        attempt_timeout: float = 2,
        ca: str | None = None,
        zone: str | None = None,
    ) -> None:
        super().__init__(Asyncio, nodes, token, timeout, attempt_timeout, ca, zone)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Client:
    """A handle to a cluster. Threads may share one, and their calls then travel together when they are many.

    Each call goes first to its account's leader, or else to the node that last answered, and then to the others in turn,
    for up to `timeout` seconds. `zone` is the caller's own, whose nodes are then preferred.
    A node is at first given `attempt_timeout` seconds. `ca` is the path of the cluster's `ca.pem`, for HTTPS.
    """

    def __init__(
        self,
        nodes: Sequence[str],
        token: str,
        *,
        timeout: float = 10,
        attempt_timeout: float = 2,
        ca: str | None = None,
        zone: str | None = None,
    ) -> None:
        self._calls = Calls(Threads, nodes, token, timeout, attempt_timeout, ca, zone)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        run_blocking(self._calls.close())

    def transfer(self, key: str, transfer: models.NewTransfer) -> Outcome[models.Transfer]:
        """Pays, at most once for this payer and key, however often it is called."""
        return run_blocking(self._calls.transfer(key, transfer))

    def hold(self, key: str, hold: models.NewHold) -> Outcome[models.Hold]:
        """Reserves money, at most once for this account and key. A transfer whose `hold` is this key captures it."""
        return run_blocking(self._calls.hold(key, hold))

    def close_account(self, key: str, id: str, sweep_to: str) -> Outcome[models.Sweep]:
        """Pays out the whole balance and closes the account, at most once for this key. A new key sweeps again."""
        return run_blocking(self._calls.close_account(key, id, sweep_to))

    def release_hold(self, account: str, key: str) -> None:
        """Frees what the hold reserves, if it is still open. After `hold_not_found` this call will free nothing."""
        run_blocking(self._calls.release_hold(account, key))

    def look_up(self, payer: str, key: str) -> models.PastTransfer | None:
        """What became of a key. None is not final: an attempt may still be on its way."""
        return run_blocking(self._calls.look_up(payer, key))

    def account(self, id: str) -> models.Account | None:
        """A linearizable read. None if there is no such account."""
        return run_blocking(self._calls.account(id))

    def open_account(self, id: str, currency: str) -> models.Account:
        """Opens an empty account, unless it exists with this currency."""
        return run_blocking(self._calls.open_account(id, currency))

    def make_pocket(self, account: str, name: str) -> models.Pocket:
        """Gives the account an empty pocket, unless it has one of this name. `into` credits it, and `draw` spends it."""
        return run_blocking(self._calls.make_pocket(account, name))

    def caps(self, account: str) -> models.CapTotals | None:
        """What the account has paid under its caps. None if there is no such account."""
        return run_blocking(self._calls.caps(account))

    def set_frozen(self, id: str, frozen: bool, version: int) -> models.Account:
        """Freezes or thaws an account that has this version. After `version_mismatch` this call changes nothing."""
        return run_blocking(self._calls.set_frozen(id, frozen, version))

    def create_currency(self, code: str, supply: int) -> models.Currency:
        """Creates a currency, unless it exists with this supply."""
        return run_blocking(self._calls.create_currency(code, supply))

    def create_token(self, token: models.NewToken) -> models.TokenChange:
        """Makes a token. If an answer is lost, the retry makes a second, and nobody has the secret of the first."""
        return run_blocking(self._calls.create_token(token))

    def revoke_token(self, id: str) -> models.TokenChange:
        """Revokes the token with this id, for good. After `NoAnswer` some nodes may still take it."""
        return run_blocking(self._calls.revoke_token(id))

    def entries(
        self, account: str, *, since: datetime | None = None, until: datetime | None = None, page_size: int = 100
    ) -> Iterator[models.Entry]:
        """An account's entries, newest first, from `since` up to but not including `until`. It pages as needed."""
        yield from _blocking(self._calls.entries(account, since=since, until=until, page_size=page_size))

    def accounts(
        self, *, currency: str | None = None, label: tuple[str, str] | None = None, prefix: str = "", page_size: int = 1000
    ) -> Iterator[models.ListedAccount]:
        """The accounts that the token may read, in the order of their keys. `label` is a name and a value."""
        yield from _blocking(self._calls.accounts(currency=currency, label=label, prefix=prefix, page_size=page_size))

    def balances(
        self, at: datetime, *, currency: str | None = None, label: tuple[str, str] | None = None, prefix: str = ""
    ) -> Iterator[models.PastBalance]:
        """The balance at a past time of each of those accounts that had an entry by then."""
        yield from _blocking(self._calls.balances(at, currency=currency, label=label, prefix=prefix))

    def balance_at(self, id: str, at: datetime) -> models.PastBalance | None:
        """The balance after the account's newest entry before a past time. None if there is no such account."""
        return run_blocking(self._calls.balance_at(id, at))

    def find_transfers(
        self,
        *,
        key: str | None = None,
        reference: str | None = None,
        rejected: str | None = None,
        account: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> Iterator[models.FoundTransfer]:
        """The transfers with this key or this reference, or this payer's rejections, newest first.

        After the last that it has found, it raises `Incomplete` if some history could not be searched.
        """
        yield from _blocking(
            self._calls.find_transfers(key=key, reference=reference, rejected=rejected, account=account, since=since, until=until)
        )

    def holds(self, account: str) -> list[models.Hold]:
        """The account's open holds, oldest first."""
        return run_blocking(self._calls.holds(account))

    def labels(self, id: str) -> models.AccountLabels | None:
        """An account's labels, with their version. None if there is no such account."""
        return run_blocking(self._calls.labels(id))

    def set_labels(self, id: str, labels: Mapping[str, str], version: int) -> models.AccountLabels:
        """Replaces all of an account's labels, if they have this version. After `version_mismatch` this call changes nothing."""
        return run_blocking(self._calls.set_labels(id, labels, version))

    def audit(self) -> models.Audit:
        """Each currency's totals at one moment, with how much of it customers hold."""
        return run_blocking(self._calls.audit())

    def changes(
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
        page = self._calls.changes(prefix=prefix, cursor=cursor, limit=limit, wait_ms=wait_ms, rehearsal=rehearsal)
        return run_blocking(page)

    def follow(
        self, *, prefix: str = "", cursor: str | None = None, limit: int = 1000, rehearsal: bool = False
    ) -> Iterator[models.Changes]:
        """Every page of the change feed from there on, through any outage. After 2 s with no event, a page is empty."""
        yield from _blocking(self._calls.follow(prefix=prefix, cursor=cursor, limit=limit, rehearsal=rehearsal))


def _blocking(items: AsyncGenerator[T, None]) -> Iterator[T]:
    with suppress(StopAsyncIteration):
        while True:
            yield run_blocking(items.asend(None))
