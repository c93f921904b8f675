# Sizing the fleet by its total load

**The question for separate machines.** With no settings, does a machine of one core measure its own capacity well enough to keep its p99, and on how many machines? The simulator cannot say: it has no kernel, and its costs are our guesses.
