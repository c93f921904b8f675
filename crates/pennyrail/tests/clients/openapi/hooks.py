"""The rules that JSON Schema cannot state. A request that breaks one may get a 400, though it fits the description."""

import re
import uuid
from datetime import datetime, timezone
from urllib.parse import unquote

import schemathesis
from schemathesis.core.failures import AcceptedNegativeData
from schemathesis.openapi.checks import RejectedPositiveData

RESERVES = 0x5245_5345_5256_0045
CASHIERS = 0x4341_5348
SEARCH = "GET /v1/transfers/search"
CLOSING = "POST /v1/accounts/{id}/close"
POCKET = "PUT /v1/accounts/{id}/pockets/{name}"


def number(account):
    if account.startswith("cashier:"):  # the payee chooses it, and no drawn id is that one
        return None
    if account.startswith("reserve:"):
        return RESERVES << 64 | int.from_bytes(account.removeprefix("reserve:").encode())
    return int(account) if account.isdigit() else uuid.UUID(account).int


def named(case):
    return number(unquote(case.path_parameters["id"]))


def is_the_ledgers_own(account):
    return account >> 64 == RESERVES or account >> 96 == CASHIERS


def breaks_a_rule_of_finding(case):
    query, body = case.query or {}, case.body if isinstance(case.body, dict) else {}
    labels = body.get("labels") or {}
    values = [*labels.values(), (query.get("label") or "").partition("=")[2]]
    return (
        (query.get("at") and datetime.fromisoformat(query["at"].upper()) >= datetime.now(timezone.utc))
        or (case.operation.label == SEARCH and sum(bool(query.get(it)) for it in ("key", "reference", "rejected")) != 1)
        or len((query.get("reference") or "").encode()) > 64
        or any(len(value.encode()) > 128 for value in values)
        # The description gives these two in words only.
        or len(labels) > 8
        or not all(re.fullmatch("[a-z][a-z0-9_.-]{0,31}", name) for name in labels)
    )


def breaks_a_rule(case):
    body = case.body if isinstance(case.body, dict) else {}
    objects = [body, case.path_parameters or {}, *body.get("transfers", [])]
    fees = body.get("fees") or []
    objects += [fee for fields in objects for fee in fields.get("fees") or []]
    caps = [fields["cap"] for fields in objects if fields.get("cap")]
    caps += [cap for fields in objects for cap in fields.get("caps") or []]
    objects += caps
    draw, cap_names = body.get("draw") or [], [cap["name"] for cap in body.get("caps") or []]
    accounts = (body.get("payers") or []) + (body.get("payees") or [])
    query = case.query or {}
    times = [datetime.fromisoformat(query[end].upper()) for end in ("since", "until") if query.get(end)]
    values = [value for fields in objects for value in fields.values()] + accounts
    needs_a_paying_scope = body.get("payees") or body.get("max_amount") or "balance" in body.get("scopes", [])
    return (
        # To JSON Schema 250.0 is an integer. To us it is a caller who may mean pounds, not pence.
        any(isinstance(value, float) for value in values)
        or any(re.fullmatch("[0-9]{39}", str(value)) and int(value) >> 128 for value in values)
        or any(len(str(fields.get("reference")).encode()) > 64 for fields in objects)  # a schema counts characters
        or any(len(cap["name"].encode()) > 32 for cap in caps)
        or (body.get("partial") and not body.get("refund_of"))
        or (body.get("keep_rest") and not body.get("hold"))
        or (body.get("into") and body.get("refund_of"))
        or (body.get("cap") and body.get("caps"))
        or any(len(set(names)) < len(names) for names in (draw, cap_names))
        or ("replaces" in body and str(body["replaces"]).lower() == case.headers["Idempotency-Key"].lower())
        or "cursor" in query  # only one that the ledger gave is good
        or times != sorted(times)
        or len(accounts) > 100
        or ("admin" in body.get("scopes", []) and bool(accounts or body.get("max_amount") or body.get("expires_at")))
        or (body.get("expires_at") and datetime.fromisoformat(body["expires_at"].upper()) <= datetime.now(timezone.utc))
        or ("feed" in body.get("scopes", []) and bool(accounts))
        or (needs_a_paying_scope and not {"pay", "reserve"} & set(body.get("scopes", [])))
        or ("from" in body and any(number(body["from"]) == number(leg["to"]) for leg in [body, *fees]))
        or sum(leg.get("amount", 0) for leg in [body, *fees]) >> 53
        or (case.operation.label in ("PUT /v1/accounts/{id}", POCKET, CLOSING) and is_the_ledgers_own(named(case)))
        or breaks_a_rule_of_finding(case)
        or (case.operation.label == CLOSING and named(case) == number(body["sweep_to"]))
    )


@schemathesis.hook
def before_call(context, case, kwargs):
    # The examples' payer must stay open, or no later payment would be paid.
    if case.operation.label == CLOSING and case.path_parameters.get("id") == "1001":
        case.path_parameters["id"] = "1000"


@schemathesis.hook
def filter_failure(context, failure, case, response):
    # Schemathesis does not count a 413 as a refusal, though it is the documented one for a batch over 256,000 bytes.
    if isinstance(failure, AcceptedNegativeData) and response.status_code == 413:
        return len(response.request.body) <= 256_000
    # A batch refuses each transfer by itself, in that transfer's outcome.
    if isinstance(failure, AcceptedNegativeData) and case.path == "/v1/transfers/batch" and response.status_code == 200:
        pairs = zip(case.body["transfers"], response.json()["outcomes"], strict=True)
        crowded = [outcome for transfer, outcome in pairs if len(transfer.get("draw") or []) > 9 or len(transfer.get("caps") or []) > 4]
        return not crowded or any(outcome["status"] != 400 for outcome in crowded)
    return not (isinstance(failure, RejectedPositiveData) and response.status_code == 400 and breaks_a_rule(case))
