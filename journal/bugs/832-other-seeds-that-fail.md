# 832. Seeds that fail

[The last check](../verification/the-last-check.md#the-seeds) lists them.
