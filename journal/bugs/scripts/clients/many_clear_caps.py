"""Argument: caps.rs, built against crates/client. One client clears COUNT caps at once. The control clears 20 at a time."""

from harness import ARGS, CONTROL, Cluster, give_up, os, subprocess, verdict

count = os.environ.get("COUNT", "5000")
c = Cluster(tls=True).found(int(count))
done = subprocess.run(
    [
        "prlimit",
        "--nofile=" + os.environ.get("FILES", "1024"),
        ARGS[0],
        c.env["PENNYRAIL_NODE"],
        count,
        "20" if CONTROL else count,
    ],
    env=c.env,
    capture_output=True,
    text=True,
)
done.returncode in (0, 1) or give_up(done.stderr)
verdict(done.returncode, done.stdout.strip())
