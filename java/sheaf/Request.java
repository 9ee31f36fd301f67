package sheaf;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * A list of features, each a table's name and some IDs, to be answered from one version. Tables and IDs may
 * repeat. A negative ID is the unsigned one with the same bits.
 *
 * <p>Each lookup copies the arrays as it begins, so they can then be refilled and the request used again.
 */
public final class Request {
  /** How a bag's rows become one float32 vector. Missing IDs are left out. The order is that of the C API. */
  public enum Pool { SUM, MEAN }

  /** {@code pool} and {@code weights} may be null. */
  record Feature(byte[] table, long[] ids, Pool pool, int[] bags, float[] weights) {}

  private static final int[] NO_BAGS = {};

  final List<Feature> features = new ArrayList<>();
  long deadlineUs;
  long minVersion;
  boolean allowPartial;
  boolean timing;

  /** Adds a feature that gets one row for each ID. */
  public Request add(String table, long... ids) {
    features.add(new Feature(Native.text(table), Objects.requireNonNull(ids), null, NO_BAGS, null));
    return this;
  }

  /** Adds a feature that gets one vector for each bag. {@code bags} says how many of the IDs each holds. */
  public Request addPooled(String table, long[] ids, Pool pool, int[] bags) {
    return addPooled(table, ids, pool, bags, null);
  }

  /** The same, with a weight for each ID, or null. */
  public Request addPooled(String table, long[] ids, Pool pool, int[] bags, float[] weights) {
    if (weights != null && weights.length != ids.length) {
      throw new IllegalArgumentException(weights.length + " weights for " + ids.length + " IDs");
    }
    features.add(new Feature(Native.text(table), ids, Objects.requireNonNull(pool), bags, weights));
    return this;
  }

  /**
   * Counted from each lookup's call; 100 ms by default. Give the one that you really have: batching, hedging
   * and early refusal all scale with it.
   */
  public Request deadline(Duration deadline) {
    deadlineUs = Math.max(TimeUnit.MICROSECONDS.convert(deadline), 1);
    return this;
  }

  /** Applies on top of the client's floor. */
  public Request minVersion(long version) {
    minVersion = version;
    return this;
  }

  /** At the deadline, mark unanswered IDs unavailable rather than fail. */
  public Request allowPartial(boolean allow) {
    allowPartial = allow;
    return this;
  }

  /** Asks for {@link Result#timing}. */
  public Request timing(boolean wanted) {
    timing = wanted;
    return this;
  }
}
