#!/usr/bin/env python3
"""Checks Pennyrail's promises from outside. Exits 0 only if all of them held."""

import argparse
import asyncio
import json
import random
import shutil
import signal
import sys
from contextlib import closing
from pathlib import Path

import judge
import record
from faults import episodes, network
from faults.cluster import local_cluster
from recorder.run import run


async def run_locally(args):
    # The nodes run as other users, who may not be able to reach the build folder.
    binary = shutil.copy(args.binary, args.folder / "pennyrail")
    with closing(record.Writer(args.folder, "faults", buffering=1)) as writer:
        async with local_cluster(binary, args.folder / "cluster", writer) as (cluster, nodes):

            def break_things(steward):
                rng = random.Random(f"{args.seed} faults")
                return episodes.play(episodes.Episodes(nodes, steward, writer, rng), args.faults)

            await run(cluster, args.folder, args.seed, args.rate, break_things)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("run", help="start a cluster here, break it, record and judge (needs root)")
    remote = commands.add_parser("record", help="only record, on a cluster that is already running")
    judging = commands.add_parser("judge", help="only judge a record")
    for command in (local, remote, judging):
        command.add_argument("folder", type=lambda path: Path(path).resolve(), help="where the record is")
    for command in (local, remote):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--rate", type=int, default=1600, help="client actions a second, each one or more requests")
    local.add_argument("--binary", default=Path(__file__).resolve().parents[1] / "target/release/pennyrail")
    local.add_argument("--faults", nargs="*", choices=sorted({*episodes.ROUND, "sabotage"}), default=episodes.ROUND)
    remote.add_argument("--cluster", type=Path, required=True, help="a file in the form of cluster.json")
    remote.add_argument("--seconds", type=float, default=120)
    return parser.parse_args()


def main():
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))  # so that the nodes are stopped too
    if args.command == "record":
        args.folder.mkdir(parents=True)
        cluster = json.loads(args.cluster.read_text())
        asyncio.run(run(cluster, args.folder, args.seed, args.rate, lambda _: asyncio.sleep(args.seconds)))
        return 0
    if args.command == "run":
        network.enter_namespace()
        args.folder.mkdir(parents=True)
        asyncio.run(run_locally(args))
    verdicts = judge.judge(record.read(args.folder))
    print(verdicts.report())
    return 1 if verdicts.broken() else 0


if __name__ == "__main__":
    sys.exit(main())
