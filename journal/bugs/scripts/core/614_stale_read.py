"""A read and then a payment are in flight together, and both are answered. The leader's machine is then reverted to just before them,
while its followers are paused, and is asked for the balance. --control sends no first read. --no-revert only pauses the leader.
Needs cc, x86-64 and root."""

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

c = Machines(3).up()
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
c.open(1001, 1000), c.open(1002)
time.sleep(1)
leader, voters = c.root()
followers = [n for n in voters if n != leader]
for n in followers:
    c.faults(n, delay={"secs": 0, "nanos": 20 * 10**6})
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


def pay(amount):
    pays.request(
        "POST",
        "/v1/transfers",
        json.dumps({"from": "1001", "to": "1002", "amount": amount}),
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
c.stop([*followers, leader])
taken = c.stopped_at
order()
copy = {f: open(f, "rb").read() for f in files()}
if not CONTROL:
    read()
taken += c.wake(voters)
time.sleep(0.008)
pay(900)
paid = answer(pays)
c.stop([*followers, leader])
need(paid.get("status") == "settled", paid)
if not CONTROL:
    answer(reads)
if "--no-revert" not in sys.argv:
    order()
    c.stopped_at = taken
    for f in files():
        if f not in copy:
            os.remove(f)
        elif open(f, "rb").read() != copy[f]:
            with open(f, "r+b") as out:
                out.write(copy[f])
                out.truncate()
read()
c.wake([leader])
first = answer(reads)
time.sleep(2)
read()
second = answer(reads)
others = [c.api(n, "GET", "/v1/accounts/1001")[1].get("balance") for n in followers]
pay(1)
third = answer(pays).get("status")
read()
say(
    "2 s later:",
    second.get("balance"),
    "and at the other nodes:",
    others,
    "; a payment of 1 is",
    third,
    "and leaves",
    answer(reads).get("balance"),
)
verdict(
    first.get("balance") == 999,
    f"900 of 999 was settled, and a later read gives {first.get('balance', first)}",
)
