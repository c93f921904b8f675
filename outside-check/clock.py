#!/usr/bin/env python3
"""Dates what happened on another machine by the recorder's clock, with a bound on the error. Run it on the recorder to tell the time.

The recorder reads its clock after it is asked and before its answer comes, so each exchange bounds the offset from both sides,
whatever the network does. The asker goes by its monotonic clock, which nobody can set. It measures just before and just after
what it stamps, and the truth is taken to lie anywhere within either measurement.
"""

import socket
import struct
import time
from math import inf

PORT = 7102
SECONDS = 0.02  # of asking, if there are answers
PATIENCE = 1.0


def serve(sock):
    while True:
        asked, asker = sock.recvfrom(8)
        sock.sendto(asked + struct.pack("d", time.time()), asker)


def measure(host, port=PORT):
    """`at` by this machine's monotonic clock, the recorder's was ahead of that by `least` to `most`."""
    least, most, begin = -inf, inf, time.monotonic()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        sock.connect((host, port))
        sock.settimeout(SECONDS)
        while time.monotonic() < begin + (SECONDS if most < inf else PATIENCE):
            try:
                sock.send(struct.pack("d", time.monotonic()))
                asked, told = struct.unpack("dd", sock.recv(16))
            except OSError:
                continue
            least, most = max(least, told - time.monotonic()), min(most, told - asked)
    return {"at": begin, "least": least, "most": most}


def bounds(stamp, measurements):
    """The earliest and the latest that a monotonic `stamp` can be by the recorder's clock."""
    answered = sorted((m for m in measurements if m["most"] < inf), key=lambda m: m["at"])
    before, after = [m for m in answered if m["at"] <= stamp], [m for m in answered if m["at"] > stamp]
    if not (before and after):
        raise ValueError(f"the clock was not measured on both sides of {stamp}")
    return stamp + min(before[-1]["least"], after[0]["least"]), stamp + max(before[-1]["most"], after[0]["most"])


if __name__ == "__main__":
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
        listener.bind(("", PORT))
        serve(listener)
