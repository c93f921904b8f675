/**
 * Limits the calls that are under way. The others wait here, where no node's time runs and no connection is taken.
 *
 * Invariant: a backlog does not keep itself alive. Calls are admitted oldest first, but newest first while the oldest has
 * used half of its time (adaptive LIFO). Otherwise each would start too late to be answered, and lose its connection.
 *
 * A call that has waited twice as long as the latest answer took is in no queue. It is stuck, as for a dead shard or the
 * archive, so it goes on without its place.
 */

/** A process works off so many answers in a small part of the time that a node is given. */
const MAX_CALLS = 256;

const MIN_PATIENCE_MS = 100;

/** A clock that stands while the process works, so that no call seems stuck because the process is short of time. */
const idleMs = (): number => performance.nodeTiming.idleTime;

/** A link of a ring, which can be left from any place. */
class Waiter {
  earlier: Waiter = this;
  later: Waiter = this;

  constructor(
    readonly halfTime: number,
    readonly wake: () => void,
  ) {}

  linkBefore(later: Waiter): void {
    [this.earlier, this.later] = [later.earlier, later];
    this.earlier.later = later.earlier = this;
  }

  unlink(): void {
    [this.earlier.later, this.later.earlier] = [this.later, this.earlier];
  }
}

/** A call's place, and when it got it, by `idleMs`. */
interface Place {
  since: number;
}

export class Admission {
  readonly #places = new Set<Place>();
  /** It stands between the newest waiter and the oldest. */
  readonly #ends = new Waiter(Infinity, () => {});
  #patienceMs = MIN_PATIENCE_MS;
  /** It runs while any call waits. */
  #watch?: NodeJS.Timeout;

  /** Returns a place if the call was admitted in time. If so, `leave` must follow. */
  enter(withinMs: number): Place | Promise<Place | undefined> {
    if (this.#places.size < MAX_CALLS) return this.#admit();
    return new Promise((resolve) => {
      const end = (place?: Place): void => {
        clearTimeout(timer);
        waiter.unlink();
        if (this.#ends.later === this.#ends) clearInterval(this.#watch);
        resolve(place);
      };
      const timer = setTimeout(end, withinMs);
      const waiter = new Waiter(performance.now() + withinMs / 2, () => end(this.#admit()));
      if (this.#ends.later === this.#ends) this.#watch = setInterval(() => this.#passStuckCalls(), MIN_PATIENCE_MS / 2);
      waiter.linkBefore(this.#ends);
    });
  }

  /** Gives a place back, unless the call has lost it. `isTypical` says that the next answers should take as long as this one. */
  leave(place: Place, isTypical: boolean): void {
    if (isTypical) this.#patienceMs = Math.max(MIN_PATIENCE_MS, 2 * (idleMs() - place.since));
    if (!this.#places.delete(place)) return;
    const { later: oldest, earlier: newest } = this.#ends;
    (oldest.halfTime <= performance.now() ? newest : oldest).wake();
  }

  #admit(): Place {
    const place = { since: idleMs() };
    this.#places.add(place);
    return place;
  }

  #passStuckCalls(): void {
    const before = idleMs() - this.#patienceMs;
    for (const place of this.#places) if (place.since <= before) this.leave(place, false);
  }
}
