import type { NoAnswer, Refused } from "./errors.js";
import type { Problem, RejectionCode } from "./models.js";

/** What can become of a key. Only after `Rejected` is it safe to pay again with a new one. */
export type Outcome<T> = Committed<T> | Rejected | Conflict | Unknown;

/** It has been done, exactly once. */
export interface Committed<T> {
  kind: "committed";
  value: T;
  /** An earlier attempt did it. */
  replayed: boolean;
}

/** This key has not moved money and never will. To try again, mend the cause and take a new key. */
export interface Rejected {
  kind: "rejected";
  code: RejectionCode;
  problem: Problem;
  /** An earlier attempt was given this rejection. */
  replayed: boolean;
}

/** The key was used with other contents, and may have paid with those. Ask `Client.lookUp` before paying again. */
export interface Conflict {
  kind: "conflict";
  problem: Problem;
}

/** It may have been done, or may be yet. Send it again with the same key, after mending whatever was `Refused`. */
export interface Unknown {
  kind: "unknown";
  cause: NoAnswer | Refused;
}
