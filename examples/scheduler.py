#!/usr/bin/env python3
"""Switches machines off when the ledger can do without them, and on when it wants them.

    export PENNYRAIL_TOKEN=...   # with the admin scope; for HTTPS, also PENNYRAIL_CA
    python3 scheduler.py --start 'virsh start {}' --stop 'virsh shutdown {}' --keep n1 --keep n2 \\
        http://10.0.0.1:7101 http://10.0.0.2:7101

Each command is given a node's name. It may return before it has taken effect, and must be harmless if it is repeated. Its
exit status is not used. Three rules make it right:

1. A machine is stopped only when its running node has just agreed to be released. A silent one may be booting, and would then
   take replicas before it went down.
2. It keeps as many machines as the ledger has lately wanted, so a dip in a rising load stops none.
3. It remembers nothing that it needs, so it may crash at any moment. Run only one.
"""

import argparse
import collections
import http.client
import json
import math
import os
import shlex
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

POLL_INTERVAL = 1.0  # seconds
REQUEST_TIMEOUT = 15.0
# How often a released node is looked at again: one that is wanted, and one that is not.
WANTED_INTERVAL = 5.0
SPARE_INTERVAL = 60.0
# A machine that is off takes a second to be found so.
MAX_PARALLEL_SWITCHES = 32


class Scheduler:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.tls = ssl.create_default_context(cafile=os.environ.get("PENNYRAIL_CA") or None)
        self.lately_wanted: collections.deque[tuple[float, int]] = collections.deque()
        # Both are times, by the names of released nodes.
        self.last_switched: dict[str, float] = {}
        self.wanted_since: dict[str, float] = {}

    def ask(self, method: str, path: str) -> Any:
        """The answer of the first node that gives one. None if the ledger refuses, or no node answers."""
        headers = {"Authorization": "Bearer " + os.environ.get("PENNYRAIL_TOKEN", "")}
        for url in self.options.urls:
            try:
                request = urllib.request.Request(url + path, method=method, headers=headers)
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT, context=self.tls) as answer:
                    return json.load(answer)
            except (OSError, http.client.HTTPException, ValueError) as error:
                print(f"{method} {url}{path}: {error}", file=sys.stderr)
                if isinstance(error, urllib.error.HTTPError) and error.code == 409:
                    break
        return None

    def run(self, command: str, name: str) -> None:
        subprocess.run([word.replace("{}", name) for word in shlex.split(command)], check=False)

    def agrees_to_stop(self, name: str) -> bool:
        """Whether the node is running, and will take no replica for as long as it does."""
        node = f"/v1/nodes/{urllib.parse.quote(name, safe='')}"
        # Every attempt names this version, so one that is held up cannot undo a later order.
        read = self.ask("GET", f"{node}/version")
        released = read and self.ask("POST", f"{node}/release?version={read['version']}")
        return bool(released) and released["busy"] is not None

    def switch(self, name: str) -> None:
        """A released node serves only after a restart, so one that still runs is stopped even if it is wanted."""
        if self.agrees_to_stop(name):
            self.run(self.options.stop, name)
        elif name in self.wanted_since:
            self.run(self.options.start, name)

    def to_start(self, fleet: dict[str, Any], now: float) -> list[str]:
        """The machines that the ledger names, and others in place of any that have not come up in time."""
        overdue = {name for name, since in self.wanted_since.items() if now >= since + self.options.start_timeout}
        names = list(fleet["start"])
        for name in fleet["released"]:
            is_short = len(set(names) - overdue) < min(len(fleet["start"]), fleet["wanted_soon"] - fleet["on"])
            if is_short and name not in names:
                names.append(name)
        return names

    def is_due(self, name: str, now: float) -> bool:
        interval = WANTED_INTERVAL if name in self.wanted_since else SPARE_INTERVAL
        return now >= self.last_switched.get(name, -math.inf) + interval

    def step(self, fleet: dict[str, Any], now: float) -> None:
        self.lately_wanted.append((now, fleet["wanted_soon"]))
        while self.lately_wanted[0][0] < now - self.options.linger:
            self.lately_wanted.popleft()
        self.wanted_since = {name: self.wanted_since.get(name, now) for name in self.to_start(fleet, now)}

        due = [name for name in fleet["released"] if self.is_due(name, now)]
        self.last_switched |= dict.fromkeys(due, now)
        with ThreadPoolExecutor(MAX_PARALLEL_SWITCHES) as threads:
            list(threads.map(self.switch, due))

        spare = max(0, fleet["on"] - max(wanted for _, wanted in self.lately_wanted))
        for name in [name for name in fleet["release"] if name not in self.options.keep][:spare]:
            self.last_switched[name] = now
            self.switch(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("urls", nargs="+", help="the HTTP ports of nodes that are kept, or a load balancer")
    parser.add_argument("--start", required=True, help="starts the machine of the node {}, without waiting for it")
    parser.add_argument("--stop", required=True, help="stops the machine of the node {}")
    parser.add_argument("--keep", action="append", default=[], help="a node that is never stopped")
    parser.add_argument("--linger", type=float, default=120, help="seconds for which a spare machine stays on")
    parser.add_argument("--start-timeout", type=float, default=300, help="seconds after which another machine is tried too")
    scheduler = Scheduler(parser.parse_args())
    while True:
        if fleet := scheduler.ask("GET", "/v1/fleet"):
            scheduler.step(fleet, time.monotonic())
        time.sleep(POLL_INTERVAL)


if __name__ == "__main__":
    main()
