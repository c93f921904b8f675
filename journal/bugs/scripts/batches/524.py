"""A batch has a capture that its token may not make. --control: the breach is an amount above the token's largest."""

from harness import CONTROL, Cluster, key, say, setup_failed, verdict

c = Cluster(3).up()
c.open(1, 10**6)
c.open(2)
c.open(3, 100)
gate, hold = c.token("gate", ["pay"], max_amount=500), key()
if (
    c.api(
        0,
        "POST",
        "/v1/holds",
        {"account": "1", "amount": 5000, "expires_in_s": 600},
        headers={"Idempotency-Key": hold},
    )[0]
    != 201
):
    setup_failed("no hold")
breach = {"amount": 501} if CONTROL else {"amount": 7, "hold": hold}
status, body = c.api(
    0,
    "POST",
    "/v1/transfers/batch",
    {
        "transfers": [
            {"id": key(), "from": "3", "to": "2", "amount": 7},
            {"id": key(), "from": "1", "to": "2", **breach},
        ]
    },
    token=gate,
)
left = c.api(0, "GET", "/v1/accounts/3")[1]["balance"]
say(status, [it["status"] for it in body.get("outcomes", [])], "account 3 has", left)
verdict(
    left != 100,
    "a batch with a forbidden transfer was partly paid",
    "the whole batch was refused",
)
