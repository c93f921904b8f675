"""PENNYRAIL=... python3 show.py MODE. Every node's clock is right throughout. Exits 1 if an entry is misdated, a right key is refused, or a hold is closed early.
both    the store's clock is 15 s behind, and all nodes are paused (SIGSTOP) for 22 s
restart the same, and all nodes restart once the store is set right
pause   control: only the pause
store   control: only the store's clock"""

from harness import (
    Cluster,
    key,
    need,
    say,
    seconds_of,
    signal,
    sys,
    time,
    until,
    verdict,
)

MODE = sys.argv[1]
c = Cluster(3).up()
rider, shop, other = c.open(1001, 100), c.open(1002), c.open(1003, 100)
for n in range(3):
    c.faults(n, store_skew_ms=0 if MODE == "pause" else -15000)
time.sleep(3)
if MODE != "store":
    [it.send_signal(signal.SIGSTOP) for it in c.procs.values()]
time.sleep(22)
[it.send_signal(signal.SIGCONT) for it in c.procs.values()]
time.sleep(10)
status, answer = c.pay(0, other, shop, 1)
say("a key of this moment gets", status, answer.get("code"))
asked = time.time()
need(c.outcome(5, 0, other, shop, 1, key(-8))[0] == 201, "no payment")
error = (
    seconds_of(
        c.api(0, "GET", f"/v1/accounts/{other}/entries")[1]["entries"][0]["time"]
    )
    - asked
)
say(f"an entry is dated {error:+.1f} s from its call")
asked = time.time()
need(
    c.api(
        0,
        "POST",
        "/v1/holds",
        {"account": str(rider), "amount": 100, "expires_in_s": 20},
        {"Idempotency-Key": key(-8)},
    )[0]
    == 201,
    "no hold",
)
time.sleep(1)
for n in range(3):
    c.faults(n, store_skew_ms=0)
if MODE == "restart":
    c.kill()
    c.start()
until(lambda: c.pay(0, rider, other, 100)[0] == 201, 60, "the hold never ends")
lasted = time.time() - asked
say(f"the store's clock is set right; a hold of 20 s lasts {lasted:.1f} s")
verdict(
    status != 201 or abs(error) > 1 or lasted < 19.9,
    "the store's clock alone dates entries and decides keys",
)
