"""Which node leads each account, as far as answers have said. A wrong entry costs only a relayed call, whose answer mends it.

A leader that fails a call is forgotten, since its successor's own answers name no leader.
"""

import re

_MASK = 2**64 - 1

# The ids whose keys are plain to see. A reserve's and a cashier's are not, so their calls are relayed.
ACCOUNT = re.compile("[0-9]{1,39}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")


def _mix(word: int) -> int:
    """One step of SplitMix64."""
    word = (word + 0x9E3779B97F4A7C15) & _MASK
    word = ((word ^ word >> 30) * 0xBF58476D1CE4E5B9) & _MASK
    word = ((word ^ word >> 27) * 0x94D049BB133111EB) & _MASK
    return word ^ word >> 31


def key_of(account: str) -> int:
    number = int(account) if account.isdecimal() else int(account.replace("-", ""), 16)
    return _mix(_mix(number >> 64) ^ (number & _MASK))


class Leaders:
    def __init__(self) -> None:
        # A node's id by a prefix of bits, and the lengths of those prefixes, longest first. Threads share both, so they
        # are replaced, and never changed in place.
        self._ids = dict[str, str]()
        self._depths = list[int]()

    def learn(self, prefix: str, id: str) -> None:
        if self._ids.get(prefix) != id or self._depths[0] > len(prefix):
            ids = {other: its for other, its in self._ids.items() if not other.startswith(prefix)} | {prefix: id}
            self._depths, self._ids = sorted({len(prefix) for prefix in ids}, reverse=True), ids

    def forget(self, account: object) -> None:
        if (prefix := self._prefix_of(account)) is not None:
            self._ids = {other: id for other, id in self._ids.items() if other != prefix}

    def of(self, account: object) -> str | None:
        prefix = self._prefix_of(account)
        return None if prefix is None else self._ids.get(prefix)

    def _prefix_of(self, account: object) -> str | None:
        if self._ids and isinstance(account, str) and ACCOUNT.fullmatch(account):
            bits = f"{key_of(account):064b}"
            for depth in self._depths:
                if bits[:depth] in self._ids:
                    return bits[:depth]
        return None
