import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import jdk.incubator.foreign.MemorySegment;
import jdk.incubator.foreign.ResourceScope;
import sheaf.Client;
import sheaf.Request;
import sheaf.Result;

/** Buffers whose memory is freed before or while it is used. Java 17's ResourceScope became Arena. */
public class ClosedArenaTest {
  static final Client CLIENT = Client.connect(Path.of(System.getenv("CLUSTER")));
  static final Request ONE_ROW = patient().add("plain", 7);
  static final Request ONE_BAG =
      patient().addPooled("plain", new long[] {7}, Request.Pool.SUM, new int[] {1});

  public static void main(String[] args) throws Exception {
    closedBefore();
    closedDuringLookups();
    closedDuringDequantize();
    confined();
  }

  static void closedBefore() {
    ResourceScope scope = ResourceScope.newSharedScope();
    ByteBuffer rows = allocate(scope);
    FloatBuffer floats = rows.asFloatBuffer();
    System.out.println(CLIENT.lookupAsync(ONE_ROW, rows).join().rows(0).getFloat());
    Result result = CLIENT.lookup(ONE_ROW, rows);
    scope.close();
    Result sound = CLIENT.lookup(ONE_ROW, ByteBuffer.allocateDirect(16));
    expectRefusal(() -> CLIENT.lookup(ONE_ROW, rows));
    expectRefusal(() -> CLIENT.lookupAsync(ONE_ROW, rows).join());
    expectRefusal(() -> result.dequantize(0, allocate(ResourceScope.globalScope()).asFloatBuffer()));
    expectRefusal(() -> sound.dequantize(0, floats));
  }

  static void closedDuringLookups() throws Exception {
    ResourceScope scope = ResourceScope.newSharedScope();
    ByteBuffer rows = allocate(scope);
    shell("PAUSE");
    CompletableFuture<Result> row = CLIENT.lookupAsync(ONE_ROW, rows);
    CompletableFuture<Result> bag = CLIENT.lookupAsync(ONE_BAG, null, rows.asFloatBuffer());
    Thread waiter = new Thread(() -> expectRefusal(() -> CLIENT.lookup(ONE_ROW, rows)));
    waiter.start();
    while (!isIn(waiter, "await")) {
      Thread.yield();
    }
    scope.close();
    shell("RESUME");
    waiter.join();
    expectRefusal(row::join);
    expectRefusal(bag::join);
  }

  static void closedDuringDequantize() throws Exception {
    ResourceScope scope = ResourceScope.newSharedScope();
    long[] ids = new long[400_000];
    ids[ids.length - 1] = 7;
    Result result = CLIENT.lookup(patient().add("plain", ids), allocate(scope));
    FloatBuffer floats = allocate(scope).asFloatBuffer();
    result.dequantize(0, floats);
    System.out.println(floats.get(4 * (ids.length - 1)));
    CountDownLatch rounds = new CountDownLatch(2);
    Thread worker = new Thread(() -> expectRefusal(() -> {
      for (;; rounds.countDown()) {
        result.dequantize(0, floats);
      }
    }));
    worker.start();
    rounds.await();
    while (scope.isAlive()) {
      try {
        scope.close();
      } catch (IllegalStateException inUse) {
        Thread.yield();
      }
    }
    worker.join();
  }

  /** A future's buffers are filled by another thread. */
  static void confined() {
    try (ResourceScope scope = ResourceScope.newConfinedScope()) {
      ByteBuffer rows = allocate(scope);
      System.out.println(CLIENT.lookup(ONE_ROW, rows).rows(0).getFloat());
      expectRefusal(() -> CLIENT.lookupAsync(ONE_ROW, rows).join());
    }
  }

  static Request patient() {
    return new Request().deadline(Duration.ofMinutes(2));
  }

  /** So large that closing unmaps it. */
  static ByteBuffer allocate(ResourceScope scope) {
    return MemorySegment.allocateNative(40 << 20, 16, scope).asByteBuffer().order(ByteOrder.nativeOrder());
  }

  static boolean isIn(Thread thread, String method) {
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0 && stack[0].getMethodName().equals(method);
  }

  static void shell(String variable) throws Exception {
    new ProcessBuilder("sh", "-c", System.getenv(variable))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }

  static void expectRefusal(Runnable use) {
    try {
      use.run();
      System.out.println("accepted");
    } catch (IllegalStateException | CompletionException failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      System.out.println(cause instanceof IllegalStateException ? "refused" : cause);
    }
  }
}
