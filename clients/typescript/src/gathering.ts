/**
 * Sends a busy caller's transfers in batches.
 *
 * Invariant: no transfer waits for another's answer. It waits only for the next request to leave, which is at once if
 * none is on its way.
 */

import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";

import { Batch, type Ending, TRANSFER } from "./batch.js";
import type { Limits } from "./connections.js";
import { encode, TRANSFER_FIELDS, withOwnFields } from "./encoding.js";
import { NoAnswer, Refused } from "./errors.js";
import type { Answer, Result } from "./judging.js";
import type { NewTransfer, Transfer } from "./models.js";
import { Spread } from "./spread.js";
import type { Transport } from "./transport.js";

/**
 * Requests leave this far apart for each that is on its way. So the slower the answers, the fuller the batches, and
 * the number of connections grows only with the square root of a stall.
 */
const SPACING_MS = 0.25;

/** How soon a node must answer an empty batch. */
const TRIAL_LIMITS: Limits = { timeoutMs: 2_000, addressTimeoutMs: 250 };

/** Outcomes name their keys in this form. */
const KEY = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}$/;

export class Gatherer {
  readonly #transport: Transport;
  readonly #spread = new Spread();
  /** The batches that have yet to leave, by what their transfers wait for. */
  readonly #filling = new Map<string, Batch>();
  #requests = 0;
  #lastLeft = -Infinity;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /** Returns a success, or throws `Refused` or `NoAnswer`. */
  async send(key: string, transfer: NewTransfer): Promise<Answer<Transfer>> {
    const began = performance.now();
    transfer = withOwnFields(transfer, TRANSFER_FIELDS);
    const { wait = "settled" } = transfer;
    const leaves = this.#lastLeft + this.#requests * SPACING_MS;
    const isPlain = !("id" in transfer || "toJSON" in transfer);
    const fits = (wait === "settled" || wait === "committed") && isPlain && KEY.test(key);
    if (fits && (this.#filling.has(wait) || began < leaves)) {
      const json = encode({ id: key, ...transfer, wait: undefined });
      const ending = await this.#join(wait, key, json, leaves);
      if (ending instanceof Error) throw ending;
      if (ending) return ending as Answer<Transfer>;
      // The caller may have changed its object since the call.
      transfer = { ...JSON.parse(json), id: undefined, wait };
    }
    return this.#counted(this.#transport.send("POST", "/v1/transfers", TRANSFER, transfer, key, { about: key, lane: "transfers", began }));
  }

  #join(wait: string, key: string, json: string, leaves: number): Promise<Ending> {
    return new Promise((resolve) => {
      if (this.#filling.get(wait)?.add(key, { json, resolve })) return;
      const batch = new Batch(wait, performance.now());
      batch.add(key, { json, resolve });
      this.#filling.set(wait, batch);
      void this.#fill(batch, leaves - batch.began);
    });
  }

  #counted<T>(request: Promise<T>): Promise<T> {
    this.#requests++;
    this.#lastLeft = performance.now();
    return request.finally(() => this.#requests--);
  }

  async #fill(batch: Batch, forMs: number): Promise<void> {
    // A timer takes a millisecond at least.
    await (forMs < 0.5 ? nextTurn() : sleep(forMs));
    if (this.#filling.get(batch.wait) === batch) this.#filling.delete(batch.wait);
    const node = this.#spread.nodeToTry(this.#transport.nodes);
    if (node) void this.#tryNode(node);
    await this.#deliver(batch);
  }

  async #deliver(batch: Batch): Promise<void> {
    if (batch.open.size === 0) return;
    const attempt = async (node: string, limits: Limits): Promise<Result<unknown>> => {
      const before = batch.open.size;
      const result = await batch.attempt(node, this.#transport.headers, limits);
      const isUseless = "reason" in result || (result instanceof Refused && result.code === "unauthorized");
      this.#spread.note(node, batch.open.size < before || !isUseless);
      return result;
    };
    try {
      await this.#counted(this.#transport.retry(attempt, { lane: "transfers", began: batch.began, chosen: this.#spread.choose() }));
    } catch (error) {
      if (!(error instanceof Refused)) batch.end(error instanceof NoAnswer ? error : new NoAnswer(String(error)));
      else if (error.code === "unauthorized") batch.end(error);
      else if (batch.open.size === 1) batch.end(null);
      else if (batch.sendAlone(error.problem.places)) await this.#deliver(batch);
      // One transfer may have got all refused. Halving finds it.
      else await Promise.all([batch.takeHalf(), batch].map((half) => this.#deliver(half)));
    }
  }

  async #tryNode(node: string): Promise<void> {
    const result = await new Batch("committed", 0).attempt(node, this.#transport.headers, TRIAL_LIMITS);
    this.#spread.note(node, "body" in result);
  }
}
