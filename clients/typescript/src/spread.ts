/**
 * Chooses the node that each batch goes to first.
 *
 * Invariant: a node is chosen only if it has lately answered a batch, so its connection is open. An empty batch tries
 * each other node, and no payment waits to learn that one is silent.
 */

const MAX_NODES = 8;

/** A node stays in use for this long after its last answer. */
const IDLE_TIMEOUT_MS = 5_000;

/** The time between one trial of a node and the next. */
const TRIAL_INTERVAL_MS = 100;

/** A node that has failed is not tried for this long, since it may answer an empty batch and still reach no shard. */
const REST_MS = 10_000;

export class Spread {
  /** When each node in use last answered. The one whose turn it is comes first. */
  readonly #inUse = new Map<string, number>();
  readonly #restsUntil = new Map<string, number>();
  #nextTrial = -Infinity;

  choose(): string | undefined {
    for (const [node, answered] of this.#inUse) {
      this.#inUse.delete(node);
      if (performance.now() < answered + IDLE_TIMEOUT_MS) {
        this.#inUse.set(node, answered);
        return node;
      }
    }
  }

  nodeToTry(nodes: readonly string[]): string | undefined {
    const now = performance.now();
    if (now < this.#nextTrial || this.#inUse.size >= MAX_NODES) return;
    this.#nextTrial = now + TRIAL_INTERVAL_MS;
    const unused = nodes.filter((node) => !this.#inUse.has(node) && (this.#restsUntil.get(node) ?? now) <= now);
    const node = unused.at(Math.random() * unused.length);
    if (node) this.#restsUntil.set(node, now + REST_MS);
    return node;
  }

  note(node: string, hasAnswered: boolean): void {
    if (hasAnswered) {
      this.#inUse.set(node, performance.now());
    } else {
      this.#inUse.delete(node);
      this.#restsUntil.set(node, performance.now() + REST_MS);
    }
  }
}
