"""Reads account 1 with timeouts that never end, which a long outage also leads to. The arguments are a node and a token."""

import math
import sys

from pennyrail import Client

with Client([sys.argv[1]], sys.argv[2], timeout=math.inf, attempt_timeout=math.inf) as client:
    assert client.account("1") is not None
