#!/usr/bin/env python3
"""Checks Pennyrail's promises from outside. Exits 0 only if all of them held."""

import argparse
import asyncio
import json
import os
import random
import shutil
import signal
import sys
import time
from contextlib import closing, nullcontext
from pathlib import Path

import judge
import record
import scenes
import whole
from faults import clocks, disasters, episodes, floods, hostility, links, mistakes, network, readiness, s3, slowness, strain, tides, upgrade, upkeep
from faults.cluster import SMALL, WIDE, local_cluster
from judge.verdicts import DISASTERS, WALLET
from recorder.meetings import MEETINGS, meet
from recorder.run import run
from recorder.specialists import SPECIALISTS

SETS = {
    "round": episodes.ROUND,
    "upkeep": upkeep.UPKEEP,
    "strain": strain.STRAIN,
    "floods": floods.FLOODS,
    "tides": tides.TIDES,
    "mistakes": mistakes.MISTAKES,
    "clocks": clocks.CLOCKS,
    "slowness": slowness.SLOWNESS,
    "hostility": hostility.HOSTILITY,
    "backups": disasters.BACKUPS,
}
WHOLE = ["round", "upkeep", "strain"]
ELSEWHERE = {"scales", "late", "clocks", "slow", "fair", "ready", "cashiers", "settles", "upgrade", *WALLET, *DISASTERS}  # what those do not try
FAULTS = sorted({*SETS, *sum(SETS.values(), []), "sabotage", "kill_when_ready", "upgrade", "cut_between_leaders"})
SHIMS = {"sync.c": upkeep.SYNC_FAULTS + strain.SYNC_FAULTS, "slow.c": ["flood_with_slow_archive"], "clock.c": clocks.CLOCKS}
NEED_A_FOLDER = {*disasters.BACKUPS, *clocks.CLOCKS, "flood_with_slow_archive", "intrude"}  # they open it, or shim it
ROOT = Path(__file__).resolve().parents[1]
ON = {"action": argparse.BooleanOptionalAction, "default": True}
STILL = 40  # seconds without handoffs, in which it is known which shards a fault leaves a majority


class Faults(
    tides.Tides,
    mistakes.Mistakes,
    clocks.Clocks,
    slowness.Slowness,
    hostility.Hostility,
    links.Links,
    readiness.Readiness,
    upgrade.Upgrade,
    disasters.Backups,
):
    """Every fault, as a method of its name."""


def extras(args):
    return ["guests", "batches"] * args.guests + list(SPECIALISTS) * args.specialists + ["cards", "gates"] * args.wallet


async def run_locally(args):
    # The nodes run as other users, who may not be able to reach the build folder.
    binary = shutil.copy(args.binary, args.folder / "pennyrail")
    if args.newer:
        shutil.copy(args.newer, args.folder / upgrade.NEWER)
    with closing(record.Writer(args.folder, "faults", lines_at_once=1)) as writer:
        faults = [name for word in args.faults for name in SETS.get(word, [word])]
        shims = [shim for shim, users in SHIMS.items() if not set(faults).isdisjoint(users)]
        shape = WIDE if args.wide else SMALL
        is_slow = args.store == "slow" if args.store else NEED_A_FOLDER.isdisjoint(faults)
        if is_slow and (unfit := NEED_A_FOLDER.intersection(faults)):
            sys.exit(f"these faults need --store folder: {' '.join(sorted(unfit))}")
        if is_slow and not shutil.which("moto_server"):
            sys.exit("the slow store needs `pip install 'moto[server]'`; or give --store folder")
        async with (
            s3.slow_store() if is_slow else nullcontext() as store,
            local_cluster(binary, args.folder / "cluster", writer, args.tls, shims, shape, store) as (cluster, nodes),
        ):

            def break_things(steward):
                rng = random.Random(f"{args.seed} faults")
                return episodes.play(Faults(nodes, steward, writer, rng), faults)

            await run(cluster, args.folder, args.seed, args.rate, extras(args), break_things)
            if not set(faults).isdisjoint(disasters.BACKUPS):
                await disasters.aftermath(cluster, nodes, args.folder, args.seed)


async def record_remotely(args):
    if args.hosts:
        nodes = [{"name": host, "addr": f"{host}:7100", "http": f"https://{host}:7101"} for host in args.hosts]
        cluster = {"nodes": nodes, "token": os.environ["PENNYRAIL_TOKEN"], "ca": os.environ["PENNYRAIL_CA"]}
    else:
        cluster = json.loads(args.cluster.read_text())

    async def stand_by(steward):
        print(f"the load begins at {time.time():.1f}", flush=True)
        await asyncio.sleep(args.seconds)
        async with steward.still():
            print(f"handoffs pause at {time.time():.1f}", flush=True)
            await asyncio.sleep(STILL)
        await asyncio.sleep(episodes.MEND)
        with closing(record.Writer(args.folder, "overload")) as writer:
            await steward.overload(writer, processes=8)  # machines of their own take twice as much
            await asyncio.sleep(episodes.MEND)
            for name in args.floods:
                await meet(steward, writer, name, processes=8)

    await run(cluster, args.folder, args.seed, args.rate, extras(args), stand_by)


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("run", help="start a cluster here, break it, record and judge (needs root)")
    remote = commands.add_parser("record", help="only record, on a cluster that is already running")
    judging = commands.add_parser("judge", help="only judge a record")
    scene = commands.add_parser("scene", help="play one staged fault on a cluster of its own, record and judge (needs root)")
    everything = commands.add_parser("all", help="every run and every scene, and a verdict on each listed promise (needs root)")
    for command in (local, remote, judging, scene, everything):
        command.add_argument("folder", type=lambda path: Path(path).resolve(), help="where the record is")
    # Give this to compare two judgements call by call. It is off because one stall can make thousands of breaches. It
    # has no gain to measure, and no entry in the journal.
    judging.add_argument("--all", action="store_true", help="list every breach, and not only ten of each promise")
    for command in (local, remote):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--rate", type=int, default=1600, help="client actions a second, each one or more requests")
        command.add_argument("--guests", **ON, help="clients of batches, tokens and locked doors")
        # This and the next two try promises that the plain clients do not reach. They are off because each adds load,
        # and so that the journal's earlier seeds repeat as they were run. Turn them on for any new run that has the
        # cores. Their gain has not been measured. See independent-check-round-2.md, independent-check-wallet.md and
        # independent-check-at-scale.md, in journal/verification.
        command.add_argument("--specialists", action="store_true", help="clients of late keys, credits, cashiers and /readyz")
        command.add_argument("--wallet", action="store_true", help="clients of terms, holds, freezes, periods and narrow tokens")
    local.add_argument("--wide", action="store_true", help="18 nodes and 16 to 32 shards, so that nodes forward receipts")
    for command in (local, scene, everything):
        command.add_argument("--binary", default=ROOT / "target/release/pennyrail")
    for command in (scene, everything):
        command.add_argument("--clients", type=Path, default=ROOT / "clients", help="the source of the Python and TypeScript packages")
        command.add_argument("--older", help="a program of the format before, to upgrade from")
    scene.add_argument("name", choices=scenes.SCENES)
    scene.add_argument("--seed", type=int, default=1)
    everything.add_argument("--only", nargs="+", help="the names of some runs and scenes; or `runs`, or `scenes`")
    # Give this to judge the records again. It is off because a run's files take gigabytes. It has no gain to measure,
    # and no entry in the journal.
    everything.add_argument("--keep", action="store_true", help="the records and disks of those that held, too")
    everything.add_argument("--crowding", type=int, default=1, help="how many of them share each core")
    local.add_argument("--newer", help="the program that the fault `upgrade` installs in place of --binary")
    local.add_argument("--faults", nargs="*", choices=FAULTS, default=WHOLE)
    local.add_argument("--store", choices=["slow", "folder"], help="where the archive is: by default on S3 with real delays, unless a fault needs a folder")
    local.add_argument("--tls", **ON, help="between the nodes, and for HTTP")
    which = remote.add_mutually_exclusive_group(required=True)
    which.add_argument("--cluster", type=Path, help="a file in the form of cluster.json, with a `ca` for TLS")
    which.add_argument("--hosts", nargs="+", help="nodes so named, at ports 7100 and 7101; see PENNYRAIL_TOKEN and _CA")
    remote.add_argument("--seconds", type=float, default=120)
    remote.add_argument("--floods", nargs="*", choices=MEETINGS, default=[], help="to follow the overload")
    return parser.parse_args()


def main():
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))  # so that the nodes are stopped too
    if args.command == "record":
        args.folder.mkdir(parents=True)
        asyncio.run(record_remotely(args))
        return 0
    if args.command == "all":
        return whole.check(args)
    if args.command == "scene":
        if not network.is_inside():
            args.folder.mkdir(parents=True)
            if install := scenes.INSTALLS.get(args.name):
                install(args.clients, args.folder)
        network.enter_namespace()
        asyncio.run(scenes.play(args.name, args.binary, args.older, args.folder, args.seed))
    if args.command == "run":
        network.enter_namespace()
        args.folder.mkdir(parents=True)
        asyncio.run(run_locally(args))
    lines = record.read(args.folder)
    verdicts = judge.judge_scene(lines) if lines["scene"] else judge.judge(lines)
    print(verdicts.report(most=None if args.command == "judge" and args.all else 10, untested=not lines["scene"]))
    whole.save(verdicts, args.folder)
    is_default = args.command == "run" and args.faults == WHOLE and args.guests
    if verdicts.broken() or is_default and verdicts.untested() - ELSEWHERE:
        return 1
    return 2 if lines["unstaged"] else 0


if __name__ == "__main__":
    sys.exit(main())
