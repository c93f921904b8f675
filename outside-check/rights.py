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


def allows(bearer, action):
    """A token that names its payers names one wallet: the one that `pay` pays from."""
    if bearer.get("payers") and "_from_" in action:
        return False
    return not {NEEDS[action], "admin"}.isdisjoint(bearer["scopes"])
