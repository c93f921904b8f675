"""Tokens allow what their scopes say and no more, from when they are made until they are revoked.

The documents let a node that missed a change be behind "until it hears from a node that knows". That is taken to end
`CATCH_UP` seconds after the change, or after the faults that kept the node from hearing.
"""

from math import inf

import rights
from judge.floods import is_shed
from judge.stalls import wake

CATCH_UP = 2.0
HANG_UP = 2.0
OLD_DISKS = ("roll_back", "power_cut_with_old_disk")  # may take a token that they had once heard revoked
LOST_DISKS = ("wipe", "corrupt", "remove", "power_cut_and_trust")  # take no token until they have heard of them all
WITH_TOKENS = ("transfer", "hold", "release", "freeze", "open")
POWER_LOST = ("power_cut", "reboot", "wipe_machine")
RESTARTS = (*OLD_DISKS, *LOST_DISKS, *POWER_LOST, "kill", "die", "terminate", "fail_sync", "storm")


def judge(history, verdicts):
    lines = history.lines
    made = {line["reply"]["id"]: line for line in lines["mint"] if line["status"] == 201}
    doubted, revoked = {}, {}
    for line in sorted(lines["revoke"], key=lambda line: line["start"]):
        doubted.setdefault(line["id"], line["start"])
        if line["status"] == 200:
            revoked.setdefault(line["id"], line)
    for line in lines["door"] + [line for kind in WITH_TOKENS for line in lines[kind] if "bearer" in line]:
        token, status = line["bearer"]["id"], status_of(line)
        if not status or is_put_off_at_the_door(line, lines["fault"]):
            continue
        scopes = "narrow" if line["action"] in rights.NARROW else "scopes"
        if token is None:
            verdicts.expect("strangers", status == 401, "a stranger was not turned away", line)
        elif token in revoked and knows(line, revoked[token], lines):
            verdicts.expect("revoked", status == 401, "a revoked token was not turned away", revoked[token], line)
        elif status == 401:
            if line["end"] < doubted.get(token, inf):
                sure = knows(line, made[token], lines, OLD_DISKS + LOST_DISKS)
                verdicts.expect("scopes", not sure, "a good token was turned away", made[token], line)
        elif rights.allows(line["bearer"], line["action"]):
            verdicts.expect(scopes, status != 403, "a token was denied what it allows", line)
            if (status == 422 or line["action"].startswith("open")) and {"read", "admin"}.isdisjoint(line["bearer"]["scopes"]):
                verdicts.expect("narrow", "balance" not in (line["reply"] or {}), "a token without `read` was told a balance", line)
        elif is_read_at_an_older_node(line, lines["program"]):
            continue
        elif not (line["action"].startswith("batch") and is_shed(line, lines["fault"])):
            verdicts.expect(scopes, status == 403, "a token did more than it allows", line)
    for line in lines["hang_up"]:
        undisturbed = not any(overlaps(line, fault) for fault in lines["fault"])
        if line["id"] in revoked and undisturbed and knows(line, revoked[line["id"]], lines):
            closed = line["end"] - line["start"] <= HANG_UP or died_with_its_machine(line, lines["fault"])
            verdicts.expect("revoked", closed, "a connection stayed open", line)
    for change in [*made.values(), *revoked.values()]:
        judge_unconfirmed(change, lines, verdicts)
    judge_limits(lines, verdicts)


def is_put_off_at_the_door(line, faults):
    """A node that has just started may not know whom to let in. It then lets in nobody, and looks at no request."""
    put_off = line["status"] == 503 and "has not heard from the others" in (line["reply"] or {}).get("detail", "")
    return put_off and any(fault["do"].startswith(RESTARTS) and overlaps(line, fault) for fault in faults)


def died_with_its_machine(line, faults):
    """A power cut closes nothing. It must have come since the connection was used, and the node must prove to lack it."""
    cuts = [fault for fault in faults if fault["do"].startswith(POWER_LOST) and line["node"] in fault["nodes"]]
    return line.get("dead") and any(line["used"] < cut["until"] and cut["at"] < line["start"] for cut in cuts)


def is_read_at_an_older_node(line, programs):
    """During an upgrade a node keeps its own version's promises, and in the release before, a token's payers did not limit its reads."""
    if not programs or rights.NEEDS.get(line["action"]) != "read" or "read" not in line["bearer"]["scopes"]:
        return False
    own = [it for it in programs if it["node"] == line["node"] and it["at"] < line["end"]]
    return not (own and own[-1]["is_newer"] and own[-1]["at"] < line["start"])


def judge_unconfirmed(change, lines, verdicts):
    """Being listed excuses a node, so it may be listed only if something ailed it, or the node that was asked."""
    loads = [fault for fault in lines["fault"] if fault["scope"] == "load"]
    strained = any(load["at"] < change["end"] and change["start"] < wake(load) for load in loads)
    for node in lines["node"]:
        listed = node["addr"] in change["reply"]["unconfirmed"]
        ends = (change, {**change, "node": node["name"]})
        ailed = any(overlaps(end, fault) for end in ends for fault in lines["fault"] + lines["absence"])
        verdicts.expect("revoked", not listed or ailed or strained, f"{node['name']} was needlessly unconfirmed", change)


def judge_limits(lines, verdicts):
    for line in lines["crowd"]:
        # The documents name no burst. A second's worth is allowed, and as much again for a node that restarts.
        starts = 1 + sum(len(fault.get("blows", [0])) for fault in lines["fault"] if overlaps(line, fault))
        most = line["rate"] * (line["end"] - line["start"] + starts) + 1
        verdicts.expect("limits", line["statuses"].count(200) <= most, "a token outran its rate", line)
    for line in lines["without_tls"]:
        verdicts.expect("strangers", line["status"] in (0, 400), "a node served without TLS 1.3", line)


def status_of(line):
    """A batch may be refused as a whole, or by the outcome of its one transfer."""
    outcomes = (line["reply"] or {}).get("outcomes")
    return outcomes[0]["status"] if outcomes else line["status"]


def overlaps(line, fault):
    return line["node"] in fault["nodes"] and fault["at"] < line["end"] and line["start"] < fault["until"] + CATCH_UP


def knows(line, change, lines, forgetful=OLD_DISKS):
    """Whether the node that `line` went to had to know of the change by then."""
    if line["start"] < change["end"]:
        return False
    near = [fault for fault in lines["fault"] if overlaps(line, fault)]
    if any(fault["do"].startswith(forgetful) for fault in near):
        return False
    address = next(node["addr"] for node in lines["node"] if node["name"] == line["node"])
    if address not in change["reply"]["unconfirmed"]:
        return True
    return not near and line["start"] > change["end"] + CATCH_UP
