"""Chooses the node that each batch goes to first. It is of the client's own zone if it can be.

Invariant: a node is chosen only if it has lately answered a batch or a greeting, so its connection is open.
"""

import math
import random
import threading
import time

from ._nodes import REST, Nodes

_MAX_NODES = 8

# A node stays in use for this many seconds after its last answer.
_IDLE_TIMEOUT = 5.0

# The seconds between one trial of a node and the next.
_TRIAL_INTERVAL = 0.1


class Spread:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._lock = threading.Lock()
        # When each node in use last answered. The one whose turn it is comes first.
        self._in_use: dict[str, float] = {}
        # A node that has failed is not tried for a while, since it may answer a greeting and still reach no shard.
        self._rests_until: dict[str, float] = {}
        self._next_trial = -math.inf

    def choose(self) -> str | None:
        nearby = self._nodes.nearby()
        if new := self._node_to_try(nearby):
            self._nodes.greet(new, lambda: self.note(new, True))
        with self._lock:
            for node in list(self._in_use):
                answered = self._in_use.pop(node)
                if time.monotonic() < answered + _IDLE_TIMEOUT and node in nearby:
                    self._in_use[node] = answered
                    return node
        return None

    def note(self, node: str, has_answered: bool) -> None:
        with self._lock:
            if has_answered:
                self._in_use[node] = time.monotonic()
            else:
                self._in_use.pop(node, None)
                self._rests_until[node] = time.monotonic() + REST

    def _node_to_try(self, nodes: list[str]) -> str | None:
        now = time.monotonic()
        with self._lock:
            if now < self._next_trial or len(self._in_use) >= _MAX_NODES:
                return None
            self._next_trial = now + _TRIAL_INTERVAL
            unused = [node for node in nodes if node not in self._in_use and self._rests_until.get(node, now) <= now]
            return random.choice(unused) if unused else None
