/** How a call can fail. A call that takes a key returns these inside `Unknown`, and every other call throws them. */

import type { Code, Problem, Unsearched } from "./models.js";

/** A node answered with a problem that waiting will not mend. It says nothing about earlier attempts. */
export class Refused extends Error {
  override readonly name = "Refused";
  readonly code: Code;

  constructor(
    readonly problem: Problem,
    readonly replayed = false,
  ) {
    super(`${problem.code}: ${problem.detail}`);
    this.code = problem.code;
  }
}

/** No node could answer before the deadline. The call may have taken effect, and it is safe to repeat. */
export class NoAnswer extends Error {
  override readonly name = "NoAnswer";
}

/** A search has not covered all of the history, so a transfer that it has not given may still exist. */
export class Incomplete extends Error {
  override readonly name = "Incomplete";

  constructor(readonly unsearched: Unsearched) {
    super(`not searched before ${unsearched.until}: ${unsearched.detail}`);
  }
}
