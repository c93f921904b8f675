/**
 * Which node leads each account, as far as answers have said. A wrong entry costs only a relayed call, whose answer mends it.
 * A leader that fails a call is forgotten, since its successor's own answers name no leader.
 */

/** The ids whose keys are plain to see. A reserve's and a cashier's are not, so their calls are relayed. */
export const ACCOUNT = "(?:[0-9]{1,39}|[0-9a-fA-F]{8}(?:-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12})";
const WHOLE_ACCOUNT = new RegExp(`^${ACCOUNT}$`);

const low = (number: bigint): bigint => BigInt.asUintN(64, number);

/** One step of SplitMix64. */
function mix(word: bigint): bigint {
  word = low(word + 0x9e3779b97f4a7c15n);
  word = low((word ^ (word >> 30n)) * 0xbf58476d1ce4e5b9n);
  word = low((word ^ (word >> 27n)) * 0x94d049bb133111ebn);
  return word ^ (word >> 31n);
}

function keyOf(account: string): bigint {
  const number = BigInt(account.includes("-") ? `0x${account.replaceAll("-", "")}` : account);
  return mix(mix(number >> 64n) ^ low(number));
}

export class Leaders {
  /** A node's id by a prefix of bits. */
  readonly #ids = new Map<string, string>();
  /** No prefix is longer. */
  #depth = 0;

  learn(prefix: string, id: string): void {
    if (prefix.length < this.#depth) for (const other of this.#ids.keys()) if (other.startsWith(prefix)) this.#ids.delete(other);
    this.#ids.set(prefix, id);
    this.#depth = Math.max(this.#depth, Math.min(prefix.length, 64));
  }

  forget(account: unknown): void {
    const prefix = this.#prefixOf(account);
    if (prefix !== undefined) this.#ids.delete(prefix);
  }

  of(account: unknown): string | undefined {
    const prefix = this.#prefixOf(account);
    return prefix === undefined ? undefined : this.#ids.get(prefix);
  }

  #prefixOf(account: unknown): string | undefined {
    if (this.#ids.size === 0 || typeof account !== "string" || !WHOLE_ACCOUNT.test(account)) return;
    const bits = keyOf(account).toString(2).padStart(64, "0");
    for (let depth = this.#depth; depth >= 0; depth--) {
      const prefix = bits.slice(0, depth);
      if (this.#ids.has(prefix)) return prefix;
    }
  }
}
