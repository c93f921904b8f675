"""The cluster, with store.py as its archive, and disks whose syncs can be slowed or hung."""

from harness import Cluster, atexit, call, free_port, os, subprocess, sys, time, until
import signal
import struct
import threading
from pathlib import Path

os.environ.update(
    AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1"
)
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
static volatile int *ms;
__attribute__((constructor)) static void init(void) { ms = mmap(0, 4, PROT_READ, MAP_SHARED, open(getenv("DISK"), O_RDONLY), 0); }
static void lag(void) { while (*ms < 0) usleep(5000); int n = *ms; if (n > 0) usleep(n * 1000); }
int fsync(int f) { lag(); return syscall(SYS_fsync, f); }
int fdatasync(int f) { lag(); return syscall(SYS_fdatasync, f); }
ssize_t pwrite64(int f, const void *b, size_t n, off64_t o) { if (*ms && fcntl(f, F_GETFL) & O_DSYNC) lag(); return syscall(SYS_pwrite64, f, b, n, o); }
"""


class Rig(Cluster):
    def __init__(self, count, flags=()):
        super().__init__(count, flags)
        self.port = free_port()
        self.archive = f"http://127.0.0.1:{self.port}/bucket/a"
        atexit.register(
            subprocess.Popen(
                [
                    sys.executable,
                    os.path.dirname(os.path.abspath(__file__)) + "/store.py",
                    str(self.port),
                ]
            ).kill
        )
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.dir + "/shim.so"],
            input=SHIM.encode(),
            check=True,
        )
        for n in range(count):
            open(f"{self.dir}/disk{n}", "wb").write(bytes(4))
        until(lambda: self.delay(0), 10, "no store")
        self.front = (
            [free_port() for _ in range(count)]
            if os.environ.get("RTT", "0") != "0"
            else []
        )
        if self.front:
            atexit.register(
                subprocess.Popen(
                    [
                        sys.executable,
                        os.path.dirname(os.path.abspath(__file__)) + "/proxy.py",
                        os.environ["RTT"],
                        *(f"{p}:{self.ports[n][0]}" for n, p in enumerate(self.front)),
                    ]
                ).kill
            )

    def where(self, n):
        return super().where(n) + (
            ["--advertise", f"127.0.0.1:{self.front[n]}"] if self.front else []
        )

    def env(self, n):
        return {
            **os.environ,
            "LD_PRELOAD": self.dir + "/shim.so",
            "DISK": f"{self.dir}/disk{n}",
        }

    def delay(self, s):
        return call(self.port, "GET", f"/delay/{s}")[0]

    def stored(self):
        return call(self.port, "GET", "/count")[1]

    def disk(self, n, ms):
        with open(f"{self.dir}/disk{n}", "r+b") as f:
            f.write(struct.pack("i", ms))

    def faults(self, n: int, **faults: object) -> None:
        """The node needs --drill."""
        until(
            lambda: self.api(n, "PUT", "/drill/faults", faults)[0] == 200,
            20,
            "a fault was refused",
        )

    def cut(self, n: int) -> None:
        self.faults(n, deaf_to="All", mute_to="All")

    def findings(self, n: int) -> list[str]:
        return [
            it["code"] for it in self.api(n, "GET", "/v1/status")[1].get("findings", [])
        ]

    def payments(self, n: int, payer: int, seconds: float) -> int:
        """How many are confirmed in that time."""
        count, end = 0, time.time() + seconds
        while time.time() < end:
            count += self.pay(n, payer, self.reserve, 1)[0] == 201
            time.sleep(0.01)
        return count

    def files(self, n: int) -> list[Path]:
        return [
            it
            for top in (self.data(n), self.witness(n))
            for it in Path(top).rglob("*")
            if it.is_file()
        ]

    def copy(self, n: int) -> dict[Path, bytes]:
        """The folder and the witness of a running node."""
        self.procs[n].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        copy = {it: it.read_bytes() for it in self.files(n)}
        self.procs[n].send_signal(signal.SIGCONT)
        time.sleep(1.5)
        return copy

    def put_back(self, n: int, copy: dict[Path, bytes]) -> None:
        for file in self.files(n):
            if file not in copy:
                file.unlink()
            elif file.read_bytes() != copy[file]:
                file.write_bytes(copy[file])


LAG = [0]


def watch():
    while True:
        t = time.time()
        time.sleep(0.005)
        LAG[0] = max(LAG[0], time.time() - t - 0.005)


threading.Thread(target=watch, daemon=True).start()
