/**
 * Writes a call's contents as JSON.
 *
 * Invariant: a value that JSON cannot carry is refused. `JSON.stringify` alone would drop it or write null, which a node
 * takes for no rule or no limit. Only a field that is `undefined` is left out.
 */

import { Refused } from "./errors.js";

export function encode(body: object): string {
  return JSON.stringify(body, check);
}

/** `value` is what any `toJSON` has made of the field, such as null of an invalid date. */
function check(this: Record<string, unknown>, field: string, value: unknown): unknown {
  const isEmpty = value === null || (value === undefined && !Array.isArray(this));
  if (isEmpty ? value === this[field] : isJson(value)) return value;
  const detail = `${field}: JSON cannot carry ${String(this[field])}`;
  throw new Refused({ type: "about:blank", status: 400, code: "invalid_request", title: "Bad Request", detail });
}

function isJson(value: unknown): boolean {
  if (typeof value !== "object") return typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
  return Array.isArray(value) || Object.prototype.toString.call(value) === "[object Object]";
}
