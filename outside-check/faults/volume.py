"""An ext4 file system in a file. It can fill up, be mounted late, and lose what was not synced, as a real disk does."""

import asyncio
import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager, suppress

SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, and EXT4_GOING_FLAGS_NOLOGFLUSH


class Volume:
    def __init__(self, path, megabytes):
        self.path, self.image = path, path.with_suffix(".img")
        path.mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image, f"{megabytes}M"], check=True, stdout=subprocess.DEVNULL)
        self.mount()
        (path / "lost+found").rmdir()
        self.sync()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def sync(self):
        subprocess.run(["sync", "--file-system", self.path], check=True)

    async def lose_power(self):
        """Nothing more reaches the image, not even the journal. The mount point is left bare."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)
        while subprocess.run(["umount", self.path], stderr=subprocess.DEVNULL).returncode:
            await asyncio.sleep(0.01)

    @contextmanager
    def full(self):
        with open(self.path / "filler", "wb", buffering=0) as filler:
            for size in (1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
        yield
        (self.path / "filler").unlink()
