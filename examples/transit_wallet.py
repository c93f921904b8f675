#!/usr/bin/env python3
"""A transit wallet with no database of its own, and one rider's day on it.

    pip install ./clients/python
    export PENNYRAIL_CA=... PENNYRAIL_TOKEN=...   # as `pennyrail up` prints them
    python3 examples/transit_wallet.py https://127.0.0.1:7101 https://127.0.0.1:7103

Every key is derived from the name and time of an event, such as a tap. So the program can be killed at any moment and
run again for that day: what it has done is replayed, and nothing is paid twice.
"""

import argparse
import os
import sys
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import TypeVar, assert_never

from pennyrail import Client, Committed, Conflict, NoAnswer, Outcome, Refused, Rejected, Unknown, key_for, models

CURRENCY = "PNY"
RIDER, TRAINS, KIOSK, WALLET_FEES = "2001", "2002", "2003", "2004"
MAX_FARE = 800
MAX_DAILY_FARES = 400
MAX_WEEKLY_FARES = 1500
PROMO_FIRST = ["promo", "main"]
MAX_AMOUNT = 2**53 - 1
MAX_TRIP_SECONDS = 3 * 3600
PURCHASE_FEE = 5

T = TypeVar("T")


@dataclass(frozen=True)
class Event:
    """Something that happened once, as the bank, the card or the till recorded it."""

    name: str
    time: datetime

    @property
    def key(self) -> str:
        return key_for(self.name, self.time)


def resolve(event: Event, send: Callable[[str], Outcome[T]]) -> models.RejectionCode | None:
    """Sends an event's key until it has a final outcome, and prints that. Returns the code of a rejection."""
    while True:
        match outcome := send(event.key):
            case Committed({"status": "committed"}):
                pass  # The credit is still on its way, and this day is played so fast that the next event may need it.
            case Committed():
                print(f"{event.name}: done")
                return None
            case Rejected(code):
                print(f"{event.name}: {code}")
                return code
            case Unknown(cause):
                if not isinstance(cause, NoAnswer):
                    raise SystemExit(f"{event.name} may have been paid. Mend this, and run again: {cause}")
            case Conflict():
                raise SystemExit(f"{event.name} was sent before with other contents. Look up {event.key}")
            case _:
                assert_never(outcome)


class Gate:
    """A fare gate. It reserves the highest fare at the tap in, and takes the real one at the tap out."""

    # A token stolen from a gate can pay only the railway, and only a fare at a time.
    RIGHTS: models.NewToken = {"name": "gate", "scopes": ["pay"], "payees": [TRAINS], "max_amount": MAX_FARE}

    def __init__(self, ledger: Client) -> None:
        self.ledger = ledger

    def tap_in(self, tap: Event, card: str, earlier: Event | None = None) -> None:
        """A rider who changes trains taps again, and that hold takes the place of the `earlier` one."""
        hold: models.NewHold = {"account": card, "amount": MAX_FARE, "expires_in_s": MAX_TRIP_SECONDS}
        hold |= {"draw": PROMO_FIRST, "reference": tap.name}
        if earlier:
            hold["replaces"] = earlier.key
        resolve(tap, lambda key: self.ledger.hold(key, hold))

    def tap_out(self, tap: Event, card: str, tap_in: Event, fare: int, *, rides_on: bool = False) -> None:
        """Takes the fare, or what the day's and the week's caps leave. The ledger keeps the totals, so gates cannot race."""
        day: models.Cap = {"name": "fares", "period": int(f"{tap_in.time:%Y%m%d}"), "max": MAX_DAILY_FARES}
        week: models.Cap = {"name": "week", "period": int(f"{tap_in.time:%G%V}"), "max": MAX_WEEKLY_FARES}
        capture: models.NewTransfer = {"from": card, "to": TRAINS, "amount": fare, "hold": tap_in.key}
        capture |= {"caps": [day, week], "up_to": True, "keep_rest": rides_on, "reference": tap.name}
        if resolve(tap, lambda key: self.ledger.transfer(key, capture)) == "cap_exceeded" and not rides_on:
            # The ride is free, and a rejected capture leaves its hold open.
            self.ledger.release_hold(card, tap_in.key)

    def turn_back(self, card: str, tap_in: Event) -> None:
        self.ledger.release_hold(card, tap_in.key)


class BackOffice:
    """The wallet's own service, behind the rider's app."""

    RIGHTS: models.NewToken = {"name": "back-office", "scopes": ["read", "open", "pay", "reserve", "freeze"]}

    def __init__(self, ledger: Client, reserve: str) -> None:
        self.ledger = ledger
        self.reserve = reserve

    def open(self, account: str) -> None:
        self.ledger.open_account(account, CURRENCY)

    def top_up(self, deposit: Event, card: str, amount: int) -> None:
        self._pay(deposit, {"from": self.reserve, "to": card, "amount": amount})

    def grant(self, offer: Event, card: str, amount: int) -> None:
        """Gives credit that fares and purchases use first, and that no payout can take."""
        self.ledger.make_pocket(card, "promo")
        self._pay(offer, {"from": self.reserve, "to": card, "amount": amount, "into": "promo"})

    def buy(self, sale: Event, card: str, shop: str, price: int) -> None:
        fee: models.NewFee = {"to": WALLET_FEES, "amount": PURCHASE_FEE}
        self._pay(sale, {"from": card, "to": shop, "amount": price, "fees": [fee], "draw": PROMO_FIRST})

    def refund(self, refund: Event, sale: Event, card: str, shop: str, amount: int) -> None:
        self._pay(refund, {"from": shop, "to": card, "amount": amount, "refund_of": sale.key, "partial": True})

    def pay_out(self, payout: Event, shop: str) -> None:
        """Takes all that the shop has. A retry is told the same amount, whatever the shop has earned since."""
        self._pay(payout, {"from": shop, "to": self.reserve, "amount": MAX_AMOUNT, "up_to": True})

    def take_back(self, handing_in: Event, card: str) -> None:
        resolve(handing_in, lambda key: self.ledger.close_account(key, card, sweep_to=self.reserve))

    def set_lost(self, card: str, is_lost: bool) -> None:
        account = self.ledger.account(card)
        if account is None:
            raise SystemExit(f"there is no card {card}")
        self.ledger.set_frozen(card, is_lost, account["version"])

    def print_statement(self, card: str, since: datetime, until: datetime) -> None:
        for entry in self.ledger.entries(card, since=since, until=until):
            print(f"{entry['amount']:+6} {entry['balance']:6}  {entry.get('reference', '')}")

    def print_summary(self, card: str, day: datetime) -> None:
        account, totals = self.ledger.account(card), self.ledger.caps(card)
        if account is None or totals is None:
            raise SystemExit(f"there is no card {card}")
        today = [cap["paid"] for cap in totals["caps"] if (cap["name"], cap["period"]) == ("fares", int(f"{day:%Y%m%d}"))]
        print(f"{account['pockets']['promo']} in credit, and {sum(today)} in fares today")

    def _pay(self, event: Event, transfer: models.NewTransfer) -> None:
        resolve(event, lambda key: self.ledger.transfer(key, transfer | {"reference": event.name}))


class Notifier:
    """Tells a rider what has happened to the card, whichever gate or till did it. Standard error is the phone."""

    RIGHTS: models.NewToken = {"name": "notifier", "scopes": ["feed"]}

    def __init__(self, ledger: Client) -> None:
        self.ledger = ledger
        # A real notifier stores its cursor after each page, and so misses nothing while it is down.
        self.cursor = ledger.changes(cursor="now")["cursor"]

    def catch_up(self, card: str) -> None:
        for page in self.ledger.follow(cursor=self.cursor):
            for change in page["events"]:
                if change["account"] == card and (message := self._message(change)):
                    print(f"notification: {message}", file=sys.stderr)
            self.cursor = page["cursor"]
            if page["caught_up"]:
                return

    @staticmethod
    def _message(change: models.ChangeEvent) -> str | None:
        match change["type"]:
            case "entry" if "owed" in change:
                return f"{change['amount']:+} for {change['reference']}, and you still owe {change['owed']}"
            case "entry" if "caps" in change and -change["amount"] < change.get("asked", 0):
                return f"{change['amount']:+} for {change['reference']}, and today's further rides are free"
            case "entry":
                return f"{change['amount']:+} for {change.get('reference', 'a payment')}, leaving {change['balance']}"
            case "frozen" | "thawed":
                return f"your card is {change['type']}"
            case "hold_closed" if change["reason"] == "expired":
                return "you did not tap out"
        return None


def play(day: datetime, office: BackOffice, gate: Gate) -> None:
    def event(name: str) -> Event:
        return Event(name, day)

    for account in [RIDER, TRAINS, KIOSK, WALLET_FEES]:
        office.open(account)
    office.top_up(event("bank deposit 7741"), RIDER, 2000)
    office.grant(event("welcome offer"), RIDER, 400)

    # The rider goes to work, and changes trains on the way. The offer pays for both legs.
    morning, change = event("morning tap in"), event("change of trains")
    gate.tap_in(morning, RIDER)
    gate.tap_out(event("first leg"), RIDER, morning, 100, rides_on=True)
    gate.tap_in(change, RIDER, earlier=morning)
    gate.tap_out(event("morning fare"), RIDER, change, 150)

    # A coffee is spilt, and the kiosk pays some back, twice: first the cash, and then the credit. It cannot pay back more than it was paid.
    coffee = event("coffee")
    office.buy(coffee, RIDER, KIOSK, 300)
    office.refund(event("coffee refund"), coffee, RIDER, KIOSK, 100)
    office.refund(event("second coffee refund"), coffee, RIDER, KIOSK, 100)
    office.refund(event("third coffee refund"), coffee, RIDER, KIOSK, 150)

    # At noon the rider taps in, and decides to walk.
    noon = event("noon tap in")
    gate.tap_in(noon, RIDER)
    gate.turn_back(RIDER, noon)

    # The card is lost on the way home. Its finder can buy nothing, but the trip that had begun is paid for.
    evening = event("evening tap in")
    gate.tap_in(evening, RIDER)
    office.set_lost(RIDER, True)
    office.buy(event("finder's sandwich"), RIDER, KIOSK, 450)
    gate.tap_out(event("evening fare"), RIDER, evening, 250)
    office.set_lost(RIDER, False)

    # The evening fare reached the day's cap, so the night ride is free.
    night = event("night tap in")
    gate.tap_in(night, RIDER)
    gate.tap_out(event("night fare"), RIDER, night, 250)

    # A visitor buys a card, and hands it in unused. A closed account never opens again, so each day's has its own id.
    visitor = event("visitor's card")
    try:
        office.open(visitor.key)
    except Refused as refusal:
        # An earlier run of this day has closed it.
        if refusal.code != "conflict":
            raise
    office.top_up(visitor, visitor.key, 500)
    office.take_back(event("visitor's card handed in"), visitor.key)

    office.pay_out(event("kiosk payout"), KIOSK)

    office.print_statement(RIDER, since=day, until=datetime.now(UTC) + timedelta(minutes=1))
    office.print_summary(RIDER, day)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", nargs="+", help="the HTTP addresses of some nodes")
    parser.add_argument("--day", default=str(datetime.now(UTC).date()), help="the date of the events; today by default")
    options = parser.parse_args()
    if "PENNYRAIL_TOKEN" not in os.environ:
        parser.error("set PENNYRAIL_TOKEN to an admin's token")

    ca = os.environ.get("PENNYRAIL_CA") or None
    admin = Client(options.nodes, os.environ["PENNYRAIL_TOKEN"], ca=ca)
    reserve = admin.create_currency(CURRENCY, 1_000_000_000)["reserve"]
    # They expire, so a run that is killed leaves no token behind for long.
    expiry = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
    tokens = [admin.create_token(rights | {"expires_at": expiry}) for rights in [BackOffice.RIGHTS, Gate.RIGHTS, Notifier.RIGHTS]]
    office, gate, feed = (Client(options.nodes, token["token"], ca=ca) for token in tokens)
    try:
        notifier = Notifier(feed)
        play(datetime.fromisoformat(options.day).replace(tzinfo=UTC), BackOffice(office, reserve), Gate(gate))
        notifier.catch_up(RIDER)
    finally:
        for token in tokens:
            admin.revoke_token(token["id"])


if __name__ == "__main__":
    main()
