# One build for all the planted bugs

**The problem.** `plant` edited a copy of the tree for each bug, and built it again. Nearly all of the 321 bugs are in `ledger` or `node`, under everything else, so each cost minutes of CPU before any test ran.
They were never run whole while format 4 was written. One, `edit-of-a-stale-policy`, had stopped compiling, and nobody knew.

## Options

| option | verdict |
| --- | --- |
| A build for each bug, on more machines | It was the old way, with `--part`. |
| Switches in the product's source, behind a feature | Not tried. No build of the product may be able to turn a bug on. |
| Several bugs in one build, all on | Not tried. One can hide another, and a failure does not say which it caught. |
| **A mutant schema, in the copy** | Chosen. Each function that a bug edits gets one more body, and a variable of the environment chooses among them. |

Whole bodies are switched, so an edit may be any text inside one. Of 321 bugs, 316 fitted as they were. Two added a function, which `adds` does.
Three changed a signature, the order of a struct's fields, or another file's constant, and were quoted anew with the same effect.

**What went wrong.** With `#[inline(always)]` kept, `ledger` took over three minutes of CPU, most likely since the variants of functions that call each other multiply. The copy has plain `#[inline]` in the files that it edits.

## The order of the trials

A trial is one test, or ten seeds, in a process of its own. A failure counts only if the same test or seed passes with no switch on.
Every bug has its first trial before any has its second, so a limit of time leaves only the hard ones without a verdict. The test that last caught a bug is recorded, and goes first.
Seeds are not recorded, since any change to the code deals them anew. Expected failures are no trials: a bug that merely changes the course of a run can make one pass.
