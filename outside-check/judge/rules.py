"""Replays each account's events by docs/concepts/rules.md. A debit must be just what the rules allowed, and a rejection true at some moment of its call.

A line `cut` names the windows whose answers a restore or a salvage may have undone, and the payments that it rebuilt.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from math import inf

from ids import bits_of
from judge.feed import last_statements
from judge.history import History
from judge.lifetimes import seconds
from judge.pockets import Pockets, returned
from judge.verdicts import Verdicts
from record import FINAL

RULES = {"if_sequence": "N38", "up_to": "N39", "cap": "N40", "partial": "N41", "closes": "N42", "draw": "N52", "into": "N52"}
RULES |= {"caps": "N53", "keep_rest": "N53", "replaces": "N53"}
TOLD = ("code", "amount", "asked", "refundable", "swept", "sequence", "balance", "drawn", "excess", "credited", "owed", "still_held")
MAX_HOLDS = 8


@dataclass
class Request:
    key: str
    payer: str
    payee: str
    amount: int
    terms: dict
    sent: float
    answers: list = field(default_factory=list, repr=False)  # the final ones that must be kept
    undone: list = field(default_factory=list, repr=False)  # the others

    @property
    def fees(self) -> int:
        return sum(fee["amount"] for fee in self.terms.get("fees", ()))

    @property
    def promises(self) -> str:
        return " ".join(promise for rule, promise in (RULES | {"refund_of": "G21"}).items() if rule in self.terms) or "G2"


@dataclass(frozen=True)
class State:
    sequence: int = 0
    balance: int = 0
    frozen: bool = False
    closed: bool = False
    pockets: Pockets = field(default_factory=Pockets)
    caps: dict = field(default_factory=dict)  # by name, what was paid in each of its two highest periods
    refunds: dict = field(default_factory=dict, repr=False)  # by payment, what was refunded and whether in parts

    @property
    def holds(self) -> dict[str, int]:
        return {key: sum(shares.values()) for key, shares in self.pockets.holds.items()}


def caps_of(terms: dict) -> list[dict]:
    return [terms["cap"]] if "cap" in terms else terms.get("caps", [])


def room_under(state: State, terms: dict) -> float:
    return min((cap["max"] - state.caps.get(cap["name"], {}).get(cap["period"], 0) for cap in caps_of(terms)), default=inf)


def rule(state: State, request: Request, payment: int) -> tuple[set[str], int]:
    """The rejections that are true, and otherwise the amount to pay. `payment` is what a refund's payment paid."""
    terms, codes = request.terms, set()
    if "closes" in terms:
        return {"holds_open"} if state.holds else codes, state.balance
    if "replaces" in terms and terms["replaces"] not in state.holds:
        codes.add("hold_not_open")
    state = replace(state, pockets=state.pockets.without(terms.get("replaces")))
    captured = state.holds.get(terms.get("hold"), 0)
    funds = captured if state.frozen else sum(state.pockets.within_reach(terms).values()) + captured
    least, room = (1 if "up_to" in terms else request.amount) + request.fees, room_under(state, terms)
    for cap in caps_of(terms):
        periods = state.caps.get(cap["name"], {})
        if len(periods) == 2 and cap["period"] < min(periods):
            codes.add("cap_period_over")
    if min(funds, room) < least:
        codes.add("account_frozen" if state.frozen and funds < least else "cap_exceeded" if room < least else "insufficient_funds")
    refunded, in_parts = state.refunds.get(terms.get("refund_of"), (0, True))
    reasons = {
        "account_closed": state.closed,
        "sequence_mismatch": terms.get("if_sequence", state.sequence) != state.sequence,
        "hold_not_open": "hold" in terms and not captured,
        "too_many_holds": "expires_in_s" in terms and len(state.holds) >= MAX_HOLDS,
        "already_refunded": refunded and not (in_parts and "partial" in terms),
        "refund_exceeds_payment": "refund_of" in terms and request.amount > payment - refunded * (in_parts and "partial" in terms),
    }
    return codes | {code for code, is_true in reasons.items() if is_true}, min(request.amount, min(funds, room) - request.fees)


def counted(state: State, terms: dict, total: int) -> State:
    for cap in caps_of(terms):
        periods = Counter(state.caps.get(cap["name"], {})) + Counter({cap["period"]: total})
        state = replace(state, caps=state.caps | {cap["name"]: dict(sorted(periods.items())[-2:])})
    return state


def after(state: State, event: dict, is_rebuilt: bool) -> State:
    state = replace(state, pockets=state.pockets.after(event))
    match event["type"]:
        case "frozen" | "thawed":
            return replace(state, frozen=event["type"] == "frozen")
        case "closed":
            return replace(state, closed=True)
        case "entry":
            state = replace(state, sequence=state.sequence + 1, balance=state.balance + event["amount"])
    if not is_debit(event):
        return state
    state = counted(state, event, -event["amount"])
    if payment := event.get("refund_of"):
        refunded = state.refunds.get(payment, (0,))[0] - event["amount"]
        state = replace(state, refunds=state.refunds | {payment: (refunded, is_rebuilt or "partial" in event)})
    return state


def is_debit(event: dict) -> bool:
    return event["type"] == "entry" and event["amount"] < 0


class Books:
    def __init__(self, lines: dict, verdicts: Verdicts) -> None:
        self.lines, self.expect = lines, verdicts.expect
        self.rebuilt = {key for cut in lines["cut"] for key in cut["rebuilt"]}
        self.losses = {key for cut in lines["cut"] for key in cut["losses"]}
        self.requests, self.chains = {}, defaultdict(lambda: defaultdict(list))
        for line in sorted(lines["transfer"] + lines["hold"], key=lambda line: line["end"]):
            request = self.requests.setdefault(line["key"], Request(*map(line.get, ("key", "payer", "payee", "amount", "terms", "start"))))
            request.sent = min(request.sent, line["start"])
            if line["status"] in FINAL:
                (request.answers if self.is_kept(request.payer, line) else request.undone).append(line)
        for line in lines["changes"]:
            for event in line["reply"]["events"] if line["status"] == 200 else ():
                self.chains[line["chain"]][event["account"]].append(event)

    def is_kept(self, account: str, line: dict) -> bool:
        windows = ((prefix, since, cut["until"]) for cut in self.lines["cut"] for prefix, since in cut["windows"])
        return not any(since <= line["end"] < until and bits_of(account).startswith(prefix) for prefix, since, until in windows)

    def payment(self, refund: Request) -> int | None:
        """What a refund's payment paid. None if a cut undid that payment, and it then had another outcome."""
        if not (payment := self.requests.get(refund.terms.get("refund_of"))):
            return 0
        amounts = {line["reply"]["amount"] if line["status"] == 201 else 0 for line in payment.answers + payment.undone}
        return amounts.pop() if len(amounts) == 1 else None

    def judge(self) -> None:
        [books], statements = self.lines["books"], last_statements(self.lines)
        if not self.expect("N26", books["status"] == 200, "the feed could not be read to its end", books):
            return
        feed, reads, asked = self.chains[books["chain"]], defaultdict(list), defaultdict(list)
        for line in self.lines["read"]:
            if line["status"] == 200 and self.is_kept(line["account"], line):
                reads[line["account"]].append(line)
        for request in self.requests.values():
            asked[request.payer].append(request)
        owed = Counter()
        for account in statements.keys() | asked.keys():
            events = feed[account]
            entries = [{name: value for name, value in event.items() if name not in ("id", "type", "account", "key", "era")} for event in events if event["type"] == "entry"]
            self.expect("N23 N44", entries == [entry for _, entry in sorted(statements[account].items())], f"the feed of {account} is not its statement")
            for name, chain in self.chains.items():
                self.expect("N24 N44", chain[account] == events, f"chain {name} has other events of {account}")
            self.judge_account(account, events, asked[account], reads[account])
            for entry in entries:
                if entry["amount"] < 0:
                    fees = [(fee["to"], fee["amount"]) for fee in entry.get("fees", ())]
                    legs = [(entry["counterparty"], -entry["amount"] - sum(amount for _, amount in fees)), *fees]
                    owed.update((entry["transfer"], *leg) for leg in legs)
                elif entry["counterparty"] != account:
                    owed[entry["transfer"], account, entry["amount"]] -= 1
                    self.expect("N43", not entry.keys() & (RULES.keys() - {"closes"}), "a payee is shown the rules", entry)
        for credit, missing in owed.items():
            self.expect("G1 N42", not missing or credit[0] in self.losses, "a payee is not credited exactly once", credit, missing)
        for line in self.lines["rival"]:
            if line["status"] in FINAL:
                self.expect("N43", line["reply"].get("code") == "idempotency_conflict", "a key was taken with other rules", line)

    def judge_account(self, account: str, events: list[dict], requests: list[Request], reads: list[dict]) -> None:
        states, debits = [State()], {}
        for event in events:
            key = event.get("transfer")
            if is_debit(event) and key not in self.losses:
                is_new = key not in debits and key in self.requests and self.requests[key].payer == account
                if self.expect("G3 N43", is_new, "a key paid twice, or was never sent", event):
                    debits[key] = states[-1], event
            if event["type"] == "held" and not self.rebuilt:
                due = states[-1].pockets.draw(event["amount"], {"draw": event.get("draw", ["main"])})
                self.expect("N52", event.get("drawn", {"main": event["amount"]}) == due, f"a hold should have reserved {due}", event)
            # No event shows a rebuilt debit's caps, but they count it.
            caps = {"caps": caps_of(self.requests[key].terms)} if key in self.rebuilt and key in self.requests else {}
            states.append(after(states[-1], event | caps, key in self.rebuilt))
            self.expect("G2 N52", min(states[-1].pockets.balances.values()) >= 0, "a pocket is negative", event)
            if event["type"] == "entry":
                self.expect("G2", (event["sequence"], event["balance"]) == (states[-1].sequence, states[-1].balance) and event["balance"] >= 0, "entries do not add up", event)
        seen = [(line["start"], line["end"], line["reply"]["sequence"], line["reply"]["sequence"]) for line in reads]
        for key, (before, _) in debits.items():
            request = self.requests[key]
            seen += [(request.sent, line["end"], before.sequence, before.sequence + 1) for line in request.answers[:1]]
        closings = [request for request in requests if "closes" in request.terms and request.answers and request.answers[0]["status"] == 201]
        closed_from = min((request.sent for request in closings), default=inf)
        closed_by = min((request.answers[0]["end"] for request in closings), default=inf)

        def between(start: float, end: float) -> list[State]:
            least = max((reached for _, ended, _, reached in seen if ended < start), default=0)
            most = min((found for began, _, found, _ in seen if began > end), default=inf)
            return [state for state in states if least <= state.sequence <= most and (closed_from < end if state.closed else start < closed_by)]

        for line in reads:
            told = [line["reply"].get(name, False) for name in ("sequence", "balance", "available", "frozen", "closed")]
            possible = states[-1:] if line.get("last") else between(line["start"], line["end"])
            is_true = any(told == [one.sequence, one.balance, one.balance - sum(one.holds.values()), one.frozen, one.closed] and one.pockets.are_shown_by(line["reply"]) for one in possible)
            self.expect("G4 N42", is_true, "a read shows no state of its time", line, *possible[:3])

        for request in requests:
            if self.expect("N43", request.answers, "a key got no outcome", request):
                self.judge_request(request, debits.get(request.key), between(request.sent, request.answers[0]["end"]))
        places = [place for place, event in enumerate(events) if event["type"] == "closed"]
        sweeps = [place for place, event in enumerate(events) if is_debit(event) and event.get("closes")]
        in_place = all(states[place].balance == 0 and place <= min(sweeps, default=inf) + 1 for place in places)
        self.expect("N44", len(places) == bool(closings) and in_place, f"{account} has not one `closed`, just after its first sweep", places, sweeps)

    def judge_request(self, request: Request, debit: tuple[State, dict] | None, possible: list[State]) -> None:
        first, payment = request.answers[0], self.payment(request)
        reply, code = first["reply"], first["reply"].get("code")
        for line in request.answers[1:]:
            is_replay = line.get("replayed") or line["start"] < first["end"] or code
            self.expect("G3 N43", is_replay and all(line["reply"].get(name) == reply.get(name) for name in TOLD), "a retry is told something else", first, line)
        if debit and not code and request.undone and seconds(debit[1]["time"]) < self.lines["cut"][0]["until"]:
            is_same = all(line["reply"].get(name) == reply.get(name) for line in request.undone for name in ("code", "amount", "swept"))
            self.expect("N31 N43", is_same, "a payment from a window survived with another amount", first, *request.undone)
        if request.key in self.rebuilt:
            self.judge_rebuilt(request, debit, payment, possible)
        elif debit:
            self.judge_debit(request, *debit, payment)
        elif code == "unknown_payment":
            receipts = (line for line in self.requests[request.terms["refund_of"]].answers if line["status"] == 201)
            self.expect(request.promises, all(line["end"] > request.sent for line in receipts), "a confirmed payment is unknown", first)
        elif code == "unknown_pocket":
            made = {event.get("pocket") for chain in self.chains.values() for event in chain.get(request.payee, ())}
            self.expect("N52", request.terms.get("into", "main") not in made | {"main"}, "a pocket that was made first is unknown", first)
        elif code and payment is not None:
            self.expect(request.promises, any(code in rule(state, request, payment)[0] for state in possible), "a rejection was never true", first, *possible[:3])
        elif "closes" in request.terms:
            self.expect("N42", reply["swept"] == 0 and any(state.closed and not state.balance for state in possible), "a closing left money behind", first)
        elif not code:
            self.expect("G1", any(request.key in state.holds for state in possible), "a confirmed payment or hold is lost", first)

    def judge_debit(self, request: Request, state: State, entry: dict, payment: int | None) -> None:
        terms, reply = request.terms, request.answers[0]["reply"]
        codes, due = rule(state, request, inf if payment is None else payment)
        is_allowed = not codes and (-entry["amount"], entry["counterparty"]) == (due + request.fees, request.payee)
        self.expect("N42" if state.closed else request.promises, is_allowed, f"the rules gave {codes or due}", request, state, entry)
        told = {"swept": due} if "closes" in terms else {"amount": due, "sequence": entry["sequence"], "balance": entry["balance"], **terms}
        if "up_to" in terms:
            told["asked"] = request.amount
        if "partial" in terms and payment is not None:
            told["refundable"] = payment - state.refunds.get(terms["refund_of"], (0,))[0] - due
        self.judge_effects(request, state, entry, payment)
        is_repeated = all(reply.get(name) == value for name, value in told.items()) and all(entry.get(name) == value for name, value in terms.items())
        self.expect("N43", is_repeated, "an answer or an entry misstates its payment", told, reply, entry)

    def judge_effects(self, request: Request, state: State, entry: dict, payment: int | None) -> None:
        terms, total = request.terms, -entry["amount"]
        paid, drawn = total - request.fees, state.pockets.draw(total, terms)
        credited = {terms["into"]: paid} if "into" in terms else drawn if "closes" in terms else {}
        says_drawn, says_credited = state.pockets.must_say_drawn(terms) or drawn.keys() - {"main"}, credited.keys() - {"main"}
        if "refund_of" in terms and payment:
            sale = self.requests[terms["refund_of"]]
            left = payment - state.refunds.get(terms["refund_of"], (0,))[0]
            # A payment that a cut has undone may have drawn on other pockets the second time.
            credited = entry.get("credited", {}) if sale.undone else returned(sale.answers[0]["reply"], left - paid, left)
            says_credited = credited if sale.undone else sale.answers[0]["reply"].get("drawn", {}).keys() - {"main"}
        elif "refund_of" in terms:
            credited = says_credited = entry.get("credited", {})
        due = {
            "drawn": drawn if says_drawn else None,
            "excess": (state.pockets.beyond_hold(total, terms) or None) if says_drawn and "hold" in terms else None,
            "credited": credited if says_credited else None,
            "owed": (min(request.amount + request.fees, room_under(state, terms)) - total or None) if caps_of(terms) else None,
            "still_held": max(0, state.holds.get(terms["hold"], 0) - total) if "keep_rest" in terms else None,
        }
        for name, value in due.items():
            told = [entry] if "closes" in terms and name != "drawn" else [entry, request.answers[0]["reply"]]
            self.expect("N52" if name in ("drawn", "excess", "credited") else "N53", all(one.get(name) == value for one in told), f"{name} should be {value}", request, *told)

    def judge_rebuilt(self, request: Request, debit: tuple[State, dict] | None, payment: int | None, possible: list[State]) -> None:
        line = request.answers[0]
        if not self.expect("N49", debit, "a rebuilt payment has no debit", request):
            return
        (state, entry), reply = debit, line["reply"]
        if "closes" in request.terms and "code" in reply:  # The retries come after the pause, when none may close an account that has money.
            is_true = reply["code"] == "idempotency_conflict" and any(one.balance and not one.closed for one in possible if one.sequence > state.sequence)
        elif "closes" in request.terms:
            is_true = line.get("replayed") and reply.get("swept") == -entry["amount"] and any(one.closed for one in possible)
        elif len(entry.get("fees", ())) < len(request.terms.get("fees", ())):
            is_true = reply.get("code") == "idempotency_conflict"
        else:
            is_true = line.get("replayed") and reply.get("amount") == -entry["amount"] - request.fees
        if "partial" in request.terms and payment is not None:
            is_true = is_true and reply.get("refundable") == payment - state.refunds.get(request.terms["refund_of"], (0,))[0] + entry["amount"]
        self.expect("N49", is_true, "a rebuilt payment's retry is not answered by its credits", request, reply, entry)
        self.expect("N42", not state.closed or entry.get("closes"), "a closed account's rebuilt debit is no sweep", entry)


def judge(history: History, verdicts: Verdicts) -> None:
    lines = defaultdict(list)
    for line in history.lines["ruled"]:
        lines[line["was"]].append(line)
    if lines["books"]:
        Books(lines, verdicts).judge()
