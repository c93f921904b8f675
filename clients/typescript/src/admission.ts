/**
 * Limits the calls that are under way. The others wait here, where no node's time runs and no connection is taken.
 *
 * Invariant: a backlog does not keep itself alive. Calls are admitted oldest first, but newest first while the oldest has
 * used half of its time (adaptive LIFO). Otherwise each would start too late to be answered, and lose its connection.
 */

/** A process works off so many answers in a small part of the time that a node is given. */
const MAX_CALLS = 256;

/** A call that has been under way while the process was idle for this long waits for its node, and is no part of a backlog. */
const PATIENCE_MS = 100;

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

export class Admission {
  #free = MAX_CALLS;
  /** It stands between the newest waiter and the oldest, and takes a place that nobody waits for. */
  readonly #ends = new Waiter(Infinity, () => this.#free++);

  /** Returns whether the call was admitted in time. If so, `occupy` must follow. */
  enter(withinMs: number): boolean | Promise<boolean> {
    if (this.#free > 0) {
      this.#free--;
      return true;
    }
    return new Promise((resolve) => {
      const end = (isAdmitted: boolean): void => {
        clearTimeout(timer);
        waiter.unlink();
        resolve(isAdmitted);
      };
      const timer = setTimeout(end, withinMs, false);
      const waiter = new Waiter(performance.now() + withinMs / 2, () => end(true));
      waiter.linkBefore(this.#ends);
    });
  }

  /** Returns what gives an admitted call's place back. A call that `mayWait`, as for the archive, loses it once it does. */
  occupy(mayWait: boolean): () => void {
    if (!mayWait) return () => this.#leave();
    const until = performance.nodeTiming.idleTime + PATIENCE_MS;
    let hasLeft = false;
    const leave = (): void => {
      clearInterval(timer);
      if (!hasLeft) this.#leave();
      hasLeft = true;
    };
    const timer = setInterval(() => performance.nodeTiming.idleTime >= until && leave(), PATIENCE_MS / 2);
    return leave;
  }

  #leave(): void {
    const { later: oldest, earlier: newest } = this.#ends;
    (oldest.halfTime <= performance.now() ? newest : oldest).wake();
  }
}
