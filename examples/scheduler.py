#!/usr/bin/env python3
"""Switches machines off when the ledger can do without them, and on when it wants them.

    export PENNYRAIL_TOKEN=...   # with the admin scope
    python3 scheduler.py --start 'virsh start {}' --stop 'virsh shutdown {}' --keep n1 --keep n2 \\
        http://10.0.0.1:7101 http://10.0.0.2:7101

Each command is given a node's name, and must be harmless if the machine is in that state already. Three rules make it right:

1. A machine is stopped only after its node has agreed to be released. The advice alone may be out of date.
2. It keeps as many machines as the ledger has lately wanted, so a dip in a rising load stops none.
3. It remembers nothing that it needs, so it may crash at any moment. Run only one.
"""

import argparse
import collections
import http.client
import json
import os
import shlex
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

POLL_INTERVAL = 1.0  # seconds
REQUEST_TIMEOUT = 15.0


class Scheduler:
    def __init__(self, options):
        self.options = options
        self.lately_wanted = collections.deque()
        self.stopped = set()
        self.starting = {}  # by name, when to give up waiting for it

    def ask(self, method, path):
        """The answer of the first node that gives one. None if the ledger refuses, or no node answers."""
        headers = {"Authorization": "Bearer " + os.environ.get("PENNYRAIL_TOKEN", "")}
        for url in self.options.urls:
            try:
                request = urllib.request.Request(url + path, method=method, headers=headers)
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT) as answer:
                    return json.load(answer)
            except (OSError, http.client.HTTPException, ValueError) as error:
                print(f"{method} {url}{path}: {error}", file=sys.stderr)
                if isinstance(error, urllib.error.HTTPError) and error.code == 409:
                    break
        return None

    def run(self, command, name):
        return subprocess.run([word.replace("{}", name) for word in shlex.split(command)], check=False).returncode == 0

    def stop(self, name):
        """Asking again is harmless, and is how a node that has restarted since its release is kept from being stopped."""
        node = f"/v1/nodes/{urllib.parse.quote(name, safe='')}"
        # Every attempt names this version, so one that is held up cannot undo a later order.
        if not (read := self.ask("GET", f"{node}/version")):
            return
        if self.ask("POST", f"{node}/release?version={read['version']}") and self.run(self.options.stop, name):
            self.stopped.add(name)

    def step(self, fleet, now):
        self.lately_wanted.append((now, fleet["wanted_soon"]))
        while self.lately_wanted[0][0] < now - self.options.linger:
            self.lately_wanted.popleft()
        self.starting = {name: until for name, until in self.starting.items() if now < until}

        # A released node serves only after a restart. So one that may still be running is stopped first.
        for name in set(fleet["released"]) - self.stopped - set(self.starting):
            self.stop(name)
        for name in self.stopped.intersection(fleet["start"]):
            if self.run(self.options.start, name):
                self.stopped.remove(name)
                self.starting[name] = now + self.options.start_timeout

        spare = max(0, fleet["on"] - max(wanted for _, wanted in self.lately_wanted))
        for name in [name for name in fleet["release"] if name not in self.options.keep][:spare]:
            self.stop(name)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("urls", nargs="+", help="the HTTP ports of nodes that are kept, or a load balancer")
    parser.add_argument("--start", required=True, help="starts the machine of the node {}, without waiting for it")
    parser.add_argument("--stop", required=True, help="stops the machine of the node {}")
    parser.add_argument("--keep", action="append", default=[], help="a node that is never stopped")
    parser.add_argument("--linger", type=float, default=120, help="seconds for which a spare machine stays on")
    parser.add_argument("--start-timeout", type=float, default=300, help="seconds after which a start is tried again")
    scheduler = Scheduler(parser.parse_args())
    while True:
        if fleet := scheduler.ask("GET", "/v1/fleet"):
            scheduler.step(fleet, time.monotonic())
        time.sleep(POLL_INTERVAL)


if __name__ == "__main__":
    main()
