"""Faults that take several steps in a fixed order, which random episodes would hardly ever meet. Each has a cluster of its own."""

import asyncio
import random
import resource
import shutil
import tempfile
from contextlib import closing
from pathlib import Path

import record
from faults.cluster import search_for_tokens
from scenes import archives, costs, edges, handoffs, holds, leases, lifetimes, members, operators, orders, outages, packages
from scenes import probes, remains, restores, revivals, revocations, rollbacks, storms, tools, trusts, volumes
from scenes import dates, feeds, findings, gatherings, loadings, notices, openings, reboots, rotations, rules, salvages, ties, zones
from scenes.stage import Stage, Unstaged

KINDS = (revivals, rollbacks, holds, tools, restores, packages, revocations, costs, outages, operators, volumes, archives, members, handoffs, edges, storms)
KINDS += (leases, orders, probes, trusts, lifetimes, remains, zones, notices, ties, gatherings, feeds, salvages, loadings, openings, dates)
KINDS += (findings, rules, rotations, reboots)
SCENES = {scene.__name__: scene for kind in KINDS for scene in kind.SCENES}
INSTALLS = {  # what must come from a registry, before the network is left
    "python_package": packages.install_python,
    "typescript_package": packages.install_typescript,
    "python_gathers": packages.install_python,
    "typescript_gathers": packages.install_typescript,
    "disaster_under_load": restores.install_duckdb,
    "feed_through_handoffs": restores.install_duckdb,
    "terms_in_batches": restores.install_duckdb,
}


async def play(name, binary, older, folder, seed):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    binary = shutil.copy(binary, folder / "pennyrail")  # the nodes run as other users, who may not reach the build folder
    with closing(record.Writer(folder, "scene")) as writer, tempfile.TemporaryDirectory(dir="/dev/shm", prefix="outside-check-") as witnesses:
        Path(witnesses).chmod(0o777)
        writer.write("scene", name=name)
        stage = Stage(binary, folder, Path(witnesses), writer, random.Random(f"{seed} {name}"))
        stage.older = older and shutil.copy(older, folder / "pennyrail-older")
        try:
            await SCENES[name](stage)
            if not stage.is_closed:
                await stage.close_books()
        except Unstaged as why:
            print("the scene could not be staged:", why)
            writer.write("unstaged", why=str(why))
        finally:
            await asyncio.gather(*(node.gone() for node in stage.made))
        search_for_tokens([node for node in stage.made if Path(node.log).exists()], writer)
