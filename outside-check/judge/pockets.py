"""An account's pockets, by docs/concepts/pockets.md. A sum that is divided among pockets is a dict, whose order matters."""

from dataclasses import dataclass, field

Shares = dict[str, int]


def units(shares: Shares, first: int, end: float) -> Shares:
    """These units of the sum, counted from 0."""
    parts, start = {}, 0
    for name, share in shares.items():
        if (part := min(start + share, end) - max(start, first)) > 0:
            parts[name] = int(part)
        start += share
    return parts


def added(one: Shares, other: Shares, sign: int = 1) -> Shares:
    return {name: one.get(name, 0) + sign * other.get(name, 0) for name in one | other}


def returned(sale: dict, first: int, end: int) -> Shares:
    """These units of what a payment drew, by its answer. A capture's excess comes last."""
    excess = sale.get("excess", {})
    within = added(sale.get("drawn", {}), excess, -1)
    return added(units(within, first, end), units(excess, first - sum(within.values()), end - sum(within.values())))


@dataclass(frozen=True)
class Pockets:
    balances: Shares = field(default_factory=lambda: {"main": 0})
    holds: dict[str, Shares] = field(default_factory=dict)

    @property
    def available(self) -> Shares:
        return {name: balance - sum(held.get(name, 0) for held in self.holds.values()) for name, balance in self.balances.items()}

    def without(self, hold: str | None) -> "Pockets":
        return Pockets(self.balances, {key: shares for key, shares in self.holds.items() if key != hold})

    def within_reach(self, terms: dict) -> Shares:
        """What the request may take beside the hold that it captures, in order."""
        names = self.balances if "closes" in terms else terms.get("draw", ["main"])
        return {name: self.available.get(name, 0) for name in names}

    def beyond_hold(self, total: int, terms: dict) -> Shares:
        return units(self.within_reach(terms), 0, total - sum(self.holds.get(terms.get("hold"), {}).values()))

    def draw(self, total: int, terms: dict) -> Shares:
        return added(units(self.holds.get(terms.get("hold"), {}), 0, total), self.beyond_hold(total, terms))

    def must_say_drawn(self, terms: dict) -> bool:
        """Whether a pocket other than `main` could have given."""
        return "draw" in terms or bool((self.balances if "closes" in terms else self.holds.get(terms.get("hold"), {})).keys() - {"main"})

    def after(self, event: dict) -> "Pockets":
        match event["type"]:
            case "pocket_made":
                return Pockets(self.balances | {event["pocket"]: 0}, self.holds)
            case "held":
                return Pockets(self.balances, self.holds | {event["hold"]: event.get("drawn", {"main": event["amount"]})})
            case "hold_closed" if event["reason"] != "captured":
                return self.without(event["hold"])
            case "entry" if event["amount"] > 0:
                return Pockets(added(self.balances, event.get("credited", {"main": event["amount"]})), self.holds)
            case "entry":
                held, holds = self.holds.get(event.get("hold"), {}), self.without(event.get("hold")).holds
                if rest := units(held, max(0, sum(held.values()) - event.get("still_held", 0)), float("inf")):
                    holds[event["hold"]] = dict.fromkeys(held, 0) | rest
                return Pockets(added(self.balances, event.get("drawn", {"main": -event["amount"]}), -1), holds)
        return self

    def are_shown_by(self, account: dict) -> bool:
        shown = account.get("pockets"), account.get("available_in")
        return shown == ((self.balances, self.available) if len(self.balances) > 1 else (None, None))
