"""PENNYRAIL=... python3 reverted_leader.py [--control | --no-laggard]. Exits 1 if the bug shows, 0 if not, 2 if the set-up failed. Needs cc, x86-64 and root.
One follower is away for about 4 s. Meanwhile the leader's machine is reverted to a snapshot (memory, folder, witness, clocks), and is then sent a payment.
The other follower has everything, and is in reach when the leader wakes. The archive is a fast local folder.
--control only pauses the leader. With --no-laggard the follower goes away only after the last payment."""

from harness import (
    CONTROL,
    Machines,
    http,
    json,
    key,
    need,
    os,
    say,
    shutil,
    signal,
    subprocess,
    sys,
    time,
    until,
    verdict,
)

MODE, LAGS = "norevert" if CONTROL else "paused", "--no-laggard" not in sys.argv
c = Machines(3).up()
subprocess.run(
    [
        "cc",
        "-w",
        "-O2",
        "-o",
        c.dir + "/snapshot",
        os.path.dirname(os.path.abspath(__file__)) + "/snapshot.c",
    ],
    check=True,
)
rider, shop = c.open(1001, 1000), c.open(1002)
time.sleep(1)
leader, voters = c.root()
second, third = (n for n in voters if n != leader)
DELAY = {
    "secs": 0,
    "nanos": int(float(os.environ.get("RTT_MS", 5)) * 1e6),
}  # The round trip between the nodes.
for n in (second, third):
    c.faults(n, delay=DELAY)
link, paid = http.client.HTTPConnection("127.0.0.1", c.http(leader), timeout=10), []


def send(amount):
    link.request(
        "POST",
        "/v1/transfers",
        json.dumps({"from": "1001", "to": "1002", "amount": amount}),
        {"Idempotency-Key": key()},
    )


def answer():
    it = link.getresponse()
    body = json.loads(it.read())
    if it.status == 201:
        paid.append(body["id"])
    return it.status


def files():
    return [
        os.path.join(p, f)
        for top in (c.data(leader), c.witness(leader))
        for p, _, fs in os.walk(top)
        for f in fs
        if os.path.isfile(os.path.join(p, f))
    ]


hypervisor = subprocess.Popen(
    ["nice", "-n", "-15", c.dir + "/snapshot", str(c.procs[leader].pid)],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    bufsize=1,
)


def order():
    hypervisor.stdin.write("\n")
    said = hypervisor.stdout.readline().strip()
    need(said == "ok", said)


def rest():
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


send(1)
need(answer() == 201, "no payment")
time.sleep(3)
rest()
c.stop(voters)
order()
copy = {f: open(f, "rb").read() for f in files()}
c.wake(voters)
taken = time.time()  # All stand still, so that it takes no time.
time.sleep(0.3)
if LAGS:
    c.faults(third, deaf_to="All", mute_to="All")
for _ in range(3):
    send(10)
    need(answer() == 201, "no payment")
time.sleep(0.3)
need(c.root(second)[0] == leader, "the snapshot took so long that the lead has moved")
rest()
c.stop([third, leader] if MODE in ("paused", "norevert") else [leader])
if MODE != "quick":
    for n in set(voters) - set(c.stopped):
        c.faults(
            n, mute_to="All"
        )  # A machine that is off queues no packets, as a stopped process does.
if MODE != "norevert":
    order()
    c.stopped_at = taken
    for f in files():
        if f not in copy:
            os.remove(f)
        elif open(f, "rb").read() != copy[f]:
            with open(f, "r+b") as out:
                out.write(copy[f])
                out.truncate()
if MODE != "quick":
    time.sleep(2)
    for n in set(voters) - set(c.stopped):
        c.faults(n, delay=DELAY)
c.stopped = [leader]
send(7)
c.wake([leader] if MODE != "norevert" and not os.environ.get("RIGHT_CLOCKS") else [])
time.sleep(0.5)
c.procs[third].send_signal(signal.SIGCONT)
c.faults(third)
say("all three run again; the next payment gets", answer())
c.faults(second)
time.sleep(2)
if os.environ.get("LOGS"):
    os.system(
        f"grep -v 'event=.slow' {c.dir}/n?.log | cut -d/ -f6- | sort -t: -k2 | tail -6 | cut -c1-220"
    )


def findings():
    return [
        (f["code"], f["advice"])
        for f in c.api(second, "GET", "/v1/status")[1].get("findings", [])
        if f["severity"] == "critical"
    ]


if c.outcome(30, second, rider, shop, 1)[0] != 201:
    say("no payment for 30 s;", findings())
    c.kill()
    shutil.rmtree(c.data(leader))
    c.set_right([leader])
    c.start()
    status = c.outcome(20, second, rider, shop, 1)[0]
    verdict(
        True,
        f"the shard has stopped. With the reverted node wiped and all restarted, a payment gets {status}; {findings()}",
    )
for _ in range(3):
    entries = until(
        lambda: c.api(second, "GET", "/v1/accounts/1001/entries")[1].get("entries"),
        20,
        "no statement",
    )
    if not set(paid) <= {e["transfer"] for e in entries}:
        verdict(True, f"a payment is lost: {paid} {entries}")
    n = c.root()[0]
    c.kill(n)
    time.sleep(1.5)
    c.start(n)
    time.sleep(1.5)
verdict(False, "the shard serves, with every payment")
