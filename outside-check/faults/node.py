"""One node's process, disk and witness, and the harm that can come to them."""

import asyncio
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

RETRY_WINDOW = "2s"  # so that forgetting a key races with its retries and with handoffs
ARCHIVE_BUDGET = 1_000_000  # small enough to be spent
BLOCK = 4096  # bytes. Each sync of a log begins a new one


def written(segment: bytes) -> list[range]:
    """Where a segment of the log surely holds records, block by block. A record has zero bytes, and filler has none."""
    blocks = ((at, segment[at : at + BLOCK]) for at in range(0, len(segment), BLOCK))
    spans = (range(at, at + len(block.rpartition(b"\0")[0].rstrip(b"\0"))) for at, block in blocks)
    return [span for span in spans if span]


class Node:
    def __init__(self, entry, uid, witnesses, writer):
        self.name, self.uid, self.writer = entry["name"], uid, writer
        self.addr, self.http = entry["addr"], urlsplit(entry["http"])
        self.port = int(self.addr.rsplit(":", 1)[1])
        self.data, self.log = Path(entry["data"]), entry["log"]
        self.archive = self.data.parent / "archive"
        self.store = None  # the S3 server that has the archive, in place of that folder
        self.copy = self.data.with_suffix(".old")
        self.witnesses = witnesses / self.name
        self.witnesses.mkdir()
        self.command = [*entry["command"], "--witness-dir", str(self.witnesses), "--retry-window", RETRY_WINDOW]
        self.command += ["--archive-budget", str(ARCHIVE_BUDGET)]
        self.environment = dict(os.environ)
        self.process = self.group = None
        self.clock_error = 0

    @property
    def secret(self) -> str:
        return (Path(self.command[self.command.index("--credentials") + 1]) / "secret").read_text().strip()

    async def start(self):
        """Returns once its HTTP port is open, which is when the promises count it as up."""
        self.data.mkdir(exist_ok=True)
        for path in (self.data, self.witnesses, *self.data.rglob("*"), *self.witnesses.iterdir()):
            os.chown(path, self.uid, -1)
        with open(self.log, "a") as log:
            as_its_user = {"user": self.uid, "group": self.group, "umask": 0, "env": self.environment}
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, **as_its_user)
        while self.process.poll() is None:
            try:
                _, writer = await asyncio.open_connection(self.http.hostname, self.http.port)
                return writer.close()
            except OSError:
                await asyncio.sleep(0.01)

    def kill(self):
        if self.process:
            if self.process.poll() is not None:
                self.writer.write("died", node=self.name, at=time.time(), code=self.process.returncode)
            self.process.kill()

    async def gone(self):
        self.kill()
        await self.reap()

    async def reap(self):
        if self.process:
            await asyncio.to_thread(self.process.wait)
            self.process = None

    async def end(self):
        """As `gone`, for a node that may rightly have stopped by itself. Returns its exit code if it had."""
        code = self.process.poll()
        self.process.kill()
        await self.reap()
        return code

    async def terminate(self):
        """Its exit code after a SIGTERM; or that of the SIGKILL that follows in 10 s."""
        process = self.process
        process.terminate()
        backstop = asyncio.get_running_loop().call_later(10, process.kill)
        await self.reap()
        backstop.cancel()
        return process.returncode

    def preload(self, library):
        """Puts the shims between the node and its disk or its clock, from its next start."""
        self.environment.update(LD_PRELOAD=str(library), SYNC_FAULT=str(self.flag("hit").with_suffix("")))
        self.flag("clock").write_bytes(bytes(24))

    def set_clock(self, error, leap=0, shared: bool = False):
        """The seconds by which its wall clock is wrong, and by which its monotonic clocks have leapt in all. If `shared`, the archive's is as wrong."""
        self.clock_error = error
        with open(self.flag("clock"), "r+b") as file:  # not truncated, since the node has it mapped
            file.write(struct.pack("qqq", *(round(it * 10**9) for it in (error, leap, error * shared))))

    def set_stores_clock(self, error: int) -> None:
        """The seconds by which it finds the archive's clock wrong."""
        with open(self.flag("clock"), "r+b") as file:
            file.seek(struct.calcsize("qq"))
            file.write(struct.pack("q", error * 10**9))

    def set_archive_away(self, is_away: bool) -> None:
        """For every node, since they share it."""
        if self.store:
            self.store.is_away = is_away
        else:
            self.archive.chmod(0 if is_away else 0o777)

    def flag(self, fault):
        return self.witnesses.with_suffix(f".{fault}")

    def take_hit(self):
        hit = self.flag("hit").exists()
        self.flag("hit").unlink(missing_ok=True)
        return hit

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def lose_witness(self):
        for witness in self.witnesses.iterdir():
            witness.unlink()

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=self.data.is_mount())  # a volume is emptied, and stays

    def back_up(self):
        shutil.rmtree(self.copy, ignore_errors=True)
        shutil.copytree(self.data, self.copy)

    def roll_back(self):
        self.wipe()
        self.copy.rename(self.data)

    def corrupt(self, rng):
        """Flips a few bytes of one file, where it holds data rather than spare room."""

        def data_of(path: Path) -> list[range]:
            content = path.read_bytes()
            return written(content) if path.name.startswith("log-") else [range(len(content.rstrip(b"\0")))]

        files = {path: data_of(path) for path in sorted(self.data.iterdir()) if path.is_file()}
        path = rng.choice([path for path, spans in files.items() if any(spans)])
        content = bytearray(path.read_bytes())
        for _ in range(rng.choice((1, 16))):
            content[rng.choice(rng.choice(files[path]))] ^= 1 << rng.randrange(8)
        path.write_bytes(content)
        return path.name
