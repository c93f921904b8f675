"""A cluster of real processes on loopback, for the scripts beside this file.

Each script takes the binary as its first argument. It exits with 1 if its bug shows, with 0 if not, and with 2 if the set-up failed.
With --control it leaves the trigger out. KEEP=1 keeps the folders and logs.
"""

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

BIN = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
now, sleep = time.monotonic, time.sleep
BEGAN = now()
FUNDS = 10**9
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def crashed(*error):
    traceback.print_exception(*error)
    print("SET-UP FAILED", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = crashed


def say(*words):
    print(f"{now() - BEGAN:6.1f}s", *words, flush=True)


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
    end = now() + seconds
    while now() < end:
        if got := test():
            return got
        sleep(0.1)
    need(not what, what)


def key():
    ms = int(time.time() * 1000)
    return str(uuid.UUID(int=ms << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))


def bits(account, M=2**64 - 1):
    def mix(w):
        w = w + 0x9E3779B97F4A7C15 & M
        w = (w ^ w >> 30) * 0xBF58476D1CE4E5B9 & M
        w = (w ^ w >> 27) * 0x94D049BB133111EB & M
        return w ^ w >> 31

    return format(mix(mix(0) ^ account), "064b")


def free_port(ip):
    while True:
        port = random.randint(20000, 29999)
        with socket.socket() as first, socket.socket() as second:
            try:
                first.bind((ip, port)), second.bind((ip, port + 1))
                return port
            except OSError:
                pass


class Cluster:
    """Nodes are named a1, a2, b1 and so on. With `zones`, the letter is the node's zone."""

    def __init__(self, names, zones=False, flags=()):
        self.names, self.zones, self.flags, self.procs, self.ports, self.more = (
            names.split(),
            zones,
            list(flags),
            {},
            {},
            {},
        )
        self.dir = os.path.realpath(tempfile.mkdtemp(prefix="pennyrail-"))
        self.archive = self.dir + "/archive"
        atexit.register(self.close)

    def ip(self, n):
        return f"127.0.{ord(n[0]) - 96}.{n[1:]}"

    def port(self, n):
        return self.ports.get(n) or self.ports.setdefault(n, free_port(self.ip(n)))

    def addr(self, n):
        return f"{self.ip(n)}:{self.port(n)}"

    def data(self, n):
        return f"{self.dir}/{n}/data"

    def witness(self, n):
        return f"{self.dir}/witness-{n}"

    def zone(self, n):
        return n[0] if self.zones else None

    def group(self, n):
        return None

    def log(self, n):
        return open(f"{self.dir}/{n}.log", errors="replace").read()

    def where(self, n):
        os.makedirs(self.witness(n), exist_ok=True), os.makedirs(f"{self.dir}/{n}", exist_ok=True)
        return [
            "--data",
            self.data(n),
            "--name",
            n,
            "--machine",
            n,
            "--listen",
            self.addr(n),
            "--archive",
            self.archive,
            "--witness-dir",
            self.witness(n),
            *(["--zone", self.zone(n)] if self.zone(n) else []),
        ]

    def start(self, *names):
        for n in names:
            if n not in self.names:
                self.names.append(n)
            command = [
                BIN,
                "node",
                *self.where(n),
                "--http",
                f"{self.ip(n)}:{self.port(n) + 1}",
                "--http-threads",
                "1",
                "--join",
                ",".join(map(self.addr, self.names)),
                *self.flags,
                *self.more.get(n, []),
            ]
            with open(f"{self.dir}/{n}.log", "a") as log:
                self.procs[n] = subprocess.Popen(
                    command, stdout=log, stderr=log, stdin=subprocess.DEVNULL, group=self.group(n)
                )

    def kill(self, *names, how=signal.SIGKILL):
        processes = [self.procs.pop(n) for n in names if n in self.procs]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait()

    def power_off(self, *names):
        """The process ends and the witness is lost, as in a reboot."""
        self.kill(*names)
        for n in names:
            shutil.rmtree(self.witness(n), ignore_errors=True)

    def destroy(self, *names):
        self.power_off(*names)
        for n in names:
            shutil.rmtree(self.data(n), ignore_errors=True)

    def up(self, *init, accounts=1000):
        subprocess.run(
            [BIN, "init", "--no-autoscale", *init, *self.where(self.names[0])], check=True, capture_output=True
        )
        self.start(*self.names)
        until(self.well, 60, "the cluster did not start")
        until(lambda: self.cli("currency", "PNY", str(9 * 10**15))[0] == 0, 30, "no currency")
        until(lambda: all(self.api("GET", "/readyz", at=n)[0] == 200 for n in self.procs), 60, "a node did not join")
        until(lambda: self.cli("load", str(accounts), "PNY", "--balance", str(FUNDS))[0] == 0, 100, "no accounts")
        return self

    def api(self, method, path, body=None, at=None, headers={}, timeout=7):
        up = list(self.procs)
        if not at and not up:
            return 0, {}
        n = at or random.choice(up)
        connection = http.client.HTTPConnection(
            self.ip(n), self.port(n) + 1, timeout=timeout, source_address=("127.0.0.1", 0)
        )
        try:
            connection.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json", **headers},
            )
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] == b"{" else {}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}
        finally:
            connection.close()

    def cli(self, *args, limit=150):
        env = {**os.environ, "PENNYRAIL_NODE": ",".join(map(self.addr, list(self.procs) or self.names))}
        try:
            done = subprocess.run([BIN, *args], env=env, capture_output=True, text=True, timeout=limit)
        except subprocess.TimeoutExpired:
            return -1, f"(no end within {limit} s)"
        return done.returncode, (done.stdout + done.stderr).strip()

    def pay(self, payer, payee, amount=1, id=None, **more):
        body = {"from": str(payer), "to": str(payee), "amount": amount, "wait": "committed"}
        return self.api("POST", "/v1/transfers", body, headers={"Idempotency-Key": id or key()}, **more)

    def leave(self, n, seconds=120):
        return self.cli("leave", "--data", self.data(n), "--timeout", f"{seconds}s")

    def well(self):
        return self.cli("status")[0] == 0

    def ready(self, n=None):
        return self.api("GET", "/readyz", at=n)[0] == 200

    def shards(self, at=None):
        return {it["prefix"]: it for it in self.api("GET", "/v1/shards", at=at)[1].get("shards", [])}

    def layout(self, at=None):
        return {prefix: sorted(it["replicas"]) for prefix, it in self.shards(at).items()}

    def findings(self):
        text = self.cli("status", "--json")[1]
        try:
            return sorted({it["code"] for it in json.JSONDecoder().raw_decode(text[text.index("{") :])[0]["findings"]})
        except (ValueError, KeyError):
            return [text[:300]]

    def split(self, *prefixes):
        for prefix in prefixes:

            def is_split():
                self.api("POST", "/v1/shards/split", {"prefix": prefix})
                sleep(0.2)
                return {prefix + "0", prefix + "1"} <= set(self.shards())

            until(is_split, 60, "cannot split")

    def close(self):
        self.kill(*list(self.procs))
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def sh(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    need(done.returncode == 0, f"{' '.join(command)}: {done.stderr}")


class Volume:
    """An ext4 file system with default options, on a loop device. It needs root."""

    def __init__(self, path):
        self.path, self.image = path, path + ".img"
        os.makedirs(path, exist_ok=True)
        sh("truncate", "-s", "2G", self.image)
        sh("mkfs.ext4", "-q", "-N", "4000", "-J", "size=16", self.image)
        self.mount()

    def mount(self):
        sh("mount", "-o", "loop", self.image, self.path)

    def unmount(self):
        subprocess.run(["umount", "-l", self.path], capture_output=True)

    def lose_power(self):
        """Keeps every write that has reached the device, and loses what was only in the kernel's cache."""
        sh("cp", "--sparse=always", self.image, self.image + ".cut")
        sh("umount", self.path)
        os.replace(self.image + ".cut", self.image)
        self.mount()
