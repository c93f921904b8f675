# Generated from the OpenAPI description by clients/generate. Do not edit it.

from __future__ import annotations

from typing import Literal, NotRequired, TypeAlias, TypedDict


class Account(TypedDict):
    available: NotRequired[int]
    """
    The part of the balance that no open hold reserves.
    """
    available_in: NotRequired[dict[str, int]]
    """
    The part of each pocket's balance that no open hold reserves. It comes with `pockets`.
    """
    balance: NotRequired[int]
    """
    Left out, with all that follows but `key`, when a token without the `read` scope opens the account.
    """
    closed: NotRequired[bool]
    """
    True once it has been closed, and left out until then. A closed account pays nothing, and is still credited.
    """
    currency: str
    frozen: NotRequired[bool]
    """
    A frozen account pays only its open holds, and the sweep of a closing. It is still credited.
    """
    id: str
    key: str
    """
    The hash of the id, in 16 hex digits. The shard whose prefix it starts with owns the account.
    """
    pockets: NotRequired[dict[str, int]]
    """
    The balance of each pocket, `main` included. Left out until one has been made, and from the answer to a freeze or a thaw.
    """
    sequence: NotRequired[int]
    """
    How many times the balance has changed.
    """
    version: NotRequired[int]
    """
    How many times it has been frozen or thawed. The next such change must name this number.
    """


class AccountChange(TypedDict):
    frozen: bool
    version: int
    """
    The account's `version`, from a read.
    """


AccountId: TypeAlias = str
"""
128 bits of the caller's choosing: a UUID with its hyphens, or a decimal number below 2^128. Answers write an id
below 2^64 as a number without leading zeros, and any other as a UUID. `reserve:` and a code is that currency's reserve.
"""


class AccountLabels(TypedDict):
    labels: dict[str, str]
    version: int
    """
    How many times they have been set. The next change must name this number. It is not the version of the account's freezes.
    """


Amount: TypeAlias = int
"""
In the currency's smallest unit.
"""


class Cap(TypedDict):
    """
    The payer's payments under this name and period add up to `max` at most, with their fees.
    """

    max: Amount
    name: str
    """
    At most 32 bytes in UTF-8. An account can have 16 names.
    """
    period: int
    """
    The caller's own number for it. An account keeps the two highest periods of each name.
    """


class CapTotal(TypedDict):
    name: str
    paid: int
    """
    With the fees.
    """
    period: int


class CapTotals(TypedDict):
    """
    What an account had paid under its caps, at this `sequence`.
    """

    caps: list[CapTotal]
    """
    For each name, the two highest periods in which it has paid, the lower first.
    """
    sequence: int


ChangeType: TypeAlias = Literal[
    "entry",
    "opened",
    "frozen",
    "thawed",
    "closed",
    "held",
    "hold_closed",
    "pocket_made",
    "labelled",
]
"""
Later versions will add types. Pass over any that you do not know.
"""


Code: TypeAlias = Literal[
    "invalid_request",
    "invalid_batch",
    "unauthorized",
    "forbidden",
    "account_not_found",
    "transfer_not_found",
    "hold_not_found",
    "token_not_found",
    "node_not_found",
    "not_found",
    "method_not_allowed",
    "body_incomplete",
    "conflict",
    "id_in_future",
    "version_mismatch",
    "cursor_lost",
    "events_lost",
    "body_too_large",
    "insufficient_funds",
    "unknown_account",
    "currency_mismatch",
    "account_frozen",
    "unknown_payment",
    "refund_exceeds_payment",
    "already_refunded",
    "hold_not_open",
    "too_many_holds",
    "sequence_mismatch",
    "cap_exceeded",
    "cap_period_over",
    "too_many_caps",
    "too_many_refunds",
    "account_closed",
    "holds_open",
    "unknown_pocket",
    "idempotency_conflict",
    "unknown_currency",
    "version_required",
    "over_limit",
    "outcome_unknown",
    "unavailable",
    "out_of_memory",
]
"""
Stable: programs should go by this.

| code | status | meaning |
| --- | --- | --- |
| `invalid_request` | 400 | The request is malformed. An earlier attempt with the same key may have paid. |
| `invalid_batch` | 400 | The batch is malformed, and paid nothing. An earlier one with the same keys may have paid. |
| `unauthorized` | 401 | The token is missing, unknown or revoked. |
| `forbidden` | 403 | The token does not allow this. |
| `account_not_found` | 404 | There is no such account. |
| `transfer_not_found` | 404 | The key has no outcome so far. An attempt may still be on its way. |
| `hold_not_found` | 404 | The key has opened no hold so far. An attempt may still be on its way. |
| `token_not_found` | 404 | There is no such token. |
| `node_not_found` | 404 | There is no such node. |
| `not_found` | 404 | There is no such path. |
| `method_not_allowed` | 405 | The path does not take this method. |
| `body_incomplete` | 408 | The body did not arrive whole. |
| `conflict` | 409 | The request does not fit the ledger's state. |
| `id_in_future` | 409 | The key is dated ahead of the cluster's clocks. |
| `version_mismatch` | 409 | There has been a change since that version was read, which an earlier attempt may have made. |
| `cursor_lost` | 410 | The change feed's cursor is from beyond a restore's cut, or from another ledger. |
| `events_lost` | 410 | A salvage has lost some of the change feed's next events. The problem's `cursor` gives all the others. |
| `body_too_large` | 413 | The body is over the limit. |
| `insufficient_funds` | 422 | The payer has too little money that is not held, in the pockets that are drawn on. |
| `unknown_account` | 422 | The payer or a payee does not exist. |
| `currency_mismatch` | 422 | The accounts hold different currencies. |
| `account_frozen` | 422 | The payer is frozen. |
| `unknown_payment` | 422 | The refund names no payment from its payee to its payer. |
| `refund_exceeds_payment` | 422 | The refund is for more than is left of its payment's amount. |
| `already_refunded` | 422 | The payment has been refunded under another key. |
| `hold_not_open` | 422 | The hold was never opened, or has been captured or released, or has expired. |
| `too_many_holds` | 422 | The account has as many open holds as it may, or the token would hold more of it than its `max_amount`. |
| `sequence_mismatch` | 422 | The payer's `sequence` was not `if_sequence`. |
| `cap_exceeded` | 422 | Too little is left of the cap. |
| `cap_period_over` | 422 | The payer has paid in two higher periods under the cap's name. |
| `too_many_caps` | 422 | The payer has caps of as many other names as it may. |
| `too_many_refunds` | 422 | The payment has had as many partial refunds as it may. |
| `account_closed` | 422 | The payer is closed. |
| `holds_open` | 422 | The account cannot be closed while it has open holds. |
| `unknown_pocket` | 422 | The payee lacks a pocket that was to be credited. |
| `idempotency_conflict` | 422 | The key was used with other contents, and may have paid with those. |
| `unknown_currency` | 422 | There is no such currency. |
| `version_required` | 428 | An order or a refill names no version, and has changed nothing. |
| `over_limit` | 429 | The token is over its rate, or has too many connections. |
| `outcome_unknown` | 503 | The transfer may or may not have been made. Send it again with the same key. |
| `unavailable` | 503 | There is no answer now. Ask again. |
| `out_of_memory` | 507 | A node has no memory for another account. |
"""


class Currency(TypedDict):
    code: str
    reserve: str
    """
    The account in which the supply starts. A top-up is a transfer from it.
    """
    supply: int


CurrencyCode: TypeAlias = str
"""
3 to 6 capital letters or digits.
"""


class NewCurrency(TypedDict):
    supply: Amount
    """
    All that there will ever be, in the smallest unit. It starts in the reserve account.
    """


class ExactRange(TypedDict):
    """
    Drop or undo the events whose `key` is from `first` to `last`, if their `era` is later, or is the same and their `time` is `since` or later.
    """

    era: int
    first: str
    last: str
    since: str


class ExactRewind(TypedDict):
    """
    The events that are withdrawn, for each range of keys.
    """

    cursor: str
    """
    It gives what this ledger has in their place.
    """
    ranges: list[ExactRange]


class Fee(TypedDict):
    amount: int
    to: str


class NewFee(TypedDict):
    amount: Amount
    to: AccountId


FoundStatus: TypeAlias = Literal["committed", "rejected", "held"]
"""
`held` says that a hold was opened, which may have been closed since.
"""


class Hold(TypedDict):
    """
    A hold that has been opened. A retry is told the same, even once the hold has been closed.
    """

    account: str
    amount: int
    draw: NotRequired[list[str]]
    drawn: NotRequired[dict[str, int]]
    """
    With `draw`: what it reserves in each pocket. Not in a list, nor if the token is told no balances.
    """
    expires_at: str
    """
    By the cluster's clocks, in RFC 3339. It is closed soon after.
    """
    id: str
    """
    The idempotency key, by which it is captured or released.
    """
    reference: NotRequired[str]
    replaces: NotRequired[str]


HoldEnding: TypeAlias = Literal["captured", "released", "expired", "replaced"]
"""
Why a hold was closed.
"""


IdempotencyKey: TypeAlias = str
"""
A UUIDv7: new for each payment, and the same for its retries. It belongs to the paying account.
"""


class LabelsChange(TypedDict):
    labels: dict[str, str]
    """
    All that the account is to have, and 8 at most. A name is up to 32 of `a-z`, `0-9`, `_`, `-` and `.`, and starts with a
    letter. A value is at most 128 bytes in UTF-8.
    """
    version: int
    """
    The `version` of its labels, from a read. It is 0 for an account that has never had any.
    """


Lifetime: TypeAlias = int
"""
In seconds.
"""


Limit: TypeAlias = int


class ListedAccount(Account):
    labels: dict[str, str]


class OpenHolds(TypedDict):
    holds: list[Hold]
    """
    Oldest first, each with the amount that it still reserves. One stays here for a moment after its `expires_at`, until it has been closed.
    """


class PastBalance(TypedDict):
    account: str
    balance: int
    """
    After the account's newest entry that is dated before the time, or 0 if it has none.
    """
    currency: str
    customer: bool
    """
    False for a reserve and the accounts that serve it, such as cashiers.
    """
    labels: dict[str, str]
    """
    Those that it has now.
    """
    sequence: int
    """
    That entry's sequence number, or 0.
    """


PastStatus: TypeAlias = Literal["committed", "settled", "rejected", "held"]
"""
What became of a key. `held`: it opened a hold, which may have been closed since.
"""


Payer: TypeAlias = str
"""
An account's id, or `cashier:` and a currency's code for the cashier that tops up the payee.
"""


class Pocket(TypedDict):
    """
    A pocket that exists.
    """

    account: str
    name: str


PocketName: TypeAlias = str
"""
One of an account's pockets. Every account has `main`.
"""


Prefix: TypeAlias = str
"""
The bits that a shard's keys start with. The empty one is every key.
"""


Reference: TypeAlias = str
"""
The caller's own text, of at most 64 bytes in UTF-8. Both accounts' entries show it.
"""


RejectionCode: TypeAlias = Literal[
    "insufficient_funds",
    "unknown_account",
    "currency_mismatch",
    "account_frozen",
    "unknown_payment",
    "refund_exceeds_payment",
    "already_refunded",
    "hold_not_open",
    "too_many_holds",
    "sequence_mismatch",
    "cap_exceeded",
    "cap_period_over",
    "too_many_caps",
    "too_many_refunds",
    "account_closed",
    "holds_open",
    "unknown_pocket",
]
"""
The codes after which a key has not moved money, and never will.
"""


class Rules(TypedDict):
    """
    The rules that a transfer had, and what they made of it. A payee's entry shows only `credited`.
    """

    asked: NotRequired[int]
    """
    With `up_to`: the `amount` of the request.
    """
    cap: NotRequired[Cap]
    caps: NotRequired[list[Cap]]
    """
    If there were several. A lone one is shown as `cap`.
    """
    closes: NotRequired[bool]
    """
    The key is that of a closing of the paying account.
    """
    credited: NotRequired[dict[str, int]]
    """
    What each of the payee's pockets got. Left out if only `main` could have got any, or the token is told no balances.
    """
    draw: NotRequired[list[str]]
    drawn: NotRequired[dict[str, int]]
    """
    What each of the payer's pockets gave, with the fees. Left out if only `main` could have given, or the token is told no balances.
    """
    excess: NotRequired[dict[str, int]]
    """
    The part of `drawn` that a capture took beyond its hold. A partial refund returns that first.
    """
    if_sequence: NotRequired[int]
    into: NotRequired[str]
    keep_rest: NotRequired[bool]
    owed: NotRequired[int]
    """
    With `up_to` and a cap: what the caps allowed beyond `amount`, and the payer's funds did not. Left out if that is 0.
    """
    partial: NotRequired[bool]
    refundable: NotRequired[int]
    """
    Just after a partial refund: how much of its payment could still be refunded.
    """
    replaces: NotRequired[str]
    """
    The key of the hold that this one replaces.
    """
    still_held: NotRequired[int]
    """
    With `keep_rest`: what the hold reserved just afterwards. At 0 it had ended.
    """
    up_to: NotRequired[bool]


Scope: TypeAlias = Literal[
    "read", "open", "pay", "reserve", "balance", "freeze", "feed", "admin"
]
"""
`read` is any balance, statement, audit or status. `open` is opening wallets, `pay` is paying from them, and
`reserve` is paying from a reserve or a cashier. `freeze` is freezing and thawing accounts. `feed` is the change feed.
`admin` is everything.
"""


class Terms(Rules):
    """
    A transfer's optional parts. Those that it does not have are left out.
    """

    expires_in_s: NotRequired[int]
    """
    If the key is a hold's own: the lifetime that was asked for.
    """
    fees: NotRequired[list[Fee]]
    """
    The payer was also debited for these. A payee's entry does not show them.
    """
    hold: NotRequired[str]
    """
    The key of the hold that it captures, or that an event is about. A payee's entry does not show it.
    """
    reference: NotRequired[str]
    refund_of: NotRequired[str]
    """
    The key of the payment that this refunds.
    """
    token: NotRequired[str]
    """
    The last 8 digits of the id of the token that asked. It is in the payer's entries, events, look-ups and searches, and not in
    the answer to a transfer. Left out if the nodes' secret asked, a salvage has rebuilt the debit, or it is from before format 6.
    """


Time: TypeAlias = str


class Token(TypedDict):
    connections: int
    expires_at: NotRequired[str]
    """
    In RFC 3339. Left out if it lasts until it is revoked.
    """
    id: str
    """
    Names it, and is no secret. The outcomes that it asks for show the last 8 digits, as `token`.
    """
    max_amount: NotRequired[int | None]
    name: str
    payees: NotRequired[list[str] | None]
    payers: NotRequired[list[str] | None]
    rate: NotRequired[int | None]
    revoked: bool
    scopes: list[str]


class TokenChange(Token):
    token: NotRequired[str]
    """
    The secret of a token that has just been made. It cannot be shown again.
    """
    unconfirmed: list[str]
    """
    The change is in force on every node but these, which learn it when they next hear from another.
    """


class NewToken(TypedDict):
    connections: NotRequired[int | None]
    """
    Open at once, at each node.
    """
    expires_at: NotRequired[Time | None]
    max_amount: NotRequired[Amount | None]
    name: str
    payees: NotRequired[list[AccountId] | None]
    """
    The only accounts that it may pay, with a transfer or with a fee. Without this, any. Not for an admin.
    Payers and payees are 100 at most in all.
    """
    payers: NotRequired[list[AccountId] | None]
    """
    The only accounts that it may pay from, open, freeze or read. Without this, any. Not for an admin.
    """
    rate: NotRequired[int | None]
    """
    Requests a second, at each node.
    """
    scopes: list[Scope]


class Tokens(TypedDict):
    tokens: list[Token]


class Total(TypedDict):
    balanced: bool
    """
    Whether the balances and what is in flight add up to the supply. If not, the ledger is at fault.
    """
    balances: int
    """
    The sum of every account, the reserve included.
    """
    code: str
    customers: NotRequired[int | None]
    """
    The part of `balances` that customers hold: all but the reserve, its cashiers and distributors, and the loss account.
    With `in_flight`, it is the most that the bank must cover. Null until `pennyrail upgrade`.
    """
    in_flight: int
    """
    Debited, and not yet credited.
    """
    supply: int


TransferStatus: TypeAlias = Literal["committed", "settled"]
"""
`committed`: the payer is debited and the credit is certain. `settled`: the credit was seen to arrive.
"""


class Unsearched(TypedDict):
    """
    The part of the history that a search has not covered.
    """

    detail: str
    """
    Why, and what to do.
    """
    until: str
    """
    In RFC 3339. Everything from this time on was searched.
    """


UsedKey: TypeAlias = str
"""
The idempotency key of an earlier transfer or hold. One that an earlier build took may be a UUID of any version.
"""


Wait: TypeAlias = Literal["committed", "settled"]
"""
`committed` answers once the payer is debited. `settled`, the default, waits up to 1 s more for the credit.
"""


class WithdrawnRange(TypedDict):
    """
    Drop or undo the events from `since` on whose `key` is from `first` to `last`.
    """

    first: str
    last: str
    since: str


class AccountClosing(TypedDict):
    sweep_to: AccountId


class AccountPage(TypedDict):
    accounts: list[ListedAccount]
    next: NotRequired[str | None]
    """
    The `cursor` for the next page, or null if there is none.
    """


class NewAccount(TypedDict):
    currency: CurrencyCode


class NewAccounts(TypedDict):
    currency: CurrencyCode
    ids: list[AccountId]


class Audit(TypedDict):
    currencies: list[Total]


class BalancePage(TypedDict):
    balances: list[PastBalance]
    next: NotRequired[str | None]
    """
    The `cursor` for the next page, or null if there is none.
    """


class ChangeEvent(Terms):
    """
    One change of one account. The fields that its type does not have are left out.
    """

    account: str
    amount: NotRequired[int]
    """
    What an `entry` added to the balance, so negative for a debit; or what a hold reserved.
    """
    balance: NotRequired[int]
    """
    Just after an `entry`.
    """
    counterparty: NotRequired[str]
    """
    Of an `entry`: the other account.
    """
    currency: NotRequired[str]
    """
    Of an `entry`, and of `opened`.
    """
    era: NotRequired[int]
    """
    It rises whenever the ledger's dates step back. A rewind goes by it, and then by `time`. An earlier version leaves it out.
    """
    expires_at: NotRequired[str]
    """
    Of `held`, in RFC 3339.
    """
    id: str
    """
    The same whenever this event is delivered again, and no other event's.
    """
    key: str
    """
    The account's key, by which a rewind withdraws events.
    """
    labels: NotRequired[dict[str, str]]
    """
    Of `labelled`: all that the account now has.
    """
    pocket: NotRequired[str]
    """
    Of `pocket_made`: its name.
    """
    reason: NotRequired[HoldEnding]
    sequence: NotRequired[int]
    """
    Of an `entry`: how many times the balance has changed.
    """
    time: str
    """
    By the cluster's clocks, in RFC 3339.
    """
    transfer: NotRequired[str]
    """
    Of an `entry`: the transfer's idempotency key.
    """
    type: ChangeType
    version: NotRequired[int]
    """
    Of `frozen` and `thawed`: the account's new version. Of `labelled`: that of its labels.
    """


class Changes(TypedDict):
    """
    One page of the change feed.
    """

    caught_up: bool
    """
    Whether the cursor has passed every event that was committed before the request was sent.
    """
    complete_until: NotRequired[str | None]
    """
    In RFC 3339. The cursor has passed every event that is, or ever will be, before this time. Null if the feed cannot tell.
    """
    cursor: str
    """
    Where the next page starts.
    """
    events: list[ChangeEvent]
    """
    Each account's are in the order of their commits.
    """


class Entry(Terms):
    """
    One change of an account's balance.
    """

    amount: int
    """
    Negative for a debit, which includes its fees.
    """
    balance: int
    """
    Just after the change.
    """
    counterparty: str
    """
    The other account.
    """
    currency: str
    sequence: int
    time: str
    """
    By the cluster's clocks, in RFC 3339.
    """
    transfer: str
    """
    The transfer's idempotency key. A reserve's first entry, its supply, has the nil UUID.
    """


FoundTransfer = TypedDict(
    "FoundTransfer",
    {
        "asked": NotRequired[int],
        "cap": NotRequired[Cap],
        "caps": NotRequired[list[Cap]],
        "closes": NotRequired[bool],
        "credited": NotRequired[dict[str, int]],
        "draw": NotRequired[list[str]],
        "drawn": NotRequired[dict[str, int]],
        "excess": NotRequired[dict[str, int]],
        "if_sequence": NotRequired[int],
        "into": NotRequired[str],
        "keep_rest": NotRequired[bool],
        "owed": NotRequired[int],
        "partial": NotRequired[bool],
        "refundable": NotRequired[int],
        "replaces": NotRequired[str],
        "still_held": NotRequired[int],
        "up_to": NotRequired[bool],
        "expires_in_s": NotRequired[int],
        "fees": NotRequired[list[Fee]],
        "hold": NotRequired[str],
        "reference": NotRequired[str],
        "refund_of": NotRequired[str],
        "token": NotRequired[str],
        "amount": int,
        "code": NotRequired[RejectionCode | None],
        "currency": NotRequired[str | None],
        "from": str,
        "id": str,
        "status": FoundStatus,
        "time": str,
        "to": str,
    },
)


class FoundTransfers(TypedDict):
    next: NotRequired[str | None]
    """
    The `cursor` for older ones, or null if there are none.
    """
    transfers: list[FoundTransfer]
    """
    Newest first.
    """
    unsearched: NotRequired[Unsearched | None]


class NewHold(TypedDict):
    account: AccountId
    amount: Amount
    draw: NotRequired[list[PocketName] | None]
    """
    The pockets to reserve the amount in, in order. One that the account lacks gives nothing. The default is `main` alone.
    """
    expires_in_s: Lifetime
    reference: NotRequired[Reference | None]
    replaces: NotRequired[UsedKey | None]


PastTransfer = TypedDict(
    "PastTransfer",
    {
        "asked": NotRequired[int],
        "cap": NotRequired[Cap],
        "caps": NotRequired[list[Cap]],
        "closes": NotRequired[bool],
        "credited": NotRequired[dict[str, int]],
        "draw": NotRequired[list[str]],
        "drawn": NotRequired[dict[str, int]],
        "excess": NotRequired[dict[str, int]],
        "if_sequence": NotRequired[int],
        "into": NotRequired[str],
        "keep_rest": NotRequired[bool],
        "owed": NotRequired[int],
        "partial": NotRequired[bool],
        "refundable": NotRequired[int],
        "replaces": NotRequired[str],
        "still_held": NotRequired[int],
        "up_to": NotRequired[bool],
        "expires_in_s": NotRequired[int],
        "fees": NotRequired[list[Fee]],
        "hold": NotRequired[str],
        "reference": NotRequired[str],
        "refund_of": NotRequired[str],
        "token": NotRequired[str],
        "amount": int,
        "balance": NotRequired[int | None],
        "code": NotRequired[RejectionCode | None],
        "from": str,
        "id": str,
        "sequence": NotRequired[int | None],
        "status": PastStatus,
        "time": str,
        "to": str,
    },
)


class RewindByRange(TypedDict):
    """
    The same by dates alone.
    """

    cursor: str
    """
    It gives what this ledger has in their place.
    """
    ranges: list[WithdrawnRange]


class Statement(TypedDict):
    entries: list[Entry]
    """
    Newest first. None is left out, except by `since` and `until`.
    """
    next: NotRequired[str | None]
    """
    The `cursor` for the older entries, or null if there are none.
    """


class Sweep(TypedDict):
    """
    The account is closed, for good. A retry is told the same `swept`.
    """

    drawn: NotRequired[dict[str, int]]
    """
    What each pocket gave. Left out if that was nothing, or the account had no pockets.
    """
    id: str
    """
    The idempotency key.
    """
    status: TransferStatus
    swept: int
    """
    What the account had, all of which was paid to `sweep_to`. It may be 0.
    """


Transfer = TypedDict(
    "Transfer",
    {
        "asked": NotRequired[int],
        "cap": NotRequired[Cap],
        "caps": NotRequired[list[Cap]],
        "closes": NotRequired[bool],
        "credited": NotRequired[dict[str, int]],
        "draw": NotRequired[list[str]],
        "drawn": NotRequired[dict[str, int]],
        "excess": NotRequired[dict[str, int]],
        "if_sequence": NotRequired[int],
        "into": NotRequired[str],
        "keep_rest": NotRequired[bool],
        "owed": NotRequired[int],
        "partial": NotRequired[bool],
        "refundable": NotRequired[int],
        "replaces": NotRequired[str],
        "still_held": NotRequired[int],
        "up_to": NotRequired[bool],
        "expires_in_s": NotRequired[int],
        "fees": NotRequired[list[Fee]],
        "hold": NotRequired[str],
        "reference": NotRequired[str],
        "refund_of": NotRequired[str],
        "token": NotRequired[str],
        "amount": int,
        "balance": NotRequired[int],
        "from": str,
        "id": str,
        "sequence": int,
        "status": TransferStatus,
        "to": str,
    },
)


NewTransfer = TypedDict(
    "NewTransfer",
    {
        "amount": Amount,
        "cap": NotRequired[Cap | None],
        "caps": NotRequired[list[Cap] | None],
        "draw": NotRequired[list[PocketName] | None],
        "fees": NotRequired[list[NewFee] | None],
        "from": Payer,
        "hold": NotRequired[UsedKey | None],
        "if_sequence": NotRequired[int | None],
        "into": NotRequired[PocketName | None],
        "keep_rest": NotRequired[bool | None],
        "partial": NotRequired[bool | None],
        "reference": NotRequired[Reference | None],
        "refund_of": NotRequired[UsedKey | None],
        "to": AccountId,
        "up_to": NotRequired[bool | None],
        "wait": NotRequired[Wait | None],
    },
)


class Rewind(TypedDict):
    """
    What a consumer of the change feed must undo after a restore, and where it goes on.
    """

    by_range: RewindByRange
    """
    For events that were stored without their `era`. It may withdraw more.
    """
    cursor: NotRequired[str]
    """
    Only with `since`. It is that of `by_range`.
    """
    exact: NotRequired[ExactRewind]
    """
    It withdraws no more than it must. An earlier version leaves it out.
    """
    since: NotRequired[str]
    """
    In RFC 3339, and only if one time does for every key: the events whose `time` is this or later are withdrawn.
    """


class Problem(TypedDict):
    """
    An RFC 9457 problem.
    """

    balance: NotRequired[int]
    """
    With `insufficient_funds`, if the token has `read`: the payer's balance at the rejection, with what was held.
    """
    code: Code
    cursor: NotRequired[str]
    """
    With `events_lost`: it goes on from the same place, without the lost events.
    """
    detail: str
    """
    For people: what is wrong, and what to do.
    """
    field: NotRequired[Literal["from", "to", "fees"]]
    """
    With `unknown_account`: which of the transfer's accounts does not exist.
    """
    places: NotRequired[list[int]]
    """
    If a batch of transfers is malformed or forbidden for the sake of some of them: their places in it, from 0.
    """
    rewind: NotRequired[Rewind]
    """
    With `cursor_lost`, if this ledger was restored from the cursor's.
    """
    sequence: NotRequired[int]
    """
    With `balance`: the payer's sequence number at that balance.
    """
    status: int
    title: str
    type: str


class OpeningFailure(TypedDict):
    id: AccountId
    problem: Problem
    """
    What `PUT /v1/accounts/{id}` would have answered.
    """


class OpenedAccounts(TypedDict):
    failures: list[OpeningFailure]
    """
    One for each of the other ids, in their order.
    """
    open: int
    """
    How many of the ids are open with this currency, whichever request opened them.
    """


STATUSES: dict[Code, int] = {
    "invalid_request": 400,
    "invalid_batch": 400,
    "unauthorized": 401,
    "forbidden": 403,
    "account_not_found": 404,
    "transfer_not_found": 404,
    "hold_not_found": 404,
    "token_not_found": 404,
    "node_not_found": 404,
    "not_found": 404,
    "method_not_allowed": 405,
    "body_incomplete": 408,
    "conflict": 409,
    "id_in_future": 409,
    "version_mismatch": 409,
    "cursor_lost": 410,
    "events_lost": 410,
    "body_too_large": 413,
    "insufficient_funds": 422,
    "unknown_account": 422,
    "currency_mismatch": 422,
    "account_frozen": 422,
    "unknown_payment": 422,
    "refund_exceeds_payment": 422,
    "already_refunded": 422,
    "hold_not_open": 422,
    "too_many_holds": 422,
    "sequence_mismatch": 422,
    "cap_exceeded": 422,
    "cap_period_over": 422,
    "too_many_caps": 422,
    "too_many_refunds": 422,
    "account_closed": 422,
    "holds_open": 422,
    "unknown_pocket": 422,
    "idempotency_conflict": 422,
    "unknown_currency": 422,
    "version_required": 428,
    "over_limit": 429,
    "outcome_unknown": 503,
    "unavailable": 503,
    "out_of_memory": 507
}

REJECTIONS: list[RejectionCode] = [
    "insufficient_funds",
    "unknown_account",
    "currency_mismatch",
    "account_frozen",
    "unknown_payment",
    "refund_exceeds_payment",
    "already_refunded",
    "hold_not_open",
    "too_many_holds",
    "sequence_mismatch",
    "cap_exceeded",
    "cap_period_over",
    "too_many_caps",
    "too_many_refunds",
    "account_closed",
    "holds_open",
    "unknown_pocket"
]
