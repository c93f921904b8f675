"""Idempotency keys. A caller either stores a random one before it pays, or derives one from what it has stored."""

import hashlib
import secrets
import time
from datetime import UTC, datetime, timedelta

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def new_key() -> str:
    """A fresh key. Make one for each payment, and store it before the first attempt."""
    return _uuid_v7(time.time_ns() // 1_000_000, secrets.token_bytes(16))


def key_for(order: str, created: datetime) -> str:
    """The key of one of the caller's own orders. It is the same in every process, language and release.

    `created` must be the time stored with the order, to the millisecond: any other gives another key, and pays again.
    """
    if created.utcoffset() is None:
        raise ValueError("`created` has no time zone, so its key would differ from one machine to another")
    return _uuid_v7((created - _EPOCH) // timedelta(milliseconds=1), hashlib.sha256(order.encode()).digest())


def _uuid_v7(milliseconds: int, bits: bytes) -> str:
    key = bytearray(milliseconds.to_bytes(6, "big") + bits[6:16])
    key[6] = key[6] & 0x0F | 0x70  # the version
    key[8] = key[8] & 0x3F | 0x80  # the variant
    text = key.hex()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"
