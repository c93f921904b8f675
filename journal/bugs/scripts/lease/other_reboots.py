"""As right_reboot.py (bug 563): a follower once booted an hour behind, and was set right. The fence is away, and that machine reboots.
  twice    its clock is right. Its node first starts before its network is up, and is restarted
  behind   its clock is 1.5 s behind
  paused   its clock is right. The leader was paused for 2 s as that machine went down
  plain    control: none of these
--control: its clock was never an hour behind. Harness: journal/bugs/scripts/lease (root, cc; 65 s)."""

from harness import Machines, need, say, subprocess, sys, time, verdict

MODE = sys.argv[1]
c = Machines(3)
F = (
    c.dir + "/fence"
)  # Only the fence is lost: without the archive a rebooted voter can stop its shard anyway.
c.flags = ["--fence", F]
c.up("--fence", F)


def on_all(*command: str) -> None:
    for enter in c.enter.values():
        subprocess.run([*enter, *command], check=True)


rider, shop = c.open(1001, 100), c.open(1002)
leader, voters = c.root()
x = next(n for n in voters if n != leader)
(
    c.kill(x),
    c.reboot([x]),
    c.shift([x], 0 if "--control" in sys.argv else -3600),
    c.start(x),
    time.sleep(3),
)
c.set_right([x]), time.sleep(35)
on_all("mount", "-t", "tmpfs", "empty", F), time.sleep(2)
need(
    c.outcome(5, leader, rider, shop, 1)[0] == 201,
    "the loss of the fence alone stops payments",
)
if MODE == "paused":
    c.stop([leader]), time.sleep(0.7)
c.kill(x), c.reboot([x])
if MODE == "paused":
    time.sleep(2), c.wake(), time.sleep(3)
if MODE == "behind":
    c.shift([x], -1.5)
if MODE == "twice":
    enter = c.enter[x]
    c.enter[x] = [
        *enter,
        "unshare",
        "--net",
        "sh",
        "-c",
        'ip link set lo up; exec "$@"',
        "sh",
    ]
    c.start(x), time.sleep(2), c.kill(x)
    c.enter[x] = enter
c.start(x), time.sleep(4)
status, answer = c.outcome(15, leader, rider, shop, 1)
say(f"a payment gets {status} {answer.get('detail', '')}")
if status != 201:
    say(c.cli("status")[1])
    c.kill(x)
    say("with that node off:", c.outcome(5, leader, rider, shop, 1)[0])
    on_all("umount", "-l", F)
    say("with the fence back:", c.outcome(20, leader, rider, shop, 1)[0])
verdict(status != 201, "a follower's reboot ends every lease")
