"""A cap, an if_sequence or a token's max_amount that is a class's getter is dropped. In the control they are plain fields."""

from harness import Cluster, FUNDS, typescript, verdict

c = Cluster(tls=True).found()
got = typescript(
    c,
    """
class Fare { from = "1"; to = "2"; amount = 700; get cap() { return { name: "fares", period: 20270109, max: 700 }; } }
class Gate { name = "gate"; scopes = ["pay"]; get max_amount() { return 500; } }
const given = (it, field) => control ? { ...it, [field]: it[field] } : it, kinds = [];
for (const _ of [1, 2, 3]) kinds.push((await client.transfer(newKey(), given(new Fare(), "cap"))).kind);
const { token } = await client.createToken(given(new Gate(), "max_amount"));
kinds.push((await new Client(urls, token).transfer(newKey(), { from: "3", to: "4", amount: 900000 })).kind);
console.log(JSON.stringify(kinds));""",
)
paid, by_gate = FUNDS - c.balance(1), FUNDS - c.balance(3)
verdict(
    paid > 700 or by_gate,
    f"{got}: {paid} was paid under a cap of 700, and {by_gate} by a token whose max_amount was 500",
)
