"""Running totals and records over time."""

from bisect import bisect_left
from itertools import accumulate


class Tally:
    """How many (time, amount) events came strictly before a time, and their sum."""

    def __init__(self, events):
        events = sorted(events)
        self.times = [time for time, _ in events]
        self.sums = [0, *accumulate(amount for _, amount in events)]

    def before(self, time):
        count = bisect_left(self.times, time)
        return count, self.sums[count]


class Highest:
    """The highest value among the (time, value) events that came strictly before a time."""

    def __init__(self, events, otherwise):
        events = sorted(events)
        self.times = [time for time, _ in events]
        self.highest = list(accumulate((value for _, value in events), max, initial=otherwise))

    def before(self, time):
        return self.highest[bisect_left(self.times, time)]
