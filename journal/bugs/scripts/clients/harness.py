"""Starts real nodes on loopback, in a temporary folder. Each script takes the binary from PENNYRAIL.

A script exits with 1 if its bug shows, 0 if not, and 2 if its set-up failed. With --control it leaves the trigger out.
"""

import atexit
import contextlib
import http.client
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
import time
import traceback
import uuid

sys.dont_write_bytecode = True
CONTROL = "--control" in sys.argv
ARGS = [a for a in sys.argv[1:] if not a.startswith("--")]
BINARY = os.path.abspath(os.environ["PENNYRAIL"])
FUNDS = 1_000_000
_OWNER = os.getpid()


def leave(code):
    sys.stdout.flush()
    if os.getpid() == _OWNER:
        atexit._run_exitfuncs()
    os._exit(code)


def give_up(why):
    print("SET-UP FAILED:", why)
    leave(2)


def verdict(shows, text):
    print(("BUG: " if shows else "OK: ") + text)
    leave(1 if shows else 0)


sys.excepthook = lambda *error: (
    traceback.print_exception(*error),
    give_up("the script failed"),
)
signal.signal(signal.SIGTERM, lambda *_: leave(2))


def mix(w):
    w = (w + 0x9E3779B97F4A7C15) % 2**64
    w = (w ^ w >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    w = (w ^ w >> 27) * 0x94D049BB133111EB % 2**64
    return w ^ w >> 31


def under(prefix, accounts):
    """The accounts that the shard with this prefix owns."""
    return [str(a) for a in accounts if f"{mix(mix(0) ^ a):064b}".startswith(prefix)]


def new_key():
    return str(
        uuid.UUID(
            int=time.time_ns() // 10**6 << 80
            | 0x7000_8000 << 48
            | random.getrandbits(48)
        )
    )


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [s.getsockname()[1] for s in sockets]
    for s in sockets:
        s.close()
    return ports


def until(what, test, seconds=40):
    deadline = time.time() + seconds
    while not (result := test()):
        if time.time() > deadline:
            give_up(what)
        time.sleep(0.1)
    return result


class Cluster:
    def __init__(self, nodes=3, flags=(), tls=False, binary=BINARY):
        self.flags, self.folder, self.procs, self.nodes = (
            list(flags),
            tempfile.mkdtemp(),
            {},
            range(nodes),
        )
        self.binary = {n: binary for n in self.nodes}
        atexit.register(self.close)
        ports = free_ports(2 * nodes)
        self.ports, self.http = ports[:nodes], ports[nodes:]
        self.token, self.ca, self.context = "none", None, None
        self.env = {
            k: v for k, v in os.environ.items() if not k.startswith("PENNYRAIL_")
        }
        if tls:
            self.run(
                "credentials", f"{self.folder}/keys", "--hosts", "127.0.0.1,localhost"
            )
            self.token, self.ca = (
                open(f"{self.folder}/keys/admin.token").read().strip(),
                f"{self.folder}/keys/ca.pem",
            )
            self.flags += ["--credentials", f"{self.folder}/keys/node"]
            self.context = ssl.create_default_context(cafile=self.ca)
            self.env |= {
                "PENNYRAIL_TOKEN": self.token,
                "PENNYRAIL_CA": self.ca,
                "NODE_EXTRA_CA_CERTS": self.ca,
            }
        self.env["PENNYRAIL_NODE"] = ",".join(f"127.0.0.1:{p}" for p in self.ports)
        self.urls = [f"http{'s' * tls}://127.0.0.1:{p}" for p in self.http]
        for n in self.nodes:
            os.mkdir(f"{self.folder}/witness{n}")

    def close(self):
        if os.getpid() == _OWNER:
            self.kill(*list(self.procs))
            shutil.rmtree(self.folder, ignore_errors=True)

    def place(self, n):
        return [
            "--data",
            f"{self.folder}/{n}",
            "--name",
            str(n),
            "--machine",
            f"m{n}",
            "--listen",
            f"127.0.0.1:{self.ports[n]}",
            "--archive",
            f"{self.folder}/archive",
            "--witness-dir",
            f"{self.folder}/witness{n}",
        ]

    def cli(self, *args, binary=None):
        return subprocess.run(
            [binary or self.binary[0], *map(str, args)],
            capture_output=True,
            text=True,
            env=self.env,
        )

    def run(self, *args):
        if (done := self.cli(*args)).returncode:
            give_up(done.stderr)
        return done.stdout

    def start(self, *nodes):
        for n in nodes:
            join = ",".join(f"127.0.0.1:{p}" for p in self.ports if p != self.ports[n])
            command = [
                self.binary[n],
                "node",
                *self.place(n),
                "--http",
                f"127.0.0.1:{self.http[n]}",
                "--join",
                join,
                "--memory",
                "2GiB",
            ]
            self.procs[n] = subprocess.Popen(
                command + self.flags,
                stdout=subprocess.DEVNULL,
                stderr=open(f"{self.folder}/{n}.log", "a"),
            )

    def kill(self, *nodes, how=signal.SIGKILL):
        procs = [self.procs.pop(n) for n in nodes]
        for p in procs:
            p.send_signal(how)
        for p in procs:
            p.wait()

    def signal(self, how, *nodes):
        for n in nodes:
            self.procs[n].send_signal(how)

    def call(self, n, method, path, body=None, key=None, timeout=20):
        """Gives the status, which is 0 if nothing came back, and the body."""
        kind = (
            (lambda *a, **k: http.client.HTTPSConnection(*a, context=self.context, **k))
            if self.ca
            else http.client.HTTPConnection
        )
        headers = {"Authorization": f"Bearer {self.token}"} | (
            {"Idempotency-Key": key} if key else {}
        )
        try:
            with contextlib.closing(
                kind("127.0.0.1", self.http[n], timeout=timeout)
            ) as c:
                c.request(
                    method,
                    path if path[0] == "/" else "/v1/" + path,
                    body and json.dumps(body),
                    headers,
                )
                r = c.getresponse()
                return r.status, json.loads(r.read() or "{}")
        except (OSError, http.client.HTTPException):
            return 0, {}

    def shards(self, n=0):
        return {
            s["prefix"]: s for s in self.call(n, "GET", "shards")[1].get("shards", [])
        }

    def balance(self, account, n=0):
        return until(
            "no balance",
            lambda: (lambda s, b: s == 200 and b)(
                *self.call(n, "GET", f"accounts/{account}")
            ),
        )["balance"]

    def await_health(self):
        until("not healthy", lambda: self.cli("status").returncode == 0)

    def found(self, accounts=200, splits=("",)):
        """Founds the cluster, splits it, and opens the accounts from 1 up with FUNDS each."""
        self.run("init", *self.place(0), "--no-autoscale")
        self.start(*self.nodes)
        until(
            "the nodes did not join",
            lambda: (
                len(self.call(0, "GET", "nodes")[1].get("nodes", [])) == len(self.nodes)
            ),
        )
        until(
            "no currency",
            lambda: (
                self.call(0, "PUT", "currencies/PNY", {"supply": 10**15})[0]
                in (200, 201)
            ),
        )
        for prefix in splits:
            until(
                "no split",
                lambda: (
                    self.call(0, "POST", "shards/split", {"prefix": prefix})[0] != 202
                    and prefix + "1" in self.shards()
                ),
            )
        self.run("load", accounts, "PNY", "--balance", FUNDS, "--timeout", "30s")
        self.await_health()
        return self

    def nginx(self, nodes, settings=""):
        """Starts nginx in front of these nodes, and gives its URL."""
        program = shutil.which(
            "nginx", path=os.environ["PATH"] + os.pathsep + "/usr/sbin"
        ) or give_up("nginx is not installed")
        folder, (port,) = tempfile.mkdtemp(dir=self.folder), free_ports(1)
        temporary = " ".join(
            f"{kind}_temp_path {folder}/{kind};"
            for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        )
        servers = " ".join(f"server 127.0.0.1:{self.http[n]};" for n in nodes)
        with open(f"{folder}/nginx.conf", "w") as file:
            file.write(f"""daemon off; master_process off; pid {folder}/pid; events {{ worker_connections 8192; }}
                http {{ access_log off; {temporary} upstream ledger {{ {servers} }}
                server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http{"s" * bool(self.ca)}://ledger; proxy_ssl_protocols TLSv1.3; {settings} }} }} }}""")
        self.procs[folder] = subprocess.Popen(
            [
                program,
                "-p",
                folder,
                "-e",
                f"{folder}/error.log",
                "-c",
                f"{folder}/nginx.conf",
            ]
        )
        until(
            "nginx did not start",
            lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0,
            10,
        )
        return f"http://127.0.0.1:{port}"


def typescript(c, program):
    """Runs a program against the built TypeScript package, whose folder is the first argument. Gives its last line, as JSON."""
    import pathlib

    ARGS or give_up("give the folder of the built TypeScript package")
    head = f"""import {{ Client, newKey }} from {json.dumps(pathlib.Path(ARGS[0], "dist/index.js").resolve().as_uri())};
        const urls = {json.dumps(c.urls)}, client = new Client(urls, "{c.token}"), control = {json.dumps(CONTROL)};"""
    out = subprocess.run(
        ["node", "--input-type=module", "-e", head + program],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        env=c.env,
    ).stdout
    return json.loads(out.splitlines()[-1])
