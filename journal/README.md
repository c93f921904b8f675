# The journal

One file for each decision that shaped the ledger: the problem, what was tried, the numbers, and why one option
won. Wrong guesses stay in. Start with [main-job.md](main-job.md).
