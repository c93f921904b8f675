"""A secured cluster of real processes on free loopback ports, for the scripts beside it.

Each script takes the binary's path, and `--control` to leave its trigger out.
It exits with 1 if the bug shows, 0 if not, and 2 if its set-up failed."""

import atexit
import base64
import http.client
import json
import os
import random
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
import zlib

BIN = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
WIRE_VERSION = 22
_, _hard = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (min(_hard, 20000), _hard))


def _crashed(*error):
    traceback.print_exception(*error)
    say("SET-UP FAILED: the script itself failed")
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _crashed
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def setup_failed(*what):
    say("SET-UP FAILED:", *what)
    sys.exit(2)


def verdict(shown, bug, fine):
    say("BUG: " + bug if shown else "OK: " + fine)
    sys.exit(1 if shown else 0)


def key():
    return str(
        uuid.UUID(
            int=int(time.time() * 1000) << 80
            | 7 << 76
            | random.getrandbits(12) << 64
            | 2 << 62
            | random.getrandbits(62)
        )
    )


def until(test, seconds, what=None):
    """Gives the first true result. With `what`, a timeout is a failure of the set-up."""
    end = time.time() + seconds
    while time.time() < end:
        if got := test():
            return got
        time.sleep(0.1)
    if what:
        setup_failed(what)


_given = set()


def free_port():
    for _ in range(1000):
        port = random.randint(20000, 29999)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in _given:
            _given.add(port)
            return port
    setup_failed("no free port")


class Cluster:
    def __init__(self, n, flags=(), most_mib=4000):
        """A node whose resident memory passes `most_mib` is killed, and listed in `too_large`."""
        self.n, self.flags, self.procs, self.most_mib, self.too_large = n, list(flags), {}, most_mib, {}
        self.ports, self.http_ports = [free_port() for _ in range(n)], [free_port() for _ in range(n)]
        self.dir = tempfile.mkdtemp(prefix="pennyrail-")
        atexit.register(self.close)
        os.mkdir(self.dir + "/witness")
        self.keys = self.dir + "/keys"
        subprocess.run([BIN, "credentials", self.keys, "--hosts", "127.0.0.1"], check=True, capture_output=True)
        self.admin = open(self.keys + "/admin.token").read().strip()
        for i in range(n):
            self.hand_out(i)
        self.load_ca()
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self):
        while True:
            for i, process in list(self.procs.items()):
                if (mib := self.mib(i)) > self.most_mib:
                    self.too_large.setdefault(i, mib)
                    process.kill()
            time.sleep(0.05)

    def mib(self, i, field="VmRSS"):
        try:
            return (
                next(
                    int(line.split()[1]) for line in open(f"/proc/{self.procs[i].pid}/status") if line.startswith(field)
                )
                >> 10
            )
        except (OSError, KeyError, StopIteration):
            return 0

    def hand_out(self, i):
        shutil.copytree(self.keys + "/node", f"{self.dir}/credentials{i}", dirs_exist_ok=True)

    def load_ca(self):
        self.tls = ssl.create_default_context(cafile=self.keys + "/ca.pem")

    def addr(self, i):
        return f"127.0.0.1:{self.ports[i]}"

    def where(self, i):
        return [
            "--data",
            f"{self.dir}/n{i}",
            "--name",
            f"n{i}",
            "--machine",
            f"m{i}",
            "--listen",
            self.addr(i),
            "--archive",
            self.dir + "/archive",
            "--witness-dir",
            self.dir + "/witness",
        ]

    def start(self, i, before=()):
        self.procs[i] = subprocess.Popen(
            [
                *before,
                BIN,
                "node",
                *self.where(i),
                "--http",
                f"127.0.0.1:{self.http_ports[i]}",
                "--credentials",
                f"{self.dir}/credentials{i}",
                "--join",
                ",".join(map(self.addr, range(self.n))),
                *self.flags,
            ],
            stdout=open(f"{self.dir}/n{i}.log", "a"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
        )

    def stop(self, i, how=signal.SIGKILL):
        process = self.procs.pop(i)
        process.send_signal(how)
        process.wait()

    def dead(self):
        return {i: process.returncode for i, process in list(self.procs.items()) if process.poll() is not None}

    def up(self, init=("--no-autoscale",)):
        subprocess.run([BIN, "init", *init, *self.where(0)], check=True, capture_output=True)
        for i in range(self.n):
            self.start(i)
            time.sleep(0.2)
        self.ready()
        self.reserve = until(
            lambda: self.api(0, "PUT", "/v1/currencies/PNY", {"supply": 10**15})[1].get("reserve"), 20, "no currency"
        )
        return self

    def ready(self):
        until(
            lambda: all(self.api(i, "GET", "/readyz")[0] == 200 for i in list(self.procs)),
            40,
            "the cluster is not ready",
        )

    def split(self, *prefixes):
        for prefix in prefixes:
            until(lambda: self.api(0, "POST", "/v1/shards/split", {"prefix": prefix})[0] == 202, 30, "no split")
            until(lambda: prefix + "1" in [it["prefix"] for it in self.shards()], 30, "the split did not end")
        self.ready()

    def conn(self, i, timeout=15):
        return http.client.HTTPSConnection("127.0.0.1", self.http_ports[i], context=self.tls, timeout=timeout)

    def api(self, i, method, path, body=None, token=None, headers={}, timeout=15, conn=None):
        """The status and the JSON. The status is 0 if no answer came."""
        c = conn or self.conn(i, timeout)
        try:
            auth = {} if token == "" else {"Authorization": "Bearer " + (token or self.admin)}
            c.request(
                method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), {**auth, **headers}
            )
            response = c.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text[:1] == b"{" else {}
        except (OSError, http.client.HTTPException) as error:
            c.close()
            return 0, {"code": type(error).__name__}
        finally:
            if not conn:
                c.close()

    def token(self, name, scopes, **more):
        status, made = self.api(0, "POST", "/v1/tokens", {"name": name, "scopes": scopes, **more})
        if status != 201:
            setup_failed("no token:", made)
        self.last_token_id = made["id"]
        return made["token"]

    def open(self, account, funds=0):
        until(
            lambda: self.api(0, "PUT", f"/v1/accounts/{account}", {"currency": "PNY"})[0] in (200, 201),
            20,
            "cannot open an account",
        )
        k = key()
        if funds:
            until(lambda: self.pay(0, self.reserve, account, funds, k)[0] == 201, 20, "cannot fund an account")

    def pay(self, i, payer, payee, amount, k=None, terms={}, **more):
        body = {"from": str(payer), "to": str(payee), "amount": amount, **terms}
        return self.api(i, "POST", "/v1/transfers", body, headers={"Idempotency-Key": k or key()}, **more)

    def shards(self, i=0):
        return self.api(i, "GET", "/v1/shards")[1].get("shards", [])

    def leader(self):
        return int(until(lambda: (self.shards() or [{}])[0].get("leader"), 10, "no leader")[1:])

    def cli(self, *args, token=None, timeout=60):
        """The exit status and the output."""
        env = {
            **os.environ,
            "PENNYRAIL_CA": self.keys + "/ca.pem",
            "PENNYRAIL_TOKEN": token or self.admin,
            "PENNYRAIL_NODE": ",".join(map(self.addr, range(self.n))),
        }
        done = subprocess.run([BIN, *args], env=env, capture_output=True, text=True, timeout=timeout)
        return done.returncode, (done.stdout + done.stderr).strip()

    def socket(self, port, timeout=10, receive_buffer=None):
        s = socket.socket()
        s.settimeout(timeout)
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if receive_buffer:
            s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
            s.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # as on Ethernet
        s.connect(("127.0.0.1", port))
        return self.tls.wrap_socket(s, server_hostname="127.0.0.1")

    def binary(self, i, token):
        """A connection to the binary port that has said `Hello::Client`."""
        s = self.socket(self.ports[i])
        s.sendall(frame(b"\x00" + varint(len(token)) + token.encode()))
        return s

    def log(self, i):
        return open(f"{self.dir}/n{i}.log", errors="replace").read()

    def panics(self):
        lines = [line for i in range(self.n) for line in self.log(i).splitlines()]
        return [" ".join(lines[n : n + 2]) for n, line in enumerate(lines) if "panicked" in line]

    def close(self):
        for i in list(self.procs):
            self.stop(i)
        shutil.rmtree(self.dir, ignore_errors=True)


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def frame(body):
    return struct.pack("<IB", len(body) + 1, WIRE_VERSION) + body


def account_id(n):
    return varint(n >> 64) + varint(n & 2**64 - 1)


def transfer_id(n):
    return b"\x10" + n.to_bytes(16, "little")


def requests(ops, relay=0):
    """One frame of `wire::Request`s. `relay` is `wire::Relay`: 0 No, 1 Detour, 2 Gateway."""
    return frame(varint(len(ops)) + b"".join(varint(n + 1) + bytes([relay, 0]) + op for n, op in enumerate(ops)))


class Caller(threading.Thread):
    """An honest caller, which makes one call at a time. `call` gives an HTTP status."""

    def __init__(self, call, pause=0.05):
        super().__init__(daemon=True)
        self.call, self.pause, self.seen, self.on = call, pause, [], True
        self.start()

    def run(self):
        while self.on and len(self.seen) < 20000:
            began = time.time()
            status = self.call()
            self.seen.append((began, time.time(), status))
            time.sleep(self.pause)

    def between(self, start, end):
        """(served, failed, longest time with no call served)"""
        done = [it for it in self.seen if start <= it[1] <= end]
        good = [start] + [b for _, b, status in done if 200 <= status < 300] + [end]
        return len(good) - 2, len(done) - len(good) + 2, max(b - a for a, b in zip(good, good[1:]))

    def report(self, start, end):
        return "%d served, %d failed, longest gap %.1f s" % self.between(start, end)


def feed_cursor(real, stretches):
    """A cursor of the same ledger as the `real` one, for every key. Each stretch is its first key, `since` and `until`."""
    packed, before = base64.urlsafe_b64decode(real + "===")[:12] + b"\1" + varint(len(stretches)), 0
    for first, since, end in stretches:
        packed += varint(int(f"{first:064b}"[::-1], 2)) + varint(since ^ before) + varint(end ^ since) + b"\0"
        before = since
    return base64.urlsafe_b64encode(packed + struct.pack("<I", zlib.crc32(packed))).decode().rstrip("=")
