"""One frozen cashier that holds more than the balance stops the refill of all others, so their top-ups are rejected for good."""

from harness import CONTROL, Cluster, accounts_under, key, need, say, verdict

c = Cluster(3).up()
one, other = c.open(next(accounts_under("0"))), c.open(next(accounts_under("1")))
c.must("cashiers", "PNY", 1000)
top_up = key()
cashier = c.pay("cashier:PNY", one, 100, top_up)[1]["from"]
c.must("cashiers", "PNY", 1000)
need(c.pay(one, cashier, 100, refund_of=top_up)[0] == 201, "no refund")
if not CONTROL:
    c.must("freeze", cashier)
need(c.pay("cashier:PNY", other, 1000)[0] == 201, "no top-up")
for _ in range(3):
    say(c.cli("cashiers", "PNY", 1000))
status, answer = c.pay("cashier:PNY", other, 50)
verdict(
    status != 201,
    f"after three refills, another cashier's top-up gets {status} {answer.get('code', '')}",
)
