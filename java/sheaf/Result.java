package sheaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;

/** What a lookup found. Features are numbered from 0, in the order in which they were added. */
public final class Result {
  /**
   * That of an ID or a bag. Unless it is found, its row or vector is zeros. The order is that of the C API.
   */
  public enum Status {
    FOUND,
    MISSING,
    /** Only with {@link Request#allowPartial}. */
    UNAVAILABLE
  }

  /** Where a lookup's time went. {@code queued} was spent in this process. */
  public record Timing(Duration total, Duration queued, Duration serverQueued, String slowestPeer, int hedges,
      int cachedIds) {}

  /** Where a feature's part of each output begins. */
  private record Start(int id, int bag, int rowByte, int vectorFloat) {}

  private static final int PIECE_BYTES = 16 << 10; // dequantised at a time
  private static final Status[] STATUSES = Status.values();
  private static final ByteBuffer NO_ROWS = ByteBuffer.allocateDirect(0);

  private final long[] numbers = new long[8]; // version, complete, in doubt, and those of Timing
  private final int[] shapes;
  private final byte[] statuses; // the IDs', then the bags'
  private final Start[] starts;
  private final ByteBuffer rows;
  private final FloatBuffer vectors;
  private final byte[] slowestPeer; // null unless timed

  /** Throws the call's error, if it has one. */
  Result(long call, Request.Feature[] features, int statusCount, boolean timed, ByteBuffer rows,
      FloatBuffer vectors) {
    this.rows = rows != null ? rows : NO_ROWS;
    this.vectors = vectors != null ? vectors : NO_ROWS.asFloatBuffer();
    shapes = new int[3 * features.length];
    statuses = new byte[statusCount];
    byte[] peer = Native.read(call, numbers, shapes, statuses);
    slowestPeer = timed ? peer : null;
    starts = new Start[features.length + 1];
    starts[0] = new Start(0, 0, 0, 0);
    for (int i = 0; i < features.length; i++) {
      int ids = features[i].ids().length;
      int bags = features[i].bags().length;
      int bytes = features[i].pool() == null ? ids * shapes[3 * i + 2] : 0;
      Start at = starts[i];
      starts[i + 1] =
          new Start(at.id + ids, at.bag + bags, at.rowByte + bytes, at.vectorFloat + bags * shapes[3 * i]);
    }
  }

  /** The one version that every row comes from. */
  public long version() {
    return numbers[0];
  }

  /** False if some ID is unavailable. */
  public boolean complete() {
    return numbers[1] != 0;
  }

  /** No server under lease confirmed the version, so it may be stale or removed. */
  public boolean inDoubt() {
    return numbers[2] != 0;
  }

  /** Empty unless {@link Request#timing} asked for it. */
  public Optional<Timing> timing() {
    return Optional.ofNullable(slowestPeer)
        .map(peer
            -> new Timing(micros(3), micros(4), micros(5), new String(peer, UTF_8), (int) numbers[6],
                (int) numbers[7]));
  }

  public Shape shape(int feature) {
    int at = 3 * Objects.checkIndex(feature, starts.length - 1);
    return Shape.of(shapes[at], shapes[at + 1], shapes[at + 2]);
  }

  /** The feature's part of the caller's buffer, little-endian. Empty if it is pooled. */
  public ByteBuffer rows(int feature) {
    int start = starts[feature].rowByte;
    return rows.slice(start, starts[feature + 1].rowByte - start).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The feature's part of the caller's vectors. Empty unless it is pooled. */
  public FloatBuffer vectors(int feature) {
    int start = starts[feature].vectorFloat;
    return vectors.slice(start, starts[feature + 1].vectorFloat - start);
  }

  /** That of the feature's ID at {@code index}. */
  public Status status(int feature, int index) {
    int start = starts[feature].id;
    return STATUSES[statuses[start + Objects.checkIndex(index, starts[feature + 1].id - start)]];
  }

  public Status bagStatus(int feature, int bag) {
    int start = starts[feature].bag;
    int ids = starts[starts.length - 1].id;
    return STATUSES[statuses[ids + start + Objects.checkIndex(bag, starts[feature + 1].bag - start)]];
  }

  /**
   * Writes {@code dim} floats for each of the feature's rows, of any element type, as a lookup writes
   * vectors.
   */
  public void dequantize(int feature, FloatBuffer values) {
    Shape shape = shape(feature);
    ByteBuffer from = rows(feature);
    FloatBuffer to = Native.writable(values);
    long needed = (long) from.remaining() / shape.rowBytes() * shape.dim();
    int room = to != null ? to.remaining() : 0;
    if (needed > room) {
      throw new SheafException(SheafException.Code.INVALID_ARGUMENT,
          "the rows need " + needed + " floats, but there is room for " + room);
    }
    while (from.hasRemaining()) {
      int count = Math.min(from.remaining(), PIECE_BYTES + shape.rowBytes()) / shape.rowBytes();
      byte[] piece = new byte[count * shape.rowBytes()];
      float[] floats = new float[count * shape.dim()];
      from.get(piece);
      Native.dequantize(shape.dim(), shape.type().ordinal(), shape.rowBytes(), piece, floats);
      to.put(floats);
    }
  }

  private Duration micros(int index) {
    return Duration.of(numbers[index], ChronoUnit.MICROS);
  }
}
