"""The Python client of Pennyrail. Start at `Client`. The JSON of requests and answers is typed in `pennyrail.models`."""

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
