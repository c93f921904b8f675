"""The Python client of Pennyrail. Start at `Client` or `AsyncClient`. `pennyrail.models` types requests and answers."""

from .client import AsyncClient, Client
from .errors import Error, Incomplete, NoAnswer, Refused
from .keys import key_for, new_key
from .outcomes import Committed, Conflict, Outcome, Rejected, Unknown

__all__ = [
    "AsyncClient",
    "Client",
    "Committed",
    "Conflict",
    "Error",
    "Incomplete",
    "NoAnswer",
    "Outcome",
    "Refused",
    "Rejected",
    "Unknown",
    "key_for",
    "new_key",
]
