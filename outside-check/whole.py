"""The whole check: every run and every scene, side by side on cores of their own, and then a verdict on each listed promise."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import promises
import scenes

LIMIT = 20 * 60  # seconds, after which a run or a scene is stopped and has no verdict
RUNS = {  # cores, and arguments. The longest come first
    "round": (4, "--seed 2701 --store folder --wallet --specialists --rate 800 --faults round"),
    "slow_store": (4, "--seed 2710 --store slow --wallet --specialists --rate 800 --faults round"),
    "wide": (6, "--seed 2702 --store folder --wide --wallet --rate 400 --faults kill pause pause isolate cut_partly wipe roll_back power_cut one_clock_ahead cut_between_leaders"),
    "upkeep": (4, "--seed 2703 --store folder --specialists --rate 800 --faults upkeep kill_when_ready"),
    "floods": (8, "--seed 2704 --store folder --rate 800 --faults floods"),
    "tides": (6, "--seed 2705 --store folder --rate 800 --faults tides mistakes"),
    "backups": (4, "--seed 2706 --store folder --wallet --specialists --rate 400 --faults clocks backups"),
    "strain": (8, "--seed 2707 --store folder --rate 800 --faults strain"),
    "hostility": (6, "--seed 2708 --store folder --specialists --rate 400 --faults slowness hostility"),
}
UPGRADE = (4, "--seed 2709 --store folder --wallet --rate 400 --faults upgrade")
NEED_OLDER = (scenes.volumes.upgrade_through_power_cuts.__name__, scenes.feeds.feed_from_before_the_upgrade.__name__)
LONGEST = scenes.salvages.salvage_after_the_dates_stepped_back.__name__
SCENE_CORES = defaultdict(lambda: 1, one_machines_clock=2, pauses_under_holds=2, rolled_back_unevenly=2)
SCENE_CORES.update({scene.__name__: 3 for scene in scenes.costs.SCENES + scenes.outages.UNDER_RETRIES})
SCENE_CORES.update(lagging_merge=3, unreliable_s3=2, terms_in_batches=2, rival_openings=2, slow_s3=2, throttled_s3=2)
# These try a promise in stronger words than the documents keep, and count as broken. Each names its row in promises.md.
WEAKENED = {
    "power_cut_without_archive": "W10",
    "old_copy_and_an_absent_node": "W10",
    "holds_while_half_the_nodes_are_down": "W12",
}


class Job(NamedTuple):
    name: str
    cores: int
    words: list


def save(verdicts, folder):
    """What `check` needs of one judged record."""
    lines = verdicts.lines
    counts = {promise: [checks, len(verdicts.breaches.get(promise, ()))] for promise, checks in verdicts.checks.items() if checks}
    requests = sum("status" in line and "start" in line for kind in lines.values() for line in kind)
    (folder / "verdicts.json").write_text(json.dumps({"promises": counts, "requests": requests, "faults": len(lines["fault"])}))


def jobs(args):
    def run(name, cores, words, *programs):
        return Job(name, cores, ["run", args.folder / name, *words.split(), *programs])

    runs = [run(name, *plan, "--binary", args.binary) for name, plan in RUNS.items()]
    if args.older:
        runs.append(run("upgrade", *UPGRADE, "--binary", args.older, "--newer", args.binary))
    programs = ["--binary", args.binary, "--clients", args.clients, *(["--older", args.older] if args.older else [])]
    names = [name for name in scenes.SCENES if args.older or name not in NEED_OLDER]
    names.sort(key=lambda name: name != LONGEST)
    staged = [Job(name, SCENE_CORES[name], ["scene", args.folder / name, name, *programs]) for name in names]
    only = args.only or ["runs", "scenes"]
    return [job for kind, some in (("runs", runs), ("scenes", staged)) for job in some if kind in only or job.name in only]


def play(waiting, folder, crowding):
    """Starts each job as soon as there are cores for it, and yields its name, its exit code and how long it took."""
    free, running = sorted(os.sched_getaffinity(0)) * crowding, {}
    most = len(free)
    try:
        while waiting or running:
            for job in list(waiting):
                if (count := min(job.cores, most)) <= len(free):
                    cores, free = free[:count], free[count:]
                    with open(folder / f"{job.name}.log", "w") as log:
                        command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, Path(__file__).with_name("check.py"), *job.words]
                        running[subprocess.Popen(command, stdout=log, stderr=log)] = job.name, cores, time.time()
                    waiting.remove(job)
            time.sleep(0.5)
            for process, (name, cores, began) in list(running.items()):
                if process.poll() is not None:
                    del running[process]
                    free += cores
                    yield name, process.returncode, time.time() - began
                elif time.time() > began + LIMIT:
                    process.terminate()
                    process.wait()
    finally:
        for process in running:
            process.terminate()
            process.wait()


def check(args):
    args.folder.mkdir(parents=True)
    results, codes, load = {}, Counter(), 0
    for name, code, seconds in play(jobs(args), args.folder, args.crowding):
        saved, load = args.folder / name / "verdicts.json", max(load, os.getloadavg()[0])
        if saved.exists():
            results[name] = json.loads(saved.read_text())
        word = {0: "held", 1: "BROKEN"}.get(code, "NO VERDICT") if saved.exists() else "NO VERDICT"
        codes[word] += 1
        broken = promises.broken_in(results[name]["promises"]) if name in results else []
        note = [f"(see {WEAKENED[name]})"] if broken and name in WEAKENED else []
        print(f"{word:10} {name}, in {seconds:.0f} s", *broken, *note, flush=True)
        if word == "held" and not args.keep:
            shutil.rmtree(args.folder / name)
    requests, faults = (sum(result[count] for result in results.values()) for count in ("requests", "faults"))
    summary = f"{requests:,} requests and {faults:,} faults, at a load average of up to {load:.0f}. Runs and scenes: "
    summary += ", ".join(f"{count} {word.lower()}" for word, count in codes.items()) + ".\n\n"
    summary += promises.table({name: result["promises"] for name, result in results.items()})
    (args.folder / "verdicts.md").write_text(summary)
    print("\n" + summary)
    return int(set(codes) != {"held"})
