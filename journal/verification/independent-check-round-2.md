# The check from outside, second round

The runs are under way. [The first round](independent-check.md) has the method.
