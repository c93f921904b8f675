/**
 * Writes a call's contents as JSON.
 *
 * Invariant: a value that JSON cannot carry is refused. `JSON.stringify` alone would drop it or write null, which a node
 * takes for no rule or no limit. Only a field that is `undefined` is left out.
 */

import { Refused } from "./errors.js";
import type { NewHold, NewToken, NewTransfer } from "./models.js";

/** The compiler sees to it that none is missing. */
type Fields<T> = Record<keyof T, 0>;

// Every field of the other requests is required, so a node misses any that is not sent.
export const HOLD_FIELDS: Fields<NewHold> = { account: 0, amount: 0, draw: 0, expires_in_s: 0, reference: 0, replaces: 0 };
export const TOKEN_FIELDS: Fields<NewToken> = { connections: 0, expires_at: 0, max_amount: 0, name: 0, payees: 0, payers: 0, rate: 0, scopes: 0 };
export const TRANSFER_FIELDS: Fields<NewTransfer> = {
  amount: 0, from: 0, to: 0, wait: 0,
  fees: 0, hold: 0, reference: 0, refund_of: 0,
  cap: 0, if_sequence: 0, partial: 0, up_to: 0,
  caps: 0, draw: 0, into: 0, keep_rest: 0,
};

/** A getter or an inherited field satisfies a type, though neither `JSON.stringify` nor a spread sees it. This makes them see it. */
export function withOwnFields<T extends object>(body: T, fields: Fields<T>): T {
  if ("toJSON" in body) return body;
  let copy = body;
  for (const field in fields) {
    const isHidden = body[field] !== undefined && !Object.prototype.propertyIsEnumerable.call(body, field);
    if (isHidden) copy = { ...copy, [field]: body[field] };
  }
  return copy;
}

export function encode(body: object): string {
  return JSON.stringify(body, check);
}

/** `value` is what any `toJSON` has made of the field, such as null of an invalid date. */
function check(this: Record<string, unknown>, field: string, value: unknown): unknown {
  const isEmpty = value === null || (value === undefined && !Array.isArray(this));
  if (isEmpty ? value === this[field] : isJson(value)) return value;
  throw invalid(`${field}: JSON cannot carry ${String(this[field])}`);
}

export function invalid(detail: string): Refused {
  return new Refused({ type: "about:blank", status: 400, code: "invalid_request", title: "Bad Request", detail });
}

function isJson(value: unknown): boolean {
  if (typeof value !== "object") return typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
  return Array.isArray(value) || Object.prototype.toString.call(value) === "[object Object]";
}
