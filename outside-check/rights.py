"""What a token allows, as docs/guides/secure.md has it."""

NEEDS = {
    "read": "read",
    "statement": "read",
    "metrics": "read",
    "pay": "pay",
    "pay_from_another": "pay",
    "batch_from_another": "pay",
    "pay_from_reserve": "reserve",
    "split": "admin",
    "list_tokens": "admin",
}
# Each of these needs a scope, and goes beyond one limit of a token that has that limit.
NARROW = {
    "fare": ("pay", None),
    "fare_from_a_stranger": ("pay", "payers"),
    "fare_to_a_stranger": ("pay", "payees"),
    "fee_to_a_stranger": ("pay", "payees"),
    "batch_with_a_fee_to_a_stranger": ("pay", "payees"),
    "dear_fare": ("pay", "max_amount"),
    "dear_with_its_fee": ("pay", "max_amount"),
    "hold": ("pay", None),
    "dear_hold": ("pay", "max_amount"),
    "hold_on_a_stranger": ("pay", "payers"),
    "release_on_a_stranger": ("pay", "payers"),
    "open": ("open", None),
    "open_a_stranger": ("open", "payers"),
    "freeze": ("freeze", None),
    "freeze_a_stranger": ("freeze", "payers"),
}


def allows(bearer, action):
    """A token that names its payers names one wallet: the one that `pay` pays from. The reads are of others."""
    if action in NARROW:
        scope, limit = NARROW[action]
        return scope in bearer["scopes"] and limit not in bearer
    if bearer.get("payers") and ("_from_" in action or NEEDS[action] == "read"):
        return False
    return not {NEEDS[action], "admin"}.isdisjoint(bearer["scopes"])
