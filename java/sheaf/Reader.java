package sheaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * A {@link Client}, or one of its snapshots. Any thread may use it. A failure is a {@link SheafException}.
 */
public sealed class Reader permits Client {
  /** Each description has the mark of {@link Result#inDoubt}. */
  public record Version(long number, boolean inDoubt) {}

  public record Table(Shape shape, long rows, boolean inDoubt) {}

  public record Metadata(String value, long version, boolean inDoubt) {}

  final Connection connection;
  final Floor floor = new Floor();
  private final Long exact; // null for the newest version

  Reader(Connection connection, Long exact) {
    this.connection = connection;
    this.exact = exact;
  }

  /** For a request with no pooled feature. */
  public final Result lookup(Request request, ByteBuffer rows) {
    return lookup(request, rows, null);
  }

  /**
   * Gives every ID its row from one version, or fails. An interrupt cancels it, and stays set.
   *
   * <p>The buffers are direct. Each is filled from its position, which does not move, in request order and
   * without padding. They are written only if the lookup succeeds, and never after it has ended.
   *
   * @param rows gets a row for each ID of the unpooled features; may be null if there are none
   * @param vectors gets {@code dim} floats for each bag, in the native byte order; may be null likewise
   */
  public final Result lookup(Request request, ByteBuffer rows, FloatBuffer vectors) {
    Call call = new Call(request, rows, vectors);
    Result result = connection.use(exact, client -> call.start(client, 0, 0)).await();
    floor.raise(result.version());
    return result;
  }

  /** For a request with no pooled feature. */
  public final CompletableFuture<Result> lookupAsync(Request request, ByteBuffer rows) {
    return lookupAsync(request, rows, null);
  }

  /**
   * The same, without waiting. No future completes with an older version than any call has returned. One
   * thread completes all of a client's futures, so a stage that blocks needs an executor of its own.
   *
   * <p>Cancelling the future, or {@code orTimeout}, ends the lookup, and the buffers are then not written.
   */
  public final CompletableFuture<Result> lookupAsync(Request request, ByteBuffer rows, FloatBuffer vectors) {
    return connection.submit(exact, new Call(request, rows, vectors), floor);
  }

  /** The version that a lookup would read now. Later calls read or describe no older one. */
  public final Version version() {
    return describe(client -> {
      long[] numbers = new long[2];
      Native.describeVersion(client, numbers);
      return new Version(numbers[0], numbers[1] != 0);
    });
  }

  /** Describes a table of the version that a lookup would read now, for sizing buffers. */
  public final Table table(String name) {
    return describe(client -> {
      long[] numbers = new long[5];
      Native.describeTable(client, Native.text(name), numbers);
      return new Table(
          Shape.of((int) numbers[0], (int) numbers[1], (int) numbers[2]), numbers[3], numbers[4] != 0);
    });
  }

  /** What that version's publisher gave as {@code key}. Fails with NOT_FOUND if there is no such key. */
  public final Metadata metadata(String key) {
    long[] numbers = new long[2];
    byte[] value = describe(client -> Native.metadata(client, Native.text(key), numbers));
    return new Metadata(new String(value, UTF_8), numbers[0], numbers[1] != 0);
  }

  private <T> T describe(LongFunction<T> ask) {
    return connection.use(exact, client -> {
      T description = ask.apply(client);
      if (exact == null) {
        floor.raise(Native.floor(client));
      }
      return description;
    });
  }
}
