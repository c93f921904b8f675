"""Chooses the node that each batch goes to first.

Invariant: a node is chosen only if it has lately answered a batch, so its connection is open. An empty batch tries
each other node, and no payment waits to learn that one is silent.
"""

import math
import random
import threading
import time
from collections.abc import Sequence

_MAX_NODES = 8

# A node stays in use for this many seconds after its last answer.
_IDLE_TIMEOUT = 5.0

# The seconds between one trial of a node and the next.
_TRIAL_INTERVAL = 0.1

# A node that has failed is not tried for this many seconds, since it may answer an empty batch and still reach no shard.
_REST = 10.0


class Spread:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        # When each node in use last answered. The one whose turn it is comes first.
        self._in_use: dict[str, float] = {}
        self._rests_until: dict[str, float] = {}
        self._next_trial = -math.inf

    def choose(self) -> str | None:
        with self._lock:
            for node in list(self._in_use):
                answered = self._in_use.pop(node)
                if time.monotonic() < answered + _IDLE_TIMEOUT:
                    self._in_use[node] = answered
                    return node
        return None

    def node_to_try(self, nodes: Sequence[str]) -> str | None:
        now = time.monotonic()
        with self._lock:
            if now < self._next_trial or len(self._in_use) >= _MAX_NODES:
                return None
            self._next_trial = now + _TRIAL_INTERVAL
            unused = [node for node in nodes if node not in self._in_use and self._rests_until.get(node, now) <= now]
            if not unused:
                return None
            node = random.choice(unused)
            self._rests_until[node] = now + _REST
            return node

    def note(self, node: str, has_answered: bool) -> None:
        with self._lock:
            if has_answered:
                self._in_use[node] = time.monotonic()
            else:
                self._in_use.pop(node, None)
                self._rests_until[node] = time.monotonic() + _REST
