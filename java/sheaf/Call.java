package sheaf;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** One lookup. It keeps the caller's buffers alive while the library may write them. */
final class Call {
  private static final int INTERRUPT_POLL_MS = 50;
  private static final int UNPOOLED = 2; // SHEAF_POOL_NONE

  private final Request request;
  private final Request.Feature[] features;
  private final boolean timed;
  private final ByteBuffer rows;
  private final FloatBuffer vectors;
  private final AtomicLong floor;
  private int statusCount;
  private long handle;
  private boolean cancellable;

  Call(Request request, ByteBuffer rows, FloatBuffer vectors, AtomicLong floor) {
    this.request = request;
    this.features = request.features.toArray(Request.Feature[] ::new);
    this.timed = request.timing;
    this.rows = Native.writable(rows);
    this.vectors = Native.writable(vectors);
    this.floor = floor;
  }

  synchronized Call start(long client, long mailbox, long ticket) {
    int nameBytes = 0;
    int idCount = 0;
    int bagCount = 0;
    boolean pooled = false;
    boolean weighted = false;
    for (Request.Feature feature : features) {
      nameBytes = Math.addExact(nameBytes, feature.table().length);
      idCount = Math.addExact(idCount, feature.ids().length);
      bagCount = Math.addExact(bagCount, feature.bags().length);
      pooled |= feature.pool() != null;
      weighted |= feature.weights() != null;
    }
    statusCount = Math.addExact(idCount, bagCount);

    ByteBuffer tables = ByteBuffer.allocate(nameBytes);
    LongBuffer ids = LongBuffer.allocate(idCount);
    IntBuffer bags = IntBuffer.allocate(bagCount);
    int[] lengths = new int[features.length];
    int[] pools = new int[pooled ? 2 * features.length : 0];
    float[] weights = new float[weighted ? idCount : 0];
    Arrays.fill(weights, 1);
    for (int i = 0; i < features.length; i++) {
      Request.Feature feature = features[i];
      if (pooled) {
        pools[2 * i] = feature.bags().length;
        pools[2 * i + 1] = feature.pool() != null ? feature.pool().ordinal() : UNPOOLED;
        bags.put(feature.bags());
      }
      if (feature.weights() != null) {
        System.arraycopy(feature.weights(), 0, weights, ids.position(), feature.weights().length);
      }
      tables.put(feature.table());
      ids.put(feature.ids());
      lengths[i] = feature.ids().length;
    }
    handle = Native.start(client, tables.array(), lengths, ids.array(), pools, bags.array(), weights,
        request.deadlineUs, request.minVersion, request.allowPartial, timed, rows, vectors, mailbox, ticket);
    cancellable = true;
    return this;
  }

  /** For a call with no mailbox. */
  Result await() {
    while (!Native.await(handle, INTERRUPT_POLL_MS)) {
      if (Thread.currentThread().isInterrupted()) {
        cancel();
        break;
      }
    }
    return finish();
  }

  /** Returns once the library has finished with the buffers. From any thread, at any time. */
  synchronized void cancel() {
    if (cancellable) {
      cancellable = false;
      Native.cancel(handle);
    }
  }

  /** Once, after it has ended. */
  synchronized Result finish() {
    cancellable = false;
    Result result = new Result(handle, features, statusCount, timed, rows, vectors);
    floor.accumulateAndGet(result.version(), Math::max);
    return result;
  }
}
