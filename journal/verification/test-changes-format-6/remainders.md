# Tests of what is left of two bugs

In `forks.rs`, the body of `fork_among` is now `fork_losing`, which is told what change the fork loses. The existing tests have the same steps, seeds and assertions.
