"""A record is a folder of JSON-lines files. Each line has a `kind`; times are Unix seconds.

An exchange also has `node`, `start`, `end`, `status` (0 for silence) and `reply`. A `fault` is as faults/episodes.py says,
and a `claim` as faults/upkeep.py does.
"""

import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINAL = (201, 422)  # the only statuses that say what became of a transfer
DEPTH = 3  # the operator splits no shard of a small cluster further, though the ledger's own policy may


def prefixes_of(depth):
    return [f"{n:0{depth}b}" for n in range(2**depth)]


def depths_of(cluster):
    """The shortest and the longest prefix that the operator makes."""
    return cluster.get("depths", (0, DEPTH))


def contents(line):
    """What makes two attempts the same transfer. The opening of a hold is written as one from the account to itself."""
    return line["key"], line["payer"], line["payee"], line["amount"], json.dumps(line.get("terms", {}))


EIGHTHS = prefixes_of(DEPTH)


class Writer:
    """Writes from a thread of its own: a client that waited for the disk would take that for the ledger's stall."""

    def __init__(self, folder, name, lines_at_once=256):
        self.file = open(Path(folder) / f"{name}.jsonl", "a", buffering=1)
        self.thread, self.writes = ThreadPoolExecutor(1), []
        self.lines, self.lines_at_once = [], lines_at_once

    def write(self, kind, **fields):
        self.lines.append(json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n")
        if len(self.lines) >= self.lines_at_once:
            self.flush()

    def flush(self):
        self.writes.append(self.thread.submit(self.file.write, "".join(self.lines)))
        self.lines = []

    def drain(self):
        """Returns once every line so far can be read from the file."""
        self.flush()
        for write in self.writes:
            write.result()

    def close(self):
        self.drain()
        self.thread.shutdown()
        self.file.close()


def read(folder):
    """Every line of the record, by kind."""
    lines = defaultdict(list)
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as file:
            for line in map(json.loads, file):
                lines[line["kind"]].append(line)
    return lines
