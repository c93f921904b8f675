/**
 * Sends a busy caller's transfers, holds, releases, openings, reads and look-ups in batches.
 *
 * Invariant: no call waits for another's answer. It waits only for the next request of its lane to leave, which is at once
 * if none is on its way.
 */

import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";

import { Batch, type Ending } from "./batch.js";
import type { Lane, Limits } from "./connections.js";
import { NoAnswer, Refused } from "./errors.js";
import type { Answer, Result } from "./judging.js";
import { ACCOUNT } from "./leaders.js";
import type { Spread } from "./spread.js";
import type { Call, Transport } from "./transport.js";

/**
 * Requests leave this far apart for each that is on its way. So the slower the answers, the fuller the batches, and
 * the number of connections grows only with the square root of a stall.
 */
const SPACING_MS = 0.25;

/** The paths that a batch takes, with any method that the calls which gather use. None has a character that JSON escapes. */
const BATCHED = new RegExp(`^/v1/(?:transfers|holds|accounts/${ACCOUNT}(?:/(?:holds|transfers)/[0-9a-fA-F-]{36})?)$`);

/** A node takes 16 KiB in a body, and a character has three bytes at most. */
const MAX_LENGTH = 5_000;

function inBatch({ method, path, key, text }: Call): string | undefined {
  const json = `{"method":"${method}","path":"${path}"${key === undefined ? "" : `,"key":${JSON.stringify(key)}`}${text ? `,"body":${text}` : ""}}`;
  return json.length <= MAX_LENGTH ? json : undefined;
}

/** Of one lane's calls. */
export class Gatherer {
  /** The batches that have yet to leave, by whether their calls wait for credits. A proxy may hold a whole answer back. */
  readonly #filling = new Map<boolean, Batch>();
  #requests = 0;
  #lastLeft = -Infinity;

  constructor(
    private readonly transport: Transport,
    private readonly spread: Spread,
    private readonly lane: Lane,
  ) {}

  /** Returns a success, or throws `Refused` or `NoAnswer`. */
  async send<T>(call: Call, settles = false): Promise<Answer<T>> {
    if (!BATCHED.test(call.path)) return this.transport.send(call);
    const [began, leaves] = [performance.now(), this.#lastLeft + this.#requests * SPACING_MS];
    const json = this.#filling.has(settles) || began < leaves ? inBatch(call) : undefined;
    const ending = json ? await this.#join(call, json, settles, leaves) : { isRetry: false };
    if (ending instanceof Error) throw ending;
    return "isRetry" in ending ? this.#counted(this.transport.send(call, began, ending.isRetry)) : (ending as Answer<T>);
  }

  #join(call: Call, json: string, settles: boolean, leaves: number): Promise<Ending> {
    return new Promise((resolve) => {
      if (this.#filling.get(settles)?.add({ json, call, resolve })) return;
      const batch = new Batch(this.lane, performance.now());
      batch.add({ json, call, resolve });
      this.#filling.set(settles, batch);
      void this.#fill(batch, settles, leaves - batch.began);
    });
  }

  #counted<T>(request: Promise<T>): Promise<T> {
    this.#requests++;
    this.#lastLeft = performance.now();
    return request.finally(() => this.#requests--);
  }

  async #fill(batch: Batch, settles: boolean, forMs: number): Promise<void> {
    // A timer takes a millisecond at least.
    await (forMs < 0.5 ? nextTurn() : sleep(forMs));
    if (this.#filling.get(settles) === batch) this.#filling.delete(settles);
    // By itself it can go to its leader.
    if (batch.open.size === 1) return batch.end({ isRetry: false });
    const attempt = async (node: string, limits: Limits): Promise<Result<unknown>> => {
      const before = batch.open.size;
      const result = await batch.attempt(this.transport, node, limits);
      const isUseless = "reason" in result || (result instanceof Refused && result.code === "unauthorized");
      this.spread.note(node, batch.open.size < before || !isUseless);
      return result;
    };
    try {
      await this.#counted(this.transport.retry(attempt, { lane: this.lane, began: batch.began, chosen: this.spread.choose() }));
    } catch (error) {
      if (error instanceof Refused) batch.end(error.code === "unauthorized" ? error : { isRetry: batch.isRetry });
      else batch.end(error instanceof NoAnswer ? error : new NoAnswer(String(error)));
    }
  }
}
