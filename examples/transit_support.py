#!/usr/bin/env python3
"""The transit wallet's support desk and its accountant, who need no database either. Run `transit_wallet.py` first.

    python3 examples/transit_support.py https://127.0.0.1:7101

It needs an admin's token in PENNYRAIL_TOKEN, from which it makes one that can label accounts and read them, but not pay.
"""

import argparse
import os
from datetime import UTC, datetime, timedelta

from pennyrail import Client, Incomplete, models

from transit_wallet import CURRENCY, RIDER

EMAIL = ("email", "ann+travel@example.com")


class SupportDesk:
    RIGHTS: models.NewToken = {"name": "support", "scopes": ["read", "open"]}

    def __init__(self, ledger: Client) -> None:
        self.ledger = ledger

    def register(self, card: str, name: str, value: str) -> None:
        """If a colleague changes the labels meanwhile, this is refused, and overwrites nothing."""
        known = self.ledger.labels(card)
        if known is None:
            raise SystemExit(f"there is no card {card}")
        self.ledger.set_labels(card, known["labels"] | {name: value}, known["version"])

    def show_cards(self, label: tuple[str, str]) -> None:
        """What a rider who has lost the card, and asks why it was refused, can be told."""
        for card in self.ledger.accounts(label=label):
            print(f"card {card['id']} has {len(self.ledger.holds(card['id']))} trips open")
            for decline in self.ledger.find_transfers(rejected=card["id"]):
                print(f"declined: {decline.get('reference', decline['id'])}, {decline['code']}, at token {decline.get('token')}")

    def trace(self, reference: str) -> None:
        """The bank knows only its own name for a deposit."""
        try:
            found = list(self.ledger.find_transfers(reference=reference))
        except Incomplete as gap:
            raise SystemExit(f"do not tell the bank that {reference} never came: {gap}") from gap
        print(f"{reference}: " + (", ".join(f"{it['amount']} to {it['to']}, {it['status']}" for it in found) or "never came"))

    def reconcile(self, midnight: datetime) -> None:
        then = sum(it["balance"] for it in self.ledger.balances(midnight, currency=CURRENCY) if it["customer"])
        now = next(it["customers"] for it in self.ledger.audit()["currencies"] if it["code"] == CURRENCY)
        print(f"customers held {then} at midnight, and hold {now} now")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", nargs="+", help="the HTTP addresses of some nodes")
    nodes = parser.parse_args().nodes
    if "PENNYRAIL_TOKEN" not in os.environ:
        parser.error("set PENNYRAIL_TOKEN to an admin's token")

    ca = os.environ.get("PENNYRAIL_CA") or None
    admin = Client(nodes, os.environ["PENNYRAIL_TOKEN"], ca=ca)
    token = admin.create_token(SupportDesk.RIGHTS)
    try:
        desk = SupportDesk(Client(nodes, token["token"], ca=ca))
        desk.register(RIDER, *EMAIL)
        desk.show_cards(EMAIL)
        desk.trace("bank deposit 7741")
        desk.trace("bank deposit 7742")
        desk.reconcile(datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0))
        # The rider's own app gets a token for one session, which reads only that card.
        expiry = (datetime.now(UTC) + timedelta(minutes=15)).isoformat()
        session = admin.create_token({"name": "rider", "scopes": ["read"], "payers": [RIDER], "expires_at": expiry})
        print("the rider's app sees", [card["id"] for card in Client(nodes, session["token"], ca=ca).accounts()])
    finally:
        admin.revoke_token(token["id"])


if __name__ == "__main__":
    main()
