"""The Python client of Pennyrail. Start at `Client`. Requests and answers are typed in `pennyrail.models`."""

from .client import Client
from .errors import Error, NoAnswer, Refused
from .keys import key_for, new_key
from .outcomes import Committed, Conflict, Outcome, Rejected, Unknown

__all__ = [
    "Client",
    "Committed",
    "Conflict",
    "Error",
    "NoAnswer",
    "Outcome",
    "Refused",
    "Rejected",
    "Unknown",
    "key_for",
    "new_key",
]
