"""Format 4, with every node on the new program. One follower is cut off, 900 of 999 is paid, and the balance is read.
The leader's machine is reverted, the other follower is cut off instead, 900 is paid to another, and the balance is read at the same time by its clock.
--control has format 5. OLD names 158f405f. Needs cc, x86-64 and root."""

import harness
from harness import (
    CONTROL,
    Machines,
    http,
    json,
    key,
    need,
    os,
    say,
    subprocess,
    sys,
    time,
    until,
    verdict,
)

c = Machines(3)
run = subprocess.run
if not CONTROL:  # Only `init` is the old program's.
    subprocess.run = lambda words, **more: run(
        [os.environ["OLD"], *words[1:]] if words[1] == "init" else words, **more
    )
c.up()
subprocess.run(
    [
        "cc",
        "-w",
        "-O2",
        "-o",
        c.dir + "/snapshot",
        os.path.dirname(harness.__file__) + "/snapshot.c",
    ],
    check=True,
)
c.open(1001, 1000), c.open(1002), c.open(1003)
time.sleep(1)
leader, voters = c.root()
followers = [n for n in voters if n != leader]
reads, pays = (
    http.client.HTTPConnection("127.0.0.1", c.http(leader), timeout=10)
    for _ in range(2)
)
hypervisor = subprocess.Popen(
    [c.dir + "/snapshot", str(c.procs[leader].pid)],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)


def read():
    reads.request("GET", "/v1/accounts/1001")


def pay(amount, to=1002):
    pays.request(
        "POST",
        "/v1/transfers",
        json.dumps({"from": "1001", "to": str(to), "amount": amount}),
        {"Idempotency-Key": key()},
    )


def answer(link):
    return json.loads(link.getresponse().read())


def files():
    return [
        os.path.join(p, f)
        for top in (c.data(leader), c.witness(leader))
        for p, _, fs in os.walk(top)
        for f in fs
        if os.path.isfile(os.path.join(p, f))
    ]


def order():
    hypervisor.stdin.write("\n")
    said = hypervisor.stdout.readline().strip()
    need(said == "ok", said)


pay(1), answer(pays), read(), answer(reads)
time.sleep(3)
until(
    lambda: (
        subprocess.getoutput(
            f"cat /proc/{c.procs[leader].pid}/task/*/comm | grep -cE 'archive|search'"
        )
        == "2"
    ),
    20,
    "its short-lived threads go on",
)


def wake_pay_and_read(to):
    began = time.time()
    lost = c.wake(c.stopped)
    time.sleep(max(0, began + 0.03 - time.time()))
    pay(900, to)
    time.sleep(max(0, began + 0.037 - time.time()))
    read()
    return lost, answer(pays), answer(reads)


CUT = {"deaf_to": "All", "mute_to": "All"}
c.faults(followers[0], **CUT)
c.stop([*followers, leader])
c.stopped.remove(followers[0])  # Its machine stays frozen.
taken = c.stopped_at
order()
copy = {f: open(f, "rb").read() for f in files()}
lost, first, _ = wake_pay_and_read(1002)
need(first.get("status") == "settled", first)
until(
    lambda: (
        subprocess.getoutput(
            f"cat /proc/{c.procs[leader].pid}/task/*/comm | grep -cE 'archive|search'"
        )
        == "2"
    ),
    20,
    "its short-lived threads go on",
)
c.faults(followers[1], **CUT)
c.stop([leader])
c.stopped, c.stopped_at = [followers[0]], taken - 0.05
c.wake(c.stopped)
time.sleep(0.01)
c.faults(followers[0])
c.stop([followers[0], leader])
if "--no-revert" not in sys.argv:
    order()
    c.shift(
        [followers[0]], *[c.stopped_at - taken - lost] * 2
    )  # Only the leader goes back.
    c.stopped_at = taken + lost
    for f in files():
        if f not in copy:
            os.remove(f)
        elif open(f, "rb").read() != copy[f]:
            with open(f, "r+b") as out:
                out.write(copy[f])
                out.truncate()
_, second, _ = wake_pay_and_read(1003)
say(
    "balances:",
    [
        c.api(leader, "GET", f"/v1/accounts/{it}", timeout=1)[1].get("balance")
        for it in (1001, 1002, 1003)
    ],
)
c.faults(followers[1])
time.sleep(2)
say(
    "with all three:",
    [f["code"] for f in c.api(leader, "GET", "/v1/status")[1].get("findings", [])],
)
verdict(
    second.get("status") == "settled",
    f"of 999, 900 to 1002 is {first['status']}, and 900 to 1003 is {second.get('status')}",
)
