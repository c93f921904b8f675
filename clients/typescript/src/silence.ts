/**
 * Tells a node that is silent from a call that is slow, and from a stall of all nodes or of this process.
 *
 * Invariant: a node is given up only if another has just served, and it has itself said nothing since, though it owes a sign
 * of life that needs no shard. So waiting for a dead shard, or through a stall, repeats no call.
 *
 * That sign is the *pulse* that a node gives once for each slow request. A node that is not known to give them is greeted.
 */

import { setTimeout } from "node:timers/promises";

import type { Contact } from "./connections.js";

/** For how long a node may be quiet before it is doubted, and then again before it is given up. For a distant node it is twice its quickest answer. */
export const MIN_PATIENCE_MS = 60;

/** A node gives a request its pulse after this long. */
const PULSE_DELAY_MS = 40;

/** A wait takes so many turns at least, so a process that is short of time has read what has come before it judges. */
const STEPS = 8;

const sleep = (ms: number): Promise<void> => setTimeout(ms, undefined, { ref: false });

export interface Roll {
  patienceMs(node: string): number;
  /** No node is doubted until then. */
  readonly calmUntil: number;
  greet(node: string): void;
  greetWitnesses(node: string): void;
  /** Another node that has served since then. */
  witness(node: string, since: number): string | undefined;
  giveUp(node: string, witness: string): void;
}

/** Watches one node while requests wait for it. */
export class Watch {
  #requests = 0;
  /** When the latest request began, and the first since the node was last heard. */
  #asked = 0;
  #owedSince = 0;
  #isRunning = false;

  constructor(
    private readonly roll: Roll,
    private readonly node: string,
    private readonly contact: Contact,
  ) {}

  async over<T>(request: Promise<T>): Promise<T> {
    this.#asked = performance.now();
    if (this.#requests++ === 0 || this.#owedSince <= this.contact.heard) this.#owedSince = this.#asked;
    if (!this.#isRunning) void this.#run();
    try {
      return await request;
    } finally {
      this.#requests--;
    }
  }

  /** When the requests that are under way left. Nothing if their pulses cannot be counted on. */
  #timesForPulses(): number[] | undefined {
    const sent = [...this.contact.sent.values()];
    return this.contact.pulses && sent.every((time) => time !== null) ? sent : undefined;
  }

  /** When the node will have been quiet for too long. */
  #due(): number {
    const [{ heard }, { calmUntil }, sent] = [this.contact, this.roll, this.#timesForPulses()];
    const patienceMs = this.roll.patienceMs(this.node);
    if (sent?.length) return Math.max(calmUntil, Math.max(heard, sent.find((time) => heard < time + PULSE_DELAY_MS) ?? Infinity) + patienceMs);
    // While only old requests wait, it is asked ever more seldom.
    return Math.max(calmUntil, this.#owedSince > heard ? this.#owedSince + patienceMs : heard + Math.max(patienceMs, heard - this.#asked));
  }

  async #run(): Promise<void> {
    this.#isRunning = true;
    while (this.#requests > 0) {
      const leftMs = this.#due() - performance.now();
      await (leftMs > 0 ? sleep(Math.min(leftMs, this.roll.patienceMs(this.node))) : this.#callTheRoll());
    }
    this.#isRunning = false;
  }

  async #callTheRoll(): Promise<void> {
    const [began, roll, node] = [performance.now(), this.roll, this.node];
    const patienceMs = roll.patienceMs(node);
    const isCleared = (): boolean => this.#due() > began || this.#requests === 0;
    roll.greetWitnesses(node);
    await wait(patienceMs, () => isCleared() || roll.witness(node, began) !== undefined);
    const witness = roll.witness(node, began);
    if (isCleared() || !witness) return;
    if (!this.#timesForPulses()) roll.greet(node);
    await wait(patienceMs, isCleared);
    if (isCleared()) return;
    roll.giveUp(node, witness);
    await sleep(patienceMs / STEPS);
  }
}

async function wait(ms: number, isOver: () => boolean): Promise<void> {
  for (let step = 0; step < STEPS; step++) {
    await sleep(ms / STEPS);
    if (isOver()) return;
  }
}
