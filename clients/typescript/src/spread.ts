/**
 * Chooses the node that each batch goes to first. It is of the client's own zone if it can be.
 *
 * Invariant: a node is chosen only if it has lately answered a batch or a greeting, so its connection is open.
 */

import { type Nodes, REST_MS } from "./nodes.js";

const MAX_NODES = 8;

/** A node stays in use for this long after its last answer. */
const IDLE_TIMEOUT_MS = 5_000;

/** The time between one trial of a node and the next. */
const TRIAL_INTERVAL_MS = 100;

export class Spread {
  /** When each node in use last answered. The one whose turn it is comes first. */
  readonly #inUse = new Map<string, number>();
  /** A node that has failed is not tried for a while, since it may answer a greeting and still reach no shard. */
  readonly #restsUntil = new Map<string, number>();
  #nextTrial = -Infinity;

  constructor(private readonly nodes: Nodes) {}

  choose(): string | undefined {
    const nearby = this.nodes.nearby();
    this.#tryAnother(nearby);
    for (const [node, answered] of this.#inUse) {
      this.#inUse.delete(node);
      if (performance.now() < answered + IDLE_TIMEOUT_MS && nearby.includes(node)) {
        this.#inUse.set(node, answered);
        return node;
      }
    }
  }

  note(node: string, hasAnswered: boolean): void {
    if (hasAnswered) {
      this.#inUse.set(node, performance.now());
    } else {
      this.#inUse.delete(node);
      this.#restsUntil.set(node, performance.now() + REST_MS);
    }
  }

  #tryAnother(nodes: readonly string[]): void {
    const now = performance.now();
    if (now < this.#nextTrial || this.#inUse.size >= MAX_NODES) return;
    this.#nextTrial = now + TRIAL_INTERVAL_MS;
    const unused = nodes.filter((node) => !this.#inUse.has(node) && (this.#restsUntil.get(node) ?? now) <= now);
    const node = unused.at(Math.random() * unused.length);
    if (node) void this.nodes.greet(node).then((serves) => serves && this.note(node, true));
  }
}
