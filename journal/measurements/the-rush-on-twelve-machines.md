# The production rush on twelve machines

## The question

On 32 cores, `production-rush` fills the machine, and [nearly all of its tail is the generator's own lag](after-the-second-pass.md#one-run-each-of-a7d0b679).
What does a moving payer wait when each of the 12 nodes has a machine, and the callers have cores to spare? The scenario fixes the number of servers.
