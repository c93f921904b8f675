"""Bad input is refused, no node stops by itself, and answers have the form in docs/reference/http.md."""

from ids import key_of
from judge.doors import is_put_off_at_the_door
from judge.floods import is_shed
from judge.verdicts import EXCHANGES

CODES = {
    400: {"invalid_request"},
    404: {"account_not_found", "not_found", "transfer_not_found", "hold_not_found"},
    409: {"conflict", "version_mismatch"},
    422: {"insufficient_funds", "unknown_account", "currency_mismatch", "idempotency_conflict", "account_frozen"}
    | {"hold_not_open", "too_many_holds", "unknown_payment", "already_refunded", "refund_exceeds_payment"},
    503: {"outcome_unknown", "unavailable"},
}


def judge(history, verdicts):
    lines = history.lines
    for line in lines["nonsense"]:
        if line["status"] and not is_put_off_at_the_door(line, lines["fault"]):
            verdicts.expect("input", line["status"] == 400, "bad input did not get a 400", line)
        if line["status"] == 400:
            advised = "with the same key" in line["reply"].get("detail", "")
            verdicts.expect("input", advised, "a 400 did not say to keep the key", line)
    for line in lines["transfer"]:
        verdicts.expect("reasons", line["status"] != 400, "a well-formed transfer got a 400", line)
    for line in lines["future"]:
        if line["status"] not in (0, 503):
            refused = (line["status"], line["reply"].get("code")) == (409, "id_in_future")
            verdicts.expect("input", refused, "a key from the future was not refused", line)
    for line in lines["bad_batch"]:
        if line["status"] and not is_shed(line, lines["fault"]) and not is_put_off_at_the_door(line, lines["fault"]):
            refused = (line["status"], line["reply"].get("code")) == (400, "invalid_batch")
            verdicts.expect("batches", refused, "a malformed batch was not refused", line)
    for line in lines["batch"]:
        if line["status"] == 200:
            in_order = [outcome["id"] for outcome in line["reply"]["outcomes"]] == line["keys"]
            verdicts.expect("batches", in_order, "the outcomes are not those of the batch", line)
        elif line["status"]:
            verdicts.expect("batches", line["status"] == 503, "a good batch was refused", line)
    for line in lines["died"]:
        verdicts.expect("input", False, "a node stopped by itself", line)
    for kind in EXCHANGES:
        for line in lines[kind]:
            if line["status"] >= 300 and not ("bearer" in line and line["status"] == 401):  # doors.py judges those
                known = line["reply"].get("code") in CODES.get(line["status"], ()) and line["reply"].get("detail")
                known = known or line["reply"].get("code") == "id_in_future" and line.get("misdated")  # ages.py judges those
                verdicts.expect("form", known, "an error is not as documented", line)
    for line in lines["transfer"]:
        if line["status"] == 201:
            echo = [line["reply"][field] for field in ("id", "from", "to", "amount")]
            asked = [line[field] for field in ("key", "payer", "payee", "amount")]
            verdicts.expect("form", echo == asked, "a receipt is for another transfer", line)
    for line in lines["read"]:
        if line["status"] == 200 and line.get("last"):
            name = line["account"]
            expected = {"id": name, "currency": history.accounts[name].currency, "key": f"{key_of(name):016x}"}
            verdicts.expect("form", expected.items() <= line["reply"].items(), "an account is misdescribed", line)
