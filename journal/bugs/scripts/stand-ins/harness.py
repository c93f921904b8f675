"""A cluster of real processes on loopback, for the scripts beside it. Each takes the program from PENNYRAIL.
It exits with 1 if its bug shows, with 0 if not, and with 2 if the set-up failed. KEEP=1 keeps the folders."""

import atexit
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import uuid

BIN = os.path.abspath(os.environ["PENNYRAIL"])
CONTROL = "--control" in sys.argv
BEGAN = time.time()
M, MAX = 2**64 - 1, 2**53 - 1
taken = set()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def crashed(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    print("SET-UP FAILED: the script crashed", flush=True)
    os._exit(2)


sys.excepthook = crashed


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}s", *words, flush=True)


def verdict(shows, what):
    say("BUG:" if shows else "not seen:", what)
    sys.exit(1 if shows else 0)


def need(holds, what):
    if not holds:
        say("SET-UP FAILED:", what)
        sys.exit(2)
    return holds


def until(test, seconds, what=None):
    """The first true result of `test`. With `what`, running out of time is a failure of the set-up."""
    end = time.time() + seconds
    while time.time() < end:
        if got := test():
            return got
        time.sleep(0.1)
    need(not what, what)


def key(ms=None):
    ms = int(time.time() * 1000) if ms is None else ms
    return str(
        uuid.UUID(
            int=ms << 80
            | 7 << 76
            | random.getrandbits(12) << 64
            | 2 << 62
            | random.getrandbits(62)
        )
    )


def mix(w):
    w = w + 0x9E3779B97F4A7C15 & M
    w = (w ^ w >> 30) * 0xBF58476D1CE4E5B9 & M
    w = (w ^ w >> 27) * 0x94D049BB133111EB & M
    return w ^ w >> 31


def accounts_under(prefix, first=1000):
    return (
        it
        for it in range(first, 10**9)
        if format(mix(mix(0) ^ it), "064b").startswith(prefix)
    )


def free_port():
    while True:
        port = 10000 + os.getpid() % 700 * 30 + random.randrange(30)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in taken:
            taken.add(port)
            return port


def call(port, method, path, body=None, headers={}, timeout=15):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        text = (
            body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
        )
        connection.request(
            method, path, text, {"Content-Type": "application/json", **headers}
        )
        answer = connection.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] == b"{" else {
            "text": text.decode(errors="replace")
        }
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": type(error).__name__}
    finally:
        connection.close()


class Cluster:
    bins = {}

    def env(self, node):
        return None

    def __init__(self, count, flags=()):
        self.count, self.flags, self.procs = count, list(flags), {}
        self.ports = [(free_port(), free_port()) for _ in range(count)]
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="pennyrail-"))
        self.archive, self.owner = self.dir + "/archive", os.getpid()
        atexit.register(self.close)
        for node in range(count):
            os.mkdir(self.witness(node))

    def addr(self, node):
        return f"127.0.0.1:{self.ports[node][0]}"

    def http(self, node):
        return self.ports[node][1]

    def data(self, node):
        return f"{self.dir}/n{node}"

    def witness(self, node):
        return f"{self.dir}/witness{node}"

    def log(self, node):
        return open(f"{self.dir}/n{node}.log", errors="replace").read()

    def api(self, node, *args, **more):
        return call(self.http(node), *args, **more)

    def where(self, node):
        return [
            "--data",
            self.data(node),
            "--name",
            f"n{node}",
            "--machine",
            f"m{node}",
            "--listen",
            self.addr(node),
            "--archive",
            self.archive,
            "--witness-dir",
            self.witness(node),
        ]

    def start(self, *nodes):
        for node in nodes or range(self.count):
            command = [
                self.bins.get(node, BIN),
                "node",
                *self.where(node),
                "--http",
                f"127.0.0.1:{self.http(node)}",
                "--join",
                ",".join(
                    [f"127.0.0.1:{p}" for p in getattr(self, "front", [])]
                    or map(self.addr, range(self.count))
                ),
                *self.flags,
            ]
            with open(f"{self.dir}/n{node}.log", "a") as log:
                self.procs[node] = subprocess.Popen(
                    command,
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                    env=self.env(node),
                )

    def kill(self, *nodes):
        processes = [self.procs.pop(node) for node in nodes or list(self.procs)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def ended(self):
        """The nodes that have ended by themselves."""
        return [
            node
            for node, process in list(self.procs.items())
            if process.poll() is not None
        ]

    def up(self, *init, supply=10**15):
        subprocess.run(
            [self.bins.get(0, BIN), "init", "--no-autoscale", *init, *self.where(0)],
            check=True,
            capture_output=True,
        )
        self.start()

        def made():
            return self.api(0, "PUT", "/v1/currencies/PNY", {"supply": supply})[1].get(
                "reserve"
            )

        self.reserve = until(made, 60, "the cluster did not start")
        until(
            lambda: all(self.api(it, "GET", "/healthz")[0] == 200 for it in self.procs),
            60,
            "a node did not join",
        )
        return self

    def cli(self, *args):
        env = {**os.environ, "PENNYRAIL_NODE": ",".join(map(self.addr, self.procs))}
        done = subprocess.run([BIN, *args], env=env, capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def pay(self, node, payer, payee, amount, id=None, **terms):
        body = {"from": str(payer), "to": str(payee), "amount": amount, **terms}
        return self.api(
            node, "POST", "/v1/transfers", body, {"Idempotency-Key": id or key()}
        )

    def hold(self, node, account, amount, seconds, id=None):
        body = {"account": str(account), "amount": amount, "expires_in_s": seconds}
        return self.api(
            node, "POST", "/v1/holds", body, {"Idempotency-Key": id or key()}
        )

    def open(self, account, balance=0):
        until(
            lambda: (
                self.api(0, "PUT", f"/v1/accounts/{account}", {"currency": "PNY"})[0]
                in (200, 201)
            ),
            30,
            "no account",
        )
        id = key()
        until(
            lambda: (
                not balance
                or self.pay(0, self.reserve, account, balance, id)[1].get("status")
                == "settled"
            ),
            30,
            "no funds",
        )
        return account

    def shards(self, node=0):
        return {
            shard["prefix"]: shard
            for shard in self.api(node, "GET", "/v1/shards", timeout=3)[1].get(
                "shards", []
            )
        }

    def nodes_of(self, prefix):
        return {
            int(name[1:])
            for name in until(lambda: self.shards().get(prefix), 30, "no route")[
                "replicas"
            ]
        }

    def leader_of(self, prefix, node=0):
        return int(
            until(
                lambda: self.shards(node).get(prefix, {}).get("leader"), 30, "no leader"
            )[1:]
        )

    def split(self, prefix):
        def is_split():
            self.api(0, "POST", "/v1/shards/split", {"prefix": prefix})
            time.sleep(0.3)
            return {prefix + "0", prefix + "1"} <= set(self.shards())

        until(is_split, 60, "cannot split")

    def merge(self, prefix):
        def is_merged():
            self.api(0, "POST", "/v1/shards/merge", {"prefix": prefix + "1"})
            time.sleep(0.3)
            return prefix in self.shards()

        until(is_merged, 60, "cannot merge")

    def close(self):
        if os.getpid() == self.owner:
            if self.procs:
                self.kill()
            if not os.environ.get("KEEP"):
                shutil.rmtree(self.dir, ignore_errors=True)
