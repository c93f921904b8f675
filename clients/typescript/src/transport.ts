/**
 * Sends a request to one node after another, until one of them answers it.
 *
 * Invariant: every attempt has the same key and the same bytes, and only what has the ledger's own form counts as an
 * answer: a success with its call's fields, or a problem with a known code and that code's status. So a proxy's own
 * page is never taken for a success or a rejection, and neither is a later version's code or the outcome of another key.
 * A refusal says whether an earlier attempt may have reached a node, which may act on it yet.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { exchange, type HttpRequest, type HttpResponse, isConnectError } from "./connections.js";
import { NoAnswer, Refused } from "./errors.js";
import { type Problem, STATUSES } from "./models.js";

/** The statuses after which another node, or the same one later, may answer differently. */
const TRANSIENT = [408, 429, 503];

/** The bounds of the exponential backoff between rounds over the nodes. */
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;

/** Node.js gives one address up before it tries the next. So their time doubles with each round, or a distant one would never connect. */
const MIN_ADDRESS_TIMEOUT_MS = 250;
const MAX_ADDRESS_TIMEOUT_MS = 4_000;

/** The longest that a timer can wait. A longer one would fire at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface Options {
  /** For how long a call is retried. The default is 10,000. */
  timeoutMs?: number;
  /** How long a node is given at first, before the next is asked. The default is 2,000. */
  attemptTimeoutMs?: number;
}

export interface Answer<T> {
  body: T;
  replayed: boolean;
}

/** The fields that a call's success has, or null if it has no body. */
export type Form = readonly string[] | null;

interface Failure {
  reason: string;
  retryAfterMs: number;
  wasNotSent?: boolean;
  isFromNode?: boolean;
}

interface Expectations {
  /** Whether a success must have the key as its id. */
  isNamed?: boolean;
  /** How long a sound node may itself wait. */
  nodeWaitMs?: number;
  /** Whether an earlier attempt may be the reason why the token is refused, which is then no answer. */
  mayEndToken?: boolean;
}

/** A refusal that came after an attempt which may have taken effect, or may yet. */
export class RefusedRetry extends Refused {}

export class Transport {
  /**
   * The node that last answered, and then the others in the order in which they are asked. It keeps its place when it is
   * silent, since the request may be what is slow. Calls share the list, so it is replaced, and never changed in place.
   */
  #nodes: readonly string[];
  /**
   * Whether a call with no time for two nodes has run out of it since the last answer. Half of the calls then ask the
   * first node last. They are chosen by chance, so that no pattern of calls keeps in step with the choice.
   */
  #suspectsFirst = false;
  readonly #token: string;
  readonly #timeoutMs: number;
  readonly #attemptTimeoutMs: number;

  constructor(nodes: readonly string[], token: string, { timeoutMs = 10_000, attemptTimeoutMs = 2_000 }: Options) {
    if (nodes.length === 0 || !nodes.every((node) => /^https?:\/\/[^\s,?#]+$/.test(node.trim()))) {
      throw new TypeError("give a list of one or more nodes, each like http://127.0.0.1:7101");
    }
    this.#nodes = nodes.map((node) => node.trim().replace(/\/+$/, ""));
    this.#token = token.trim();
    this.#timeoutMs = timeoutMs;
    this.#attemptTimeoutMs = attemptTimeoutMs;
  }

  /** Returns a success, or throws `Refused` or `NoAnswer`. */
  async send<T>(method: string, path: string, form: Form, body?: object, key?: string, expected: Expectations = {}): Promise<Answer<T>> {
    const { isNamed = true, nodeWaitMs = 0, mayEndToken = false } = expected;
    const headers = new Headers({ Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" });
    // Some firewalls refuse a request that names no user agent.
    headers.set("User-Agent", "pennyrail");
    if (key !== undefined) headers.set("Idempotency-Key", key);
    const request = { method, headers, body: JSON.stringify(body) };

    const deadline = performance.now() + this.#timeoutMs;
    let attemptTimeoutMs = this.#attemptTimeoutMs + nodeWaitMs;
    let backoffMs = MIN_BACKOFF_MS;
    let addressTimeoutMs = MIN_ADDRESS_TIMEOUT_MS;
    let reason = "no node was asked";
    // The last reason that a node itself gave for waiting. It says more than a later silence, or refusal of the token.
    let excuse: string | undefined;
    let isRetry = false;
    const isBrief = this.#timeoutMs < 2 * attemptTimeoutMs;
    const skipped = this.#suspectsFirst && Math.random() < 0.5 ? 1 : 0;
    for (;;) {
      let retryAfterMs = 0;
      let unauthorized: Refused | undefined;
      let isUnsure = false;
      for (const node of [...this.#nodes.slice(skipped), ...this.#nodes.slice(0, skipped)]) {
        const leftMs = deadline - performance.now();
        if (leftMs <= 0) {
          this.#suspectsFirst ||= isBrief;
          throw new NoAnswer(`no answer in ${this.#timeoutMs} ms; ${withExcuse(reason, excuse)}`);
        }
        const signal = AbortSignal.timeout(Math.ceil(Math.min(attemptTimeoutMs, leftMs, MAX_TIMER_MS)));
        const result = await attempt<T>(node + path, { ...request, signal, addressTimeoutMs }, form, isNamed ? key : undefined);
        if ("reason" in result) {
          if (!result.isFromNode && node !== this.#nodes[0]) this.#nodes = [...this.#others(node), node];
          reason = `${node}: ${result.reason}`;
          if (result.isFromNode) excuse = reason;
          retryAfterMs = Math.max(retryAfterMs, result.retryAfterMs);
          isUnsure ||= !result.wasNotSent;
          isRetry ||= isUnsure;
        } else if (result instanceof Refused && result.code === "unauthorized") {
          // A node that is cut off may not have heard of a new token.
          unauthorized = result;
          reason = `${node}: ${result.message}`;
        } else {
          this.#nodes = [node, ...this.#others(node)];
          this.#suspectsFirst = false;
          if (result instanceof Refused) throw isRetry ? new RefusedRetry(result.problem, result.replayed) : result;
          return result;
        }
      }
      if (unauthorized && !isUnsure) {
        if (!(isRetry && mayEndToken)) throw unauthorized;
        throw new NoAnswer(`an attempt may have taken effect; ${withExcuse(unauthorized.message, excuse)}`);
      }
      const pauseMs = retryAfterMs + Math.random() * backoffMs;
      await sleep(Math.max(0, Math.min(pauseMs, Math.ceil(deadline - performance.now()) + 1)));
      backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
      addressTimeoutMs = Math.min(2 * addressTimeoutMs, MAX_ADDRESS_TIMEOUT_MS);
      // If every node was too slow, the request itself may need longer.
      attemptTimeoutMs *= 2;
    }
  }

  #others(node: string): string[] {
    return this.#nodes.filter((other) => other !== node);
  }
}

async function attempt<T>(url: string, request: HttpRequest, form: Form, key?: string): Promise<Answer<T> | Refused | Failure> {
  let response: HttpResponse;
  let body: unknown;
  try {
    response = await exchange(url, request);
    body = response.status === 204 ? {} : JSON.parse(response.text);
  } catch (error) {
    // The error of a name with several addresses has no message of its own.
    const cause = error instanceof AggregateError ? error.errors : error;
    return { reason: String(request.signal.reason ?? cause), retryAfterMs: 0, wasNotSent: isConnectError(error) };
  }

  const replayed = response.headers["idempotent-replayed"] === "true";
  if (isObject(body) && isSuccess(body, response.status, form) && isAbout(key, body.id)) {
    return { body: body as T, replayed };
  }
  // The nodes of earlier versions name no key in a rejection.
  const named = response.headers["idempotency-key"] ?? key;
  if (!isProblem(body, response.status) || !isAbout(key, named)) {
    return { reason: `a ${response.status} that is not the ledger's`, retryAfterMs: 0 };
  }
  const isKnown = STATUSES[body.code] === response.status;
  const reason = isKnown ? body.detail : `a ${response.status} with the unknown code ${body.code}: ${body.detail}`;
  if (TRANSIENT.includes(response.status)) {
    return { reason, retryAfterMs: 1_000 * (Number(response.headers["retry-after"]) || 0), isFromNode: isKnown };
  }
  return isKnown ? new Refused(body, replayed) : { reason, retryAfterMs: 0 };
}

function withExcuse(reason: string, excuse?: string): string {
  return excuse === undefined || excuse === reason ? reason : `${reason}; before that, ${excuse}`;
}

function isAbout(key: string | undefined, named: unknown): boolean {
  return key === undefined || (typeof named === "string" && digits(named) === digits(key));
}

/** A node takes a key in any of the ways to write a UUID, and names it in one. */
function digits(key: string): string {
  return key.toLowerCase().replace(/urn:uuid:|[-{}"\s]/g, "");
}

function isObject(body: unknown): body is Record<string, unknown> {
  return typeof body === "object" && body !== null && !Array.isArray(body);
}

function isSuccess(body: object, status: number, form: Form): boolean {
  return form === null ? status === 204 : [200, 201].includes(status) && form.every((field) => Object.hasOwn(body, field));
}

function isProblem(body: unknown, status: number): body is Problem {
  return isObject(body) && body.status === status && typeof body.code === "string" && typeof body.detail === "string";
}
