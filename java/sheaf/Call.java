package sheaf;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/** One lookup. The library keeps its answer until {@link #write} copies that to the caller's buffers. */
final class Call {
  private static final int INTERRUPT_POLL_MS = 50;
  private static final int UNPOOLED = 2; // SHEAF_POOL_NONE

  private final Request request;
  private final Request.Feature[] features;
  private final boolean timed;
  private final ByteBuffer rows;
  private final FloatBuffer vectors;
  private int statusCount;
  private long handle;
  private boolean started;
  private boolean inFlight;

  Call(Request request, ByteBuffer rows, FloatBuffer vectors) {
    this.request = request;
    this.features = request.features.toArray(Request.Feature[] ::new);
    this.timed = request.timing;
    this.rows = Native.writable(rows);
    this.vectors = Native.writable(vectors);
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
        request.deadlineUs, request.minVersion, request.allowPartial, timed,
        rows != null ? rows.capacity() : 0, vectors != null ? vectors.capacity() : 0, mailbox, ticket);
    started = inFlight = true;
    return this;
  }

  /** Sends a call that has ended again, with the time that it has left. */
  synchronized Call repeat(long client) {
    Native.repeat(client, handle);
    inFlight = true;
    return this;
  }

  /** For a call with no mailbox. */
  Result await() {
    while (!Native.await(handle, INTERRUPT_POLL_MS)) {
      if (Thread.currentThread().isInterrupted()) {
        cancel();
      }
    }
    noteEnd();
    try {
      Result result = result();
      write();
      return result;
    } finally {
      freeIfEnded();
    }
  }

  /** Only asks the library to end it. From any thread, at any time. */
  synchronized void cancel() {
    if (handle != 0) {
      Native.cancel(handle);
    }
  }

  synchronized void noteEnd() {
    inFlight = false;
  }

  synchronized boolean hasStarted() {
    return started;
  }

  synchronized boolean hasEnded() {
    return !inFlight;
  }

  /** After it has ended. Throws its error, if it has one. */
  synchronized Result result() {
    return new Result(handle, features, statusCount, timed, rows, vectors);
  }

  /** Fills the buffers of a call that has a result. */
  synchronized void write() {
    ByteBuffer bytes = Native.staged(handle, false);
    ByteBuffer pooled = Native.staged(handle, true);
    FloatBuffer floats = pooled != null ? pooled.order(ByteOrder.nativeOrder()).asFloatBuffer() : null;
    if (bytes != null) {
      rows.put(0, bytes, 0, bytes.capacity());
    }
    if (floats != null) {
      vectors.put(0, floats, 0, floats.capacity());
    }
  }

  synchronized boolean freeIfEnded() {
    if (!inFlight) {
      Native.free(handle);
      handle = 0;
    }
    return !inFlight;
  }
}
