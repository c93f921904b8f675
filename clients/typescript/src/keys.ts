/** Idempotency keys. A caller either stores a random one before it pays, or derives one from what it has stored. */

import { createHash, randomUUID } from "node:crypto";

/** A fresh key. Make one for each payment, and store it before the first attempt. */
export function newKey(): string {
  // A random UUID already has the variant, and takes its bits from a pool, which is far cheaper than `randomBytes`.
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/**
 * The key of one of the caller's own orders. It is the same in every process, language and release.
 *
 * `created` must be the time stored with the order, to the millisecond: any other gives another key, and pays again.
 */
export function keyFor(order: string, created: Date): string {
  if (Number.isNaN(created.getTime())) throw new RangeError("`created` is not a valid date");
  return uuidV7(created, createHash("sha256").update(order).digest());
}

function uuidV7(date: Date, bits: Buffer): string {
  bits.writeUIntBE(date.getTime(), 0, 6);
  bits[6] = (bits[6] & 0x0f) | 0x70; // the version
  bits[8] = (bits[8] & 0x3f) | 0x80; // the variant
  return bits.toString("hex", 0, 16).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
