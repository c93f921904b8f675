"""When each hold was surely open, and when it may have been, from the answers and the clock."""

from dataclasses import dataclass, field
from datetime import datetime

from judge.stalls import POWER, wake

EXPIRY = 2.0  # seconds. The documents say "soon", and "usually within a few tens of milliseconds"
ROUNDING = 0.05  # seconds by which the cluster's time may differ from the recorder's


@dataclass(slots=True, eq=False)
class Hold:
    opening: object  # the Transfer that opened it
    lasts_until: float  # nothing can have closed it before this
    closed_by: float  # it was closed at this time, or earlier
    captures: list = field(default_factory=list)  # those that were paid

    amount = property(lambda self: self.opening.amount)
    opened = property(lambda self: self.opening.commit["end"])

    def is_open(self, start, end):
        """Whether it was open all that while."""
        return self.opened < start and end < self.lasts_until

    def may_be_open(self, start, end):
        return self.opening.sent < end and start < self.closed_by


def seconds(rfc3339):
    return datetime.fromisoformat(rfc3339).timestamp()


def gather_holds(history):
    faults = sorted(history.lines["fault"], key=lambda fault: fault["at"])
    for opening in history.transfers:
        if opening.opens_hold and opening.commit:
            history.accounts[opening.payer].holds[opening.key] = Hold(opening, *expiry(opening, faults))
    for line in history.lines["release"]:
        # A release that got a 404 closes nothing, ever. One without an answer may close the hold at any later time.
        if line["status"] != 404 and (hold := find(history, line["account"], line["key"])):
            hold.lasts_until = min(hold.lasts_until, line["start"])
            if line["status"] == 204:
                hold.closed_by = min(hold.closed_by, line["end"])
    for capture in history.transfers:
        if not (hold := find(history, capture.payer, capture.terms.get("hold"))):
            continue
        if capture.commit:
            hold.captures.append(capture)
            hold.lasts_until = min(hold.lasts_until, capture.sent)
        if capture.commit or capture.code == "hold_not_open" and hold.opened < capture.sent:
            hold.closed_by = min(hold.closed_by, capture.answers[0]["end"])


def find(history, account, key):
    return history.accounts[account].holds.get(key) if account in history.accounts else None


def skews_most_clocks(fault):
    """A minority of wrong clocks excuses nothing, whether it is one node's or one machine's."""
    return len(fault.get("skewed", ())) > 1 and not fault.get("minority")


def expiry(opening, faults):
    """The earliest and the latest that it may expire. It lasts as long as was asked, even if its answer says less."""
    due = seconds(opening.commit["reply"]["expires_at"])
    earliest = max(due, opening.sent + opening.terms["expires_in_s"] - ROUNDING)
    latest = max(due, opening.commit["end"]) + EXPIRY
    for fault in faults:
        if skews_most_clocks(fault) and opening.sent < fault["until"] + POWER:
            earliest = min(earliest, due, fault["at"])
        if fault["at"] < latest:
            latest = max(latest, wake(fault) + EXPIRY)
    return earliest, latest
