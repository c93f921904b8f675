"""Account ids, their keys as docs/concepts/accounts-and-transfers.md defines them, and idempotency keys."""

import time
import uuid

MASK = 2**64 - 1


def mix(word):
    word = (word + 0x9E3779B97F4A7C15) & MASK
    word = ((word ^ word >> 30) * 0xBF58476D1CE4E5B9) & MASK
    word = ((word ^ word >> 27) * 0x94D049BB133111EB) & MASK
    return word ^ word >> 31


def key_of(account):
    number = uuid.UUID(account).int
    return mix(mix(number >> 64) ^ number & MASK)


def bits_of(account):
    return f"{key_of(account):064b}"


def new_account(rng):
    return str(uuid.UUID(int=rng.getrandbits(128), version=4))


def new_key(rng, age=0):
    millis = int((time.time() - age) * 1000)
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | rng.getrandbits(12) << 64 | 2 << 62 | rng.getrandbits(62)))
