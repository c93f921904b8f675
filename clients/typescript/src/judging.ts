/**
 * Says what an answer means.
 *
 * Invariant: only what has the ledger's own form counts as an answer: a success with its call's fields, or a problem
 * with a known code and that code's status. So a proxy's own page is never taken for a success or a rejection, and
 * neither is a later version's code or the outcome of another key.
 */

import { type HttpResponse, isConnectError } from "./connections.js";
import { Refused } from "./errors.js";
import { type Problem, STATUSES } from "./models.js";

/** The statuses after which another node, or the same one later, may answer differently. */
const TRANSIENT = [408, 429, 503];

export interface Answer<T> {
  body: T;
  replayed: boolean;
}

/** The fields that a call's success has, or null if it has no body, and names its key in a header. */
export type Form = readonly string[] | null;

export interface Failure {
  reason: string;
  retryAfterMs: number;
  wasNotSent?: boolean;
  isFromNode?: boolean;
}

/** What came of asking one node. */
export type Result<T> = Answer<T> | Refused | Failure;

export function failureOf(error: unknown): Failure {
  // The error of a name with several addresses has no message of its own.
  const cause = error instanceof AggregateError ? error.errors : error;
  return { reason: String(cause), retryAfterMs: 0, wasNotSent: isConnectError(error) };
}

/** What an answer or a batch's outcome has. */
interface Parts {
  status: number;
  body: unknown;
  replayed: boolean;
  /** The key that it has beside its body, if any. */
  named: unknown;
  retryAfterMs: number;
}

/** It throws if the answer is not JSON. */
export function judge<T>({ status, headers, text }: HttpResponse, form: Form, key?: string): Result<T> {
  const body: unknown = status === 204 ? null : JSON.parse(text);
  const [replayed, retryAfterMs] = [headers["idempotent-replayed"] === "true", 1_000 * (Number(headers["retry-after"]) || 0)];
  return judgeParts({ status, body, replayed, named: headers["idempotency-key"], retryAfterMs }, form, key);
}

export function judgeParts<T>({ status, body, replayed, named, retryAfterMs }: Parts, form: Form, key?: string): Result<T> {
  const isSuccess = form ? isObject(body) && hasForm(body, status, form) && isAbout(key, body.id) : status === 204 && isAbout(key, named);
  if (isSuccess) return { body: body as T, replayed };
  // Of the problems, only a rejection names its key.
  if (!isAbout(key, named ?? key)) return { reason: `a ${status} that is about another key`, retryAfterMs: 0 };
  if (!isProblem(body, status)) return { reason: `a ${status} that is not the ledger's`, retryAfterMs: 0 };
  const isKnown = STATUSES[body.code] === status;
  const reason = isKnown ? body.detail : `a ${status} with the unknown code ${body.code}: ${body.detail}`;
  if (TRANSIENT.includes(status)) return { reason, retryAfterMs, isFromNode: isKnown };
  return isKnown ? new Refused(body, replayed) : { reason, retryAfterMs: 0 };
}

function isAbout(key: string | undefined, named: unknown): boolean {
  return key === undefined || named === key || (typeof named === "string" && digits(named) === digits(key));
}

/** A node takes a key in any of the ways to write a UUID, and names it in one. */
function digits(key: string): string {
  return key.toLowerCase().replace(/urn:uuid:|[-{}"\s]/g, "");
}

export function isObject(body: unknown): body is Record<string, unknown> {
  return typeof body === "object" && body !== null && !Array.isArray(body);
}

function hasForm(body: object, status: number, form: readonly string[]): boolean {
  return (status === 200 || status === 201) && form.every((field) => Object.hasOwn(body, field));
}

function isProblem(body: unknown, status: number): body is Problem {
  return isObject(body) && body.status === status && typeof body.code === "string" && typeof body.detail === "string";
}
