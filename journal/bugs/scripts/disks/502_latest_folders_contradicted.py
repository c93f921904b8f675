"""PENNYRAIL=/path/to/pennyrail python3 show.py [--forgotten] [--control]. Exits 1 if the bug shows, 0 if not, 2 if the set-up failed.
All three nodes start on old copies by mistake, and confirm nothing (shard_outdated). The latest folders are then put back:
by default one node at a time; with --forgotten with every node stopped, but one starts before its own is back; with --control all at once.
In every case the guide's cure is then followed to the letter: all are stopped, and all start on their latest folders."""

import signal
import atexit
import datetime
import http.client
import json
import os
import random
import shutil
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


def crashed(*error):
    traceback.print_exception(*error)
    sys.exit(2)


sys.excepthook = crashed


def until(test, seconds, what=None):
    """The first true result of `test`. With `what`, running out of time is a failure of the set-up."""
    end = time.time() + seconds
    while time.time() < end:
        if got := test():
            return got
        time.sleep(0.05)
    need(not what, what)


def key(ahead=0):
    ms = int((time.time() + ahead) * 1000)
    return str(uuid.UUID(int=ms << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))


def seconds_of(date):
    return datetime.datetime.fromisoformat(date.replace("Z", "+00:00")).timestamp()


class Cluster:
    def __init__(self, count, zones=None):
        self.count, self.zones, self.procs = count, zones, {}
        probes = [socket.create_server(("127.0.0.1", port)) for port in random.sample(range(20000, 30000), 2 * count)]
        self.ports = [probe.getsockname()[1] for probe in probes]
        for probe in probes:
            probe.close()
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="pennyrail-"))
        self.archive = self.dir + "/archive"
        atexit.register(self.close)
        for node in range(count):
            os.mkdir(self.witness(node))

    def addr(self, node):
        return f"127.0.0.1:{self.ports[2 * node]}"

    def http(self, node):
        return self.ports[2 * node + 1]

    def data(self, node):
        return f"{self.dir}/n{node}"

    def witness(self, node):
        return f"{self.dir}/witness{node}"

    def api(self, node, method, path, body=None, headers={}, timeout=15):
        connection = http.client.HTTPConnection("127.0.0.1", self.http(node), timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), {"Content-Type": "application/json", **headers})
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] == b"{" else {}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}
        finally:
            connection.close()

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
            *(["--zone", self.zones[node]] if self.zones else []),
        ]

    def start(self, *nodes):
        for node in nodes or range(self.count):
            command = [
                BIN,
                "node",
                *self.where(node),
                "--http",
                f"127.0.0.1:{self.http(node)}",
                "--drill",
                "--memory",
                "1GiB",
                *getattr(self, "flags", []),
                "--join",
                ",".join(map(self.addr, range(self.count))),
            ]
            with open(f"{self.dir}/n{node}.log", "a") as log:
                self.procs[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, stdin=subprocess.DEVNULL, env={**os.environ, **getattr(self, "envs", {}).get(node, {})}
                )

    def start_with_clocks(self, skew_ms):
        """Starts every node, and sets its wall clock before it hears any other."""
        for node in range(self.count):
            self.start(node)
            self.faults(node, skew_ms=skew_ms, mute_to="All", deaf_to="All")
        self.set_clocks(skew_ms)

    def set_clocks(self, skew_ms):
        for node in self.procs:
            self.faults(node, skew_ms=skew_ms)

    def faults(self, node, **faults):
        until(lambda: self.api(node, "PUT", "/drill/faults", faults)[0] == 200, 20, "a fault was refused")

    def kill(self, *nodes):
        processes = [self.procs.pop(node) for node in nodes or list(self.procs)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def up(self, *init):
        subprocess.run([BIN, "init", "--no-autoscale", *init, *self.where(0)], check=True, capture_output=True)
        self.start()

        def made():
            return self.api(0, "PUT", "/v1/currencies/PNY", {"supply": 10**12})[1].get("reserve")

        self.reserve = until(made, 60, "the cluster did not start")
        until(lambda: all(self.api(it, "GET", "/readyz")[0] == 200 for it in self.procs), 60, "a node is not ready")
        return self

    def cli(self, *args):
        env = {**os.environ, "PENNYRAIL_NODE": ",".join(map(self.addr, self.procs))}
        done = subprocess.run([BIN, *args], env=env, capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def pay(self, node, payer, payee, amount, id=None, **terms):
        body = {"from": str(payer), "to": str(payee), "amount": amount, **terms}
        return self.api(node, "POST", "/v1/transfers", body, {"Idempotency-Key": id or key()})

    def outcome(self, seconds, node, payer, payee, amount, id=None, **terms):
        """Sends one key until it is paid or rejected, or the time is up. Gives the last answer."""
        id, end = id or key(), time.time() + seconds
        while (answer := self.pay(node, payer, payee, amount, id, **terms))[0] not in (200, 201, 422) and time.time() < end:
            time.sleep(0.1)
        return answer

    def hold(self, node, account, amount, seconds):
        """Gives the hold's key, and its expires_at."""
        id, body = key(), {"account": str(account), "amount": amount, "expires_in_s": seconds}
        status, answer = self.api(node, "POST", "/v1/holds", body, {"Idempotency-Key": id})
        need(status == 201, f"no hold: {answer}")
        return id, seconds_of(answer["expires_at"])

    def account(self, node, account):
        status, answer = self.api(node, "GET", f"/v1/accounts/{account}")
        return answer if status == 200 else None

    def open(self, account, balance=0):
        until(lambda: self.api(0, "PUT", f"/v1/accounts/{account}", {"currency": "PNY"})[0] in (200, 201), 30, "no account")
        need(not balance or self.outcome(30, 0, self.reserve, account, balance)[0] == 201, "no funds")
        return account

    def root(self, node=0):
        """The lone shard's leader and voters."""

        def look():
            shards = self.api(node, "GET", "/v1/shards")[1].get("shards")
            return shards and shards[0].get("leader") and shards[0]

        shard = until(look, 30, "no route")
        return int(shard["leader"][1:]), sorted(int(name[1:]) for name in shard["replicas"])

    def close(self):
        self.kill()
        if os.environ.get("KEEP"):
            say("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)



c = Cluster(3).up()
rider, shop = c.open(1001, 1000), c.open(1002)
time.sleep(2)


def findings():
    return [f["code"] for f in c.api(0, "GET", "/v1/status")[1].get("findings", [])]


[p.send_signal(signal.SIGSTOP) for p in c.procs.values()]  # Snapshots of running volumes.
[p.wait() for p in [subprocess.Popen(["cp", "-a", c.data(n), c.data(n) + ".old"]) for n in range(3)]]
[p.send_signal(signal.SIGCONT) for p in c.procs.values()]
for _ in range(14):
    need(c.outcome(10, 0, rider, shop, 10)[0] == 201, "no payment")
    time.sleep(1)
c.kill()
for n in range(3):
    shutil.rmtree(c.witness(n))
    os.mkdir(c.witness(n))
    os.rename(c.data(n), c.data(n) + ".latest")
    os.rename(c.data(n) + ".old", c.data(n))
c.start()
until(lambda: "shard_outdated" in findings(), 30, "the old copies were not found outdated")


def back(n):
    if os.path.exists(c.data(n) + ".latest"):
        os.rename(c.data(n), c.data(n) + ".old")
        os.rename(c.data(n) + ".latest", c.data(n))


if CONTROL:
    pass
elif "--forgotten" not in sys.argv:
    for n in range(3):
        c.kill(n)
        back(n)
        c.start(n)
        time.sleep(3)
else:
    c.kill()
    back(0)
    back(1)
    c.start()
    time.sleep(6)
    say("with two latest folders:", findings())
c.kill()
[back(n) for n in range(3)]
c.start()
account = until(lambda: c.account(0, rider), 20)
verdict((account or {}).get("balance") != 860, f"on all three latest folders, a read gives {account}, and status finds {findings()}")
