package sheaf;

import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The newest version that a reader has given to the program. The library hands answers over in order, but a
 * future's then waits for its thread, and a blocking call may pass it.
 */
final class Floor {
  private record Completion(Future<?> future, long version) {}

  private final AtomicLong newest = new AtomicLong();
  private volatile Completion underWay;

  long get() {
    return newest.get();
  }

  /** Before a blocking call returns that version. No future completes with an older one afterwards. */
  void raise(long version) {
    newest.accumulateAndGet(version, Math::max);
    for (Completion older = underWay; older != null && older.version < version && !older.future.isDone();
        older = underWay) {
      Thread.yield(); // It only copies rows until then.
    }
  }

  /** Runs {@code completion}, unless the version has been passed. For one thread only. */
  boolean admit(Future<?> future, long version, Runnable completion) {
    underWay = new Completion(future, version);
    try {
      if (newest.accumulateAndGet(version, Math::max) > version) {
        return false;
      }
      completion.run();
      return true;
    } finally {
      underWay = null;
    }
  }
}
