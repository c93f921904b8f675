"""The nodes that a client was given, and which of them a call asks first: its account's leader, or else one of its own zone.

Invariant: only the given URLs are used, and one is chosen only if it has an open connection. Each says in its answers
which node it is, so a load balancer or a node that is out of reach costs only a relayed call. An empty batch, the
*greeting*, tries a node, so no call waits to learn that one is silent or for its handshake.
"""

import math
import random
import ssl
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress

from ._connections import ERRORS, Connections, Lane, Request, Response
from ._leaders import Leaders
from ._runtime import Runtime
from ._silence import MIN_PATIENCE, Watch

BATCH = "/v1/batch"

# The seconds in which a node must answer a greeting, and for which one that has failed is not tried again.
_GREETING_TIMEOUT = 2.0
REST = 10.0

# So many nodes are asked whether they serve when one is quiet, and no more while so many greetings are unanswered.
_WITNESSES = 2
_MAX_GREETINGS = 4

# The most seconds for which a slow greeting puts doubts off.
_MAX_CALM = 1.0

# A better node is looked for if two calls have missed it within so many seconds. A caller that is less busy would find
# the connection closed again.
_MAX_GAP = 5.0


class Nodes:
    def __init__(self, runtime: Runtime, urls: Sequence[str], zone: str | None, headers: Mapping[str, str], tls: ssl.SSLContext) -> None:
        # The node that last answered, and then the others in the order in which they are asked. It keeps its place when a call
        # times out, since the request may be what is slow. Threads share the list, so it is replaced, and never changed in place.
        self.order = list(dict.fromkeys(urls))
        self.connections = Connections(runtime, self.order, tls)
        self._runtime = runtime
        # As a header has it.
        self._zone = zone.strip().encode().decode("latin-1") if zone else None
        self._greeting = Request("greetings", "POST", BATCH, headers, b'{"requests":[]}')
        self._watches = {node: Watch(runtime, self, node, self.connections.contacts[node]) for node in self.order}
        self._leaders = Leaders()
        # What the nodes have said of themselves.
        self._by_id, self._zones = dict[str, str](), dict[str, str]()
        self._greeted = set[str]()
        self._rests_until = dict[str, float]()
        self._last_miss = -math.inf
        # The least time that an answer of each has taken.
        self._quickest = dict.fromkeys(self.order, math.inf)
        self.calm_until = -math.inf

    def patience(self, node: str) -> float:
        """A node that has never answered is taken to be as near as the nearest."""
        quickest = self._quickest[node] if self._quickest[node] < math.inf else min(self._quickest.values())
        return MIN_PATIENCE if quickest == math.inf else max(MIN_PATIENCE, 2 * quickest)

    async def request(self, node: str, request: Request, timeout: float, *, is_prompt: bool = True) -> Response:
        """Returns the whole answer, or raises one of `ERRORS`. A request that `is_prompt` is not one that a sound node holds back."""
        began, watch, token = time.monotonic(), self._watches[node], object()
        try:
            if is_prompt and len(self._watches) > 1:
                watch.begin(token)
            response = await self.connections.request(node, request, timeout)
        finally:
            watch.end(token)
        if is_prompt or request is self._greeting:
            self._quickest[node] = min(self._quickest[node], time.monotonic() - began)
        id, _, zone = response.headers.get("pennyrail-node", "").partition(";")
        if id and self._by_id.get(id) != node:
            self._by_id = {other: url for other, url in self._by_id.items() if url != node} | {id: node}
            self._zones[node] = zone
        if leader := response.headers.get("pennyrail-leader"):
            id, _, prefix = leader.partition(";")
            self._leaders.learn(prefix, id)
            self._look_for([self._by_id[id]] if id in self._by_id else self._strangers())
        return response

    def leader(self, account: object, lane: Lane) -> str | None:
        node = self._by_id.get(self._leaders.of(account) or "")
        return node if node and not self.is_resting(node) and self.connections.is_ready(node, lane) else None

    def forget_leader(self, account: object) -> None:
        self._leaders.forget(account)

    def nearby(self) -> list[str]:
        """Those that may be of this client's zone, or all if none of them is left."""
        near = [node for node in self.order if self._is_near(node) and not self.is_resting(node)]
        return near or self.order

    def is_resting(self, node: str) -> bool:
        """It has failed lately, and not served since."""
        until = self._rests_until.get(node, -math.inf)
        return time.monotonic() < until and self.connections.contacts[node].served < until - REST

    def promote(self, node: str) -> None:
        self._rests_until.pop(node, None)
        if node != self.order[0]:
            self.order = [node, *self._others(node)]
        if not self._is_near(node):
            self._look_for(filter(self._is_near, self.order))

    def demote(self, node: str) -> None:
        self._rests_until[node] = time.monotonic() + REST
        if node != self.order[0]:
            self.order = [*self._others(node), node]

    def greet(self, node: str, then: Callable[[], None] | None = None) -> None:
        """Calls `then` if the node serves."""
        if node not in self._greeted:
            self._greeted.add(node)
            self._runtime.spawn(self._greet(node, then), lambda: self._greeted.discard(node), is_optional=True)

    def greet_witnesses(self, node: str) -> None:
        def cost(other: str) -> tuple[bool, bool, float]:
            shares_zone = bool(self._zones.get(node)) and self._zones.get(other) == self._zones[node]
            return self.is_resting(other), shares_zone, random.random()

        others = sorted((other for other in self._others(node) if other not in self._greeted), key=cost)
        # It dials only if the best of them have no idle connection.
        warm = [other for other in others if cost(other)[:2] == cost(others[0])[:2] and self.connections.is_ready(other, "greetings")]
        for other in (warm or others)[: max(0, min(_WITNESSES, _MAX_GREETINGS - len(self._greeted)))]:
            self.greet(other)

    def witness(self, node: str, since: float) -> str | None:
        return next((other for other in self._others(node) if self.connections.contacts[other].served > since), None)

    def give_up(self, node: str, witness: str) -> None:
        self.order = [witness, *self._others(witness)]
        self.demote(node)
        self.connections.abandon(node, "it was silent while another node answered")

    async def _greet(self, node: str, then: Callable[[], None] | None) -> None:
        with suppress(*ERRORS):
            began, patience = time.monotonic(), self.patience(node)
            response = await self.request(node, self._greeting, _GREETING_TIMEOUT, is_prompt=False)
            # A slow success shows a stall that is not one node's. The backlog may last as long again.
            if response.status == 200 and (took := time.monotonic() - began) > patience:
                self.calm_until = max(self.calm_until, time.monotonic() + min(took, _MAX_CALM))
            if response.status == 200 and "pennyrail-node" in response.headers:
                if self._is_near(node) and not self._is_near(self.order[0]):
                    self.promote(node)
                return then() if then else None
        self._rests_until[node] = time.monotonic() + REST

    def _look_for(self, candidates: Iterable[str]) -> None:
        """A call has missed a better node, which is one of these."""
        now, before = time.monotonic(), self._last_miss
        self._last_miss = now
        if now < before + _MAX_GAP and not self._greeted:
            if nodes := [node for node in candidates if not self.is_resting(node) and not self.connections.is_in_use(node)]:
                self.greet(random.choice(nodes))

    def _strangers(self) -> Iterable[str]:
        return (node for node in self.order if node not in self._zones)

    def _is_near(self, node: str) -> bool:
        return self._zone is None or self._zones.get(node, self._zone) == self._zone

    def _others(self, node: str) -> list[str]:
        return [other for other in self.order if other != node]
