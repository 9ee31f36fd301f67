import static sheaf.SheafException.Code.CANCELLED;
import static sheaf.SheafException.Code.INVALID_ARGUMENT;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import sheaf.Client;
import sheaf.Reader;
import sheaf.Request;
import sheaf.Request.Pool;
import sheaf.Result;
import sheaf.Result.Status;
import sheaf.Shape;
import sheaf.SheafException;
import sheaf.SheafException.Code;

/** tests/interfaces/test_java_and_go.py runs this, and describes its cluster. Each test gets a new client. */
public class ClientTest {
  private static final Path CLUSTER = Path.of(System.getenv("CLUSTER"));
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  public static void main(String[] args) throws ReflectiveOperationException {
    int failures = 0;
    for (Method method : ClientTest.class.getDeclaredMethods()) {
      if (method.getName().startsWith("test")) {
        try (Client client = connect()) {
          method.invoke(null, client);
        } catch (InvocationTargetException failure) {
          failure.getCause().printStackTrace(System.out);
          failures++;
        } finally {
          shell("RESUME");
        }
      }
    }
    Client neverClosed = connect(); // The JVM must exit cleanly with its lookups in flight.
    for (int i = 0; i < 1000; i++) {
      neverClosed.lookupAsync(one(), room());
    }
    System.out.println(failures + " failed");
  }

  static void testRowsLandAtTheBuffersPosition(Client client) {
    ByteBuffer rows = ByteBuffer.allocateDirect(46).put(45, (byte) 9).put((byte) 8);
    Result result = client.lookup(request().add("plain", 0, -1).add("plain").add("int8", 2), rows);
    String plain = "000000000000803f0000004000004040";
    String packed = "000204060000003f00000040";
    equal(rows.position(), 1);
    equal(rows.rewind(), hex("08" + plain + "00".repeat(16) + packed + "09"));
    equal(result.rows(0).getFloat(12), 3f);
    equal(result.rows(2), hex(packed));
    equal(result.shape(2), new Shape(4, Shape.ElementType.INT8_ROWWISE, 12));
    equal(List.of(result.status(0, 1), result.status(2, 0)), List.of(Status.MISSING, Status.FOUND));
    equal(List.of(result.complete(), result.inDoubt(), result.timing().isPresent()),
        List.of(true, false, false));
    equal(client.lookup(request(), null).version(), client.floor());
    equal(failure(() -> result.status(0, 2)), IndexOutOfBoundsException.class);
  }

  static void testOneLookupMixesPooledAndUnpooledFeaturesOfEveryType(Client client) {
    for (String table : List.of("plain", "int8", "int4")) {
      long[] ids = {1, 3, 500};
      Request request = request().addPooled(table, ids, Pool.MEAN, new int[] {2, 1}).add(table, 3, 500);
      request.addPooled(table, ids, Pool.SUM, new int[] {3}, new float[] {2, 1, 5});
      Result result = client.lookupAsync(request, room(), floats(12)).join();
      equal(result.vectors(0), values(2, 3, 4, 5, 0, 0, 0, 0));
      equal(result.vectors(2), values(5, 8, 11, 14));
      equal(List.of(result.bagStatus(0, 1), result.bagStatus(2, 0)), List.of(Status.MISSING, Status.FOUND));
      FloatBuffer widened = floats(8);
      result.dequantize(1, widened);
      equal(widened, values(3, 4, 5, 6, 0, 0, 0, 0));
      equal(failure(() -> result.dequantize(1, floats(7))), INVALID_ARGUMENT);
    }
  }

  static void testTimingNamesThePeer(Client client) {
    Result.Timing timing = client.lookup(request().add("plain", 56789).timing(true), room()).timing().get();
    equal(timing.slowestPeer().isEmpty(), false);
    equal(timing.total().compareTo(timing.queued()) > 0, true);
    equal(timing.cachedIds(), 0);
  }

  static void testDescriptionsSnapshotsAndOptions(Client client) {
    long version = client.version().number();
    equal(
        client.table("int4"), new Reader.Table(new Shape(4, Shape.ElementType.INT4_ROWWISE, 6), 100, false));
    equal(client.metadata("crop"), new Reader.Metadata("\u00e9\ud83c\udf3e", version, false));
    equal(failure(() -> client.metadata("none")), Code.NOT_FOUND);
    equal(client.snapshot(version - 1).lookup(request().add("int8"), null).version(), version - 1);
    equal(client.floor(), version);
    try (Client fresh = connect()) {
      fresh.snapshot(version).lookup(one(), room());
      fresh.snapshot(version).version();
      equal(fresh.floor(), 0L);
      equal(client.sourceFloor().endsWith(":" + version), true);
      fresh.requireSource(client.sourceFloor());
      equal(fresh.lookup(one(), room()).version(), version);
      fresh.requireSource("elsewhere:1");
      equal(failure(() -> fresh.lookup(one(), room())), Code.VERSION_UNAVAILABLE);
      equal(failure(() -> fresh.requireSource("1")), INVALID_ARGUMENT);
    }
    equal(failure(() -> client.lookup(one().minVersion(999), room())), Code.VERSION_UNAVAILABLE);
    try (Client other = Client.connect(CLUSTER, new Client.Options().model("none").direct(true))) {
      equal(failure(() -> other.lookup(one(), room())), Code.NOT_FOUND);
    }
    equal(failure(() -> Client.connect(CLUSTER, new Client.Options().threads(-1))), INVALID_ARGUMENT);
  }

  static void testBadInputIsAnErrorAndWritesNothing(Client client) {
    ByteBuffer rows = room();
    FloatBuffer vectors = floats(8);
    long[] ids = {1, 2};
    Request pooled = request().addPooled("plain", ids, Pool.SUM, new int[] {1, 1});
    for (Runnable wrong : List.<Runnable>of(()
                                                -> client.lookup(one(), null),
             ()
                 -> client.lookup(one(), rows.duplicate().limit(15)),
             ()
                 -> client.lookupAsync(one(), rows.duplicate().position(49)).join(),
             ()
                 -> client.lookup(pooled, rows),
             () -> client.lookup(pooled, rows, vectors.duplicate().limit(7)))) {
      equal(failure(wrong), INVALID_ARGUMENT);
    }
    Request negative = request().addPooled("plain", ids, Pool.SUM, new int[] {-1, 3});
    equal(failure(() -> client.lookup(negative, rows, vectors)), INVALID_ARGUMENT);
    FloatBuffer unaligned = rows.slice(1, 40).order(ByteOrder.nativeOrder()).asFloatBuffer();
    for (Runnable wrong : List.<Runnable>of(()
                                                -> request().add("plain\0x"),
             ()
                 -> request().addPooled("plain", ids, Pool.SUM, new int[] {2}, new float[1]),
             ()
                 -> client.lookup(one(), ByteBuffer.allocate(64)),
             ()
                 -> client.lookup(one(), rows.asReadOnlyBuffer()),
             ()
                 -> client.lookup(pooled, null, rows.asFloatBuffer()),
             () -> client.lookup(pooled, null, unaligned))) {
      equal(failure(wrong), IllegalArgumentException.class);
    }
    equal(failure(() -> client.lookup(request().add("none"), rows)), Code.UNKNOWN_TABLE);
    equal(failure(() -> client.lookup(request().add("plain", new long[500_001]), rows)), Code.TOO_LARGE);
    equal(List.of(rows, vectors), List.of(room(), floats(8)));
  }

  static void testAnAbandonedLookupWritesNothingLater(Client client) {
    ByteBuffer rows = room();
    shell("PAUSE");
    CompletableFuture<Result> cancelled = client.lookupAsync(one(), rows);
    equal(cancelled.cancel(false), true);
    equal(failure(cancelled::join), CancellationException.class);
    CompletableFuture<Result> late = client.lookupAsync(one(), rows).orTimeout(1, TimeUnit.MILLISECONDS);
    equal(failure(late::join), TimeoutException.class);
    Thread.currentThread().interrupt();
    equal(failure(() -> client.lookup(one(), rows)), CANCELLED);
    equal(Thread.interrupted(), true);
    shell("RESUME");
    client.lookup(one(), room());
    equal(rows, room());
  }

  static void testAtTheDeadlineALookupFailsOrIsPartial(Client client) {
    shell("PAUSE");
    equal(
        failure(() -> client.lookup(one().deadline(Duration.ofMillis(50)), room())), Code.DEADLINE_EXCEEDED);
    Result result = client.lookup(one().allowPartial(true), room());
    equal(List.of(result.complete(), result.inDoubt(), result.status(0, 0)),
        List.of(false, true, Status.UNAVAILABLE));
  }

  static void testClosingEndsTheLookupsInFlightAndFailsLaterCalls(Client client) {
    long version = client.lookup(one(), room()).version();
    shell("PAUSE");
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (Reader reader : List.of(client, client.snapshot(version))) {
      lookups.add(several(2, () -> reader.lookup(one(), room())));
      lookups.add(reader.lookupAsync(one(), room()));
    }
    client.close();
    lookups.add(client.lookupAsync(one(), room()));
    lookups.forEach(lookup -> equal(failure(lookup::join), CANCELLED));
    equal(failure(() -> client.snapshot(version).table("plain")), CANCELLED);
    equal(client.floor(), version);
  }

  static void testAStageMayLookUpAndClose(Client client) {
    shell("PAUSE");
    CompletableFuture<Float> sum = client.lookupAsync(one(), room()).thenApply(first -> {
      try (client) {
        return first.rows(0).getFloat() + client.lookup(one(), room()).rows(0).getFloat();
      }
    });
    System.gc();
    shell("RESUME");
    equal(sum.join(), 14f);
  }

  static void testClosingAndCancellingRaceWithLookups(Client unused) throws InterruptedException {
    for (int round = 0; round < 20; round++) {
      Client client = connect();
      CompletableFuture<Void> readers = several(8, () -> {
        while (true) {
          CompletableFuture<Result> future = client.lookupAsync(one(), room());
          try {
            equal(client.lookup(one(), room()).rows(0).getFloat(), 7f);
          } finally {
            future.cancel(false);
          }
          client.snapshot(client.floor()).lookupAsync(one(), room()).cancel(false);
        }
      });
      Thread.sleep(round);
      several(2, client::close).join();
      equal(failure(readers::join), CANCELLED);
    }
  }

  static void testVersionsNeverGoBack(Client client) {
    long last = client.version().number() + 4;
    Request request = request().addPooled("parity", new long[] {1, 2, 3, 4, 5}, Pool.MEAN, new int[] {5});
    AtomicLong returned = new AtomicLong();
    CompletableFuture<Void> readers = several(4, () -> {
      FloatBuffer mean = floats(1);
      for (boolean blocks = true; client.floor() < last; blocks = !blocks) {
        long before = returned.get();
        Result result =
            blocks ? client.lookup(request, null, mean) : client.lookupAsync(request, null, mean).join();
        equal(result.version() >= before, true);
        equal(mean.get(0), (float) (result.version() % 2));
        returned.accumulateAndGet(result.version(), Math::max);
      }
    });
    AtomicLong completed = new AtomicLong();
    CompletableFuture<Void> stages = several(4, () -> {
      while (client.floor() < last) {
        Thread caller = Thread.currentThread(); // It runs the stage itself if the future is complete already.
        client.lookupAsync(one(), room())
            .thenAccept(result -> {
              equal(Thread.currentThread() == caller
                      || completed.getAndSet(result.version()) <= result.version(),
                  true);
            })
            .join();
      }
    });
    shell("PUBLISH_FOUR_VERSIONS");
    CompletableFuture.allOf(readers, stages).join();
    equal(returned.get(), last);
  }

  static void testAFutureThatABlockingCallHasPassedIsLookedUpAgain(Client client) {
    for (Runnable pass : List.<Runnable>of(() -> client.lookup(one(), room()), () -> client.table("plain"))) {
      CompletableFuture<Void> release = holdFutures(client);
      CompletableFuture<Result> passed = client.lookupAsync(one(), room());
      client.lookup(one(), room());
      CompletableFuture<Result> behind = client.lookupAsync(one(), room());
      long before = client.lookup(one(), room()).version();
      shell("PUBLISH_FOUR_VERSIONS");
      pass.run();
      release.complete(null);
      equal(passed.join().version(), before + 4);
      equal(behind.join().version(), before + 4);
      equal(passed.join().rows(0).getFloat(), 7f);
    }
  }

  static void testAFutureThatIsCancelledWithItsAnswerAtHandWritesNothing(Client client) {
    ByteBuffer rows = room();
    CompletableFuture<Void> release = holdFutures(client);
    CompletableFuture<Result> answered = client.lookupAsync(one(), rows);
    client.lookup(one(), room());
    equal(answered.cancel(false), true);
    release.complete(null);
    client.lookupAsync(one(), room()).join();
    equal(rows, room());
  }

  /** Keeps the thread that completes futures in a stage, until the result is completed. */
  private static CompletableFuture<Void> holdFutures(Client client) {
    CompletableFuture<Void> held = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    shell("PAUSE");
    client.lookupAsync(one(), room()).whenComplete((result, failure) -> {
      held.complete(null);
      release.join();
    });
    shell("RESUME");
    held.join();
    return release;
  }

  private static Client connect() {
    return Client.connect(CLUSTER, new Client.Options().connectTimeout(PATIENCE));
  }

  private static Request request() {
    return new Request().deadline(PATIENCE);
  }

  private static Request one() {
    return request().add("plain", 7);
  }

  private static ByteBuffer room() {
    return ByteBuffer.allocateDirect(64);
  }

  private static FloatBuffer floats(int count) {
    return ByteBuffer.allocateDirect(count * Float.BYTES).order(ByteOrder.nativeOrder()).asFloatBuffer();
  }

  private static FloatBuffer values(float... values) {
    return FloatBuffer.wrap(values);
  }

  private static ByteBuffer hex(String digits) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(digits));
  }

  private static CompletableFuture<Void> several(int threads, Runnable work) {
    Stream<CompletableFuture<Void>> each =
        Stream.generate(() -> CompletableFuture.runAsync(work, task -> new Thread(task).start()));
    return CompletableFuture.allOf(each.limit(threads).toArray(CompletableFuture<?>[] ::new));
  }

  private static void shell(String name) {
    try {
      equal(new ProcessBuilder("sh", "-ec", System.getenv(name)).start().waitFor(), 0);
    } catch (java.io.IOException | InterruptedException error) {
      throw new AssertionError(error);
    }
  }

  /** The code that it fails with, or the class of another exception. */
  private static Object failure(Runnable work) {
    try {
      work.run();
      return "success";
    } catch (RuntimeException thrown) {
      Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
      return cause instanceof SheafException own ? own.code() : cause.getClass();
    }
  }

  private static void equal(Object got, Object wanted) {
    if (!wanted.equals(got)) {
      throw new AssertionError("got " + got + ", not " + wanted);
    }
  }
}
