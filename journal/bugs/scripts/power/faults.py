"""A cluster whose disks and archive are on faultfs. It needs root, g++ and libfuse3, and Go for the load. BUILT names a folder to keep both programs in."""

import json
import os
import random
import subprocess
import threading
from harness import Cluster, say, sh, sleep, until

HERE = os.path.dirname(os.path.abspath(__file__))
MODES = "none all writes sectors sectors garbage garbage prefix".split()


def flip(path, at=None, bit=None):
    at, bit = random.randrange(os.path.getsize(path)) if at is None else at, random.randrange(8) if bit is None else bit
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << bit]), at), os.fsync(file.fileno())
    return f"{os.path.basename(path)} byte {at} bit {bit}"


class FaultyCluster(Cluster):
    def __init__(self, names, more_disks=(), **options):
        super().__init__(names, **options)
        self.mnt, self.built, self.loader, self.fs = self.dir + "/mnt", os.environ.get("BUILT", self.dir), None, None
        self.archive = self.mnt + "/store/archive"
        if not os.path.exists(self.built + "/faultfs"):
            sh(
                "sh",
                "-c",
                f"g++ -O2 -std=c++17 '{HERE}/faultfs.cpp' $(pkg-config --cflags --libs fuse3) -o '{self.built}/faultfs'",
            )
        os.mkdir(self.mnt)
        self.fs = subprocess.Popen([self.built + "/faultfs", self.mnt, "store", *more_disks, *self.names])
        until(lambda: os.path.exists(self.mnt + "/store"), 10, "cannot mount")

    def data(self, n):
        return f"{self.mnt}/{n}/data"

    def ctl(self, *words):
        os.setxattr(self.mnt, "user.ctl", " ".join(map(str, words)).encode())

    def counts(self):
        return json.loads(os.getxattr(self.mnt, "user.ctl"))

    def cut(self, *disks, mode=None):
        self.ctl("off", ",".join(disks))
        self.power_off(*[it for it in disks if it in self.names])
        sleep(0.1)
        for disk in disks:
            self.ctl("on", disk, mode or random.choice(MODES))

    def load(self, workers, batch, fees):
        if not os.path.exists(self.built + "/load"):
            sh("go", "build", "-o", self.built + "/load", HERE + "/load.go")
        self.paid, self.said = 0, []
        self.loader = subprocess.Popen(
            [
                self.built + "/load",
                str(workers),
                str(batch),
                str(fees),
                *[f"{self.ip(n)}:{self.port(n) + 1}" for n in self.names],
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "GOGC": "800"},
        )

        def listen():
            for line in self.loader.stdout:
                if line.startswith("paid"):
                    self.paid = int(line.split()[1])
                else:
                    self.said.append(line), say(line.strip())

        threading.Thread(target=listen, daemon=True).start()

    def close(self):
        self.kill(*list(self.procs))
        subprocess.run(["umount", "-l", self.mnt], capture_output=True)
        for process in self.loader, self.fs:
            if process:
                process.kill(), process.wait()
        super().close()
