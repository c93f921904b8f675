"""A record is a folder of JSON-lines files. Each line has a `kind`; times are Unix seconds.

An exchange also has `node`, `start`, `end`, `status` (0 for silence) and `reply`.
"""

import json
from collections import defaultdict
from pathlib import Path

FINAL = (201, 400, 422)  # the only statuses that say what became of a transfer
DEPTH = 3  # no shard is split further, so each prefix of this length has one owner


class Writer:
    def __init__(self, folder, name, buffering=-1):
        self.file = open(Path(folder) / f"{name}.jsonl", "a", buffering)

    def write(self, kind, **fields):
        self.file.write(json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n")

    def close(self):
        self.file.close()


def read(folder):
    """Every line of the record, by kind."""
    lines = defaultdict(list)
    for path in sorted(Path(folder).glob("*.jsonl")):
        with open(path) as file:
            for line in map(json.loads, file):
                lines[line["kind"]].append(line)
    return lines
