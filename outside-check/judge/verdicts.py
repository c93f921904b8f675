"""The promises, and for each, how often it was put to the test and how it failed."""

from collections import Counter, defaultdict

WALLET = {
    "terms": "20. One debit pays every fee, and each side's entry has the terms that it should",
    "refunds": "21. A payment is refunded at most once, by its payee, for no more than its amount",
    "holds": "25. Held money is spent only by its capture, and a hold is closed once",
    "frozen": "26. A frozen account pays nothing new, and each version is changed once",
    "periods": "14. A statement between two times has exactly the entries of those times",
    "narrow": "18. A token keeps to its payees, its largest amount, and the scopes `open` and `freeze`",
}
DISASTERS = {
    "backups": "22. A backup is one consistent cut, and holds all that was confirmed before it began",
    "one_ledger": "23. A rehearsal changes nothing, and a replacement fences the old cluster",
    "rollback": "24. A shard that is older than its archive refuses to serve",
}
PROMISES = {
    "kept": "1. A committed transfer is never lost, and is credited once",
    "funds": "2. No balance goes negative",
    "once": "3. A key is applied at most once, with one outcome",
    "fresh": "4. Reads are linearizable for each account",
    "places": "1, 4. Every answer agrees with the order of the statements, and no credit is seen before its debit",
    "constant": "5. Money is constant, and the audit shows it",
    "owner": "6. A key has one owner at most",
    "handoff": "7. A handoff refuses writes for 2 s at most",
    "leader": "8. A failed leader is replaced within 1 s",
    "service": "7, 8. Every healthy node answers every probe and read in 2 s, once a fault is 2 s old",
    "majority": "9. A shard without a majority refuses; the others serve",
    "power": "10. Shards serve within 5 s of a power cut's end",
    "mends": "11. The cluster mends itself",
    "overload": "12. Overload is told to try again, and service is normal 10 s after it",
    "input": "13. Bad input gets an error, and no node stops",
    "statements": "14. Statements are complete and in order",
    "dates": "Clocks: an entry is dated between its request and its answer, unless most clocks are wrong",
    "look_ups": "14. A look-up gives the transfer's outcome",
    "forgotten": "15. A key that is forgotten still has its first outcome",
    "late": "15. A late first attempt gets an outcome, and keeps it",
    "clocks": "15. A key that wrong clocks let in keeps its outcome, and the status finds them",
    "archive": "16. Shards serve without the archive, up to their budget",
    "reasons": "API: a rejection's reason is true",
    "shortfall": "API: `insufficient_funds` shows the balance and the sequence of that moment",
    "openings": "API: one request opens an account, in one currency, and is told so",
    "form": "API: answers have their documented form",
    "batches": "API: a batch has an outcome for each transfer, and a malformed one is refused",
    "strangers": "17, 18. Nobody gets in without a token, TLS, or this cluster's credentials",
    "scopes": "18. A token allows what its scopes and payers say, and survives faults",
    "revoked": "19. A revocation is in force before its answer, and for good",
    "limits": "Security: a token keeps to its rate",
    "secrets": "18. No log or folder holds a token",
    "gentle": "Upkeep: a drain or a SIGTERM fails no payment",
    "drain": "Upkeep: a drain empties its node, and lasts until it is undone",
    "policy": "Upkeep: a change of policy is durable",
    "scales": "Scaling: shards split and merge by themselves",
    "settles": "Receipts: a payment between healthy shards settles",
    "slow": "Slow nodes: one that is slower than its peers is named, and leads nothing",
    "fair": "Security: a hostile token hurts no other caller",
    "cashiers": "Cashiers: a top-up is paid once, by its payee's cashier, whatever is refilled",
    "ready": "Upkeep: /readyz is 200 only with a majority, and after a restart",
    "disk": "Upkeep: a failed sync stops its node",
    "upgrade": "27. An upgrade can go back until it is finished, and is finished only once every node has it",
    **WALLET,
    **DISASTERS,
}
EXCHANGES = ("transfer", "read", "open", "page", "look_up", "audit", "shards", "handoff", "nonsense", "hold", "release", "freeze")
EXTRAS = ("batch", "bad_batch", "mint", "revoke", "door", "without_tls", "future", "status", "flood", "tide")
SPECIAL = ("crossing", "top_up", "refill", "ready", "serves", "period", "backup", "restored", "restored_retry", "changes", "bulk", "ruled")
FLOODED = ("sent", "paid", "put_off")


class Verdicts:
    def __init__(self, lines):
        self.lines = lines
        self.checks = Counter()
        self.breaches = defaultdict(list)
        self.longest = defaultdict(float)

    def expect(self, promise, holds, breach, *evidence):
        self.checks[promise] += 1
        if not holds:
            self.breaches[promise].append((breach, evidence))
        return holds

    def broken(self):
        return set(self.breaches)

    def untested(self):
        return {promise for promise in PROMISES if not self.checks[promise]}

    def report(self, most=10, untested=True):
        faults = Counter(f["do"] if f.get("landed", True) else f"{f['do']} (missed)" for f in self.lines["fault"])
        faults.update(f"{blow} (in a storm)" for fault in self.lines["fault"] for blow in fault.get("blows", ()))
        loads = [line["load"] for line in self.lines["machine"]] or [0]
        out = [
            "requests: " + listed({kind: len(self.lines[kind]) for kind in EXCHANGES + EXTRAS + SPECIAL}),
            "answers to transfers: " + listed(Counter(map(answer, self.lines["transfer"]))),
            "handoffs begun: " + listed(Counter(h["verb"] for h in self.lines["handoff"] if h["status"] == 202)),
            "decided by the ledger: " + listed(Counter(map(decision, self.lines["decided"]))),
            "flooded: " + listed({n: sum(line[n] for line in self.lines["flood"]) for n in FLOODED}),
            "faults: " + listed(faults),
            f"load average: {min(loads):.0f} to {max(loads):.0f}\n",
        ]
        for promise, text in (PROMISES | {claimed: claimed for claimed in self.checks if claimed not in PROMISES}).items():
            if not (untested or self.checks[promise]):
                continue
            breaches = self.breaches.get(promise, [])
            word = f"BROKEN x{len(breaches)}" if breaches else "held" if self.checks[promise] else "not tested"
            longest = f", longest {self.longest[promise]:.2f} s" if promise in self.longest else ""
            out.append(f"{word:12} {text} ({self.checks[promise]} checks{longest})")
            for breach, evidence in breaches[:most]:
                out.append(f"    {breach}")
                out.extend(f"        {str(item)[:700]}" for item in evidence)
        return "\n".join(out)


def answer(line):
    return (line["reply"] or {}).get("code", line["status"] or "silence")


def decision(line):
    """A new replica is a repair, unless the log gives the load as the reason."""
    verb = line["what"].split()[0]
    return "move" if verb == "add" and "load" in line["why"] else verb


def listed(counts):
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count)
