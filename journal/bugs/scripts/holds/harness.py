"""Runs a cluster of real nodes on loopback, in a temporary folder, for the scripts beside this file."""

import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid

CONTROL = "--control" in sys.argv


def mix(w):
    w = (w + 0x9E3779B97F4A7C15) % 2**64
    w = (w ^ w >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    w = (w ^ w >> 27) * 0x94D049BB133111EB % 2**64
    return w ^ w >> 31


def accounts_under(prefix, count, first=1):
    ids = (
        a
        for a in itertools.count(first)
        if f"{mix(mix(0) ^ a):064b}".startswith(prefix)
    )
    return [str(a) for a in itertools.islice(ids, count)]


def new_key(age=0):
    return str(
        uuid.UUID(
            int=int((time.time() - age) * 1000) << 80
            | 0x7000_8000 << 48
            | random.getrandbits(48)
        )
    )


def spawn(f, *args):
    thread = threading.Thread(target=f, args=args, daemon=True)
    thread.start()
    return thread


def wait_for(what, test, seconds=30):
    deadline = time.time() + seconds
    while not (result := test()):
        assert time.time() < deadline, f"timed out waiting for {what}"
        time.sleep(0.05)
    return result


def free_ports(count):
    while True:
        first = random.randrange(10000, 30000)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass


class Cluster:
    """The nodes are named 0, 1 and so on. Autoscaling is off."""

    def __init__(self, nodes, flags=(), zones=0, init=(), secure=False):
        self.binary, self.nodes, self.flags, self.zones, self.init = (
            os.path.abspath(sys.argv[1]),
            range(nodes),
            list(flags),
            zones,
            list(init),
        )
        self.folder, self.base, self.procs = (
            tempfile.mkdtemp(prefix="pennyrail-"),
            free_ports(2 * nodes + 8),
            {},
        )
        self.secure, self.admin, self.tls = secure, None, None

    def __enter__(self):
        try:
            if self.secure:
                subprocess.run(
                    [
                        self.binary,
                        "credentials",
                        f"{self.folder}/keys",
                        "--hosts",
                        "127.0.0.1",
                    ],
                    check=True,
                    capture_output=True,
                )
                self.admin, self.tls = (
                    open(f"{self.folder}/keys/admin.token").read().strip(),
                    ssl.create_default_context(cafile=f"{self.folder}/keys/ca.pem"),
                )
                self.flags += ["--credentials", f"{self.folder}/keys/node"]
            subprocess.run(
                [self.binary, "init", "--no-autoscale", *self.place(0), *self.init],
                check=True,
                capture_output=True,
            )
            self.start(*self.nodes)
            self.ready()
            wait_for(
                "every node to join",
                lambda: len(self.insist("GET", "nodes")["nodes"]) == len(self.nodes),
            )
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        self.kill(*self.procs)
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(
                self.folder,
                keep,
                ignore=lambda _, names: [n for n in names if not n.endswith(".log")],
                dirs_exist_ok=True,
            )
        shutil.rmtree(self.folder, ignore_errors=True)

    def address(self, n):
        return f"127.0.0.1:{self.base + 2 * n}"

    def place(self, n):
        os.makedirs(f"{self.folder}/witness{n}", exist_ok=True)
        return [
            "--data",
            f"{self.folder}/data{n}",
            "--name",
            str(n),
            "--machine",
            f"m{n}",
            "--listen",
            self.address(n),
            "--archive",
            f"{self.folder}/archive",
            "--witness-dir",
            f"{self.folder}/witness{n}",
            *(["--zone", f"z{n % self.zones}"] if self.zones else []),
        ]

    def start(self, *nodes):
        for n in nodes:
            with open(f"{self.folder}/n{n}.log", "a") as log:
                self.procs[n] = subprocess.Popen(
                    [
                        self.binary,
                        "node",
                        *self.place(n),
                        "--http",
                        f"127.0.0.1:{self.base + 2 * n + 1}",
                        "--memory",
                        "2GiB",
                        "--join",
                        ",".join(self.address(m) for m in self.nodes if m != n),
                        *self.flags,
                    ],
                    stdout=log,
                    stderr=log,
                )

    def signal(self, number, *nodes):
        for n in nodes:
            self.procs[n].send_signal(number)

    def kill(self, *nodes):
        self.signal(signal.SIGKILL, *nodes)
        for n in nodes:
            self.procs[n].wait()

    def call(self, method, path, body=None, key=None, node=0, timeout=25, token=None):
        """Gives the status, which is 0 if there was no answer, and the body."""
        port, headers = (
            self.base + 2 * node + 1,
            {"Idempotency-Key": key} if key else {},
        )
        if self.secure:
            connection = http.client.HTTPSConnection(
                "127.0.0.1", port, timeout=timeout, context=self.tls
            )
            headers["Authorization"] = f"Bearer {token or self.admin}"
        else:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
        try:
            connection.request(
                method,
                path if path[0] == "/" else "/v1/" + path,
                None if body is None else json.dumps(body),
                headers,
            )
            answer = connection.getresponse()
            self.last_headers = answer.headers
            return answer.status, json.loads(answer.read() or "{}")
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def insist(self, *args, **options):
        deadline = time.time() + 30
        while not 200 <= (answer := self.call(*args, **options))[0] < 300:
            assert time.time() < deadline, f"{args[:2]} gave {answer}"
            time.sleep(0.1)
        return answer[1]

    def ready(self, node=0):
        self.insist("GET", "/readyz", node=node)

    def shards(self, node=0):
        """The replicas of each prefix, with the leader first."""
        return {
            s["prefix"]: sorted(
                map(int, s["replicas"]), key=lambda n: str(n) != s["leader"]
            )
            for s in self.insist("GET", "shards", node=node)["shards"]
        }

    def split(self, prefix):
        self.insist("POST", "shards/split", {"prefix": prefix})
        wait_for(
            "the split", lambda: {prefix + "0", prefix + "1"} <= self.shards().keys()
        )
        self.ready()

    def fund(self, ids, amount):
        self.insist("PUT", "currencies/PNY", {"supply": 10**15})
        wait_for(
            "the accounts",
            lambda: (
                not self.insist(
                    "POST", "accounts/batch", {"currency": "PNY", "ids": ids}
                )["failures"]
            ),
        )
        batch = {
            "transfers": [
                {"id": new_key(), "from": "reserve:PNY", "to": a, "amount": amount}
                for a in ids
            ]
        }
        wait_for(
            "the funds",
            lambda: all(
                o.get("transfer", {}).get("status") == "settled"
                for o in self.insist("POST", "transfers/batch", batch)["outcomes"]
            ),
        )

    def pay_many(self, payers, payees, count, node=0):
        batch = [
            {
                "id": new_key(),
                "from": random.choice(payers),
                "to": random.choice(payees),
                "amount": 1,
            }
            for _ in range(count)
        ]
        return self.call("POST", "transfers/batch", {"transfers": batch}, node=node)


def run(test):
    """The test gives whether the bug showed, and a sentence."""
    try:
        shown, sentence = test()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(("BUG: " if shown else "OK: ") + sentence)
    sys.exit(int(bool(shown)))
