import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import sheaf.Client;
import sheaf.Request;

/** Answers arrive while the heap is full. tests/interfaces/test_java_and_go.py runs this with a small one. */
public class FullHeapTest {
  private static volatile Object[] ballast;
  private static volatile boolean full;

  public static void main(String[] args) throws InterruptedException {
    Client client = Client.connect(Path.of(System.getenv("CLUSTER")));
    Request request = new Request().add("plain", 7).deadline(Duration.ofMinutes(2));
    ByteBuffer rows = ByteBuffer.allocateDirect(16);
    Thread main = Thread.currentThread();
    CompletableFuture<?>[] behind = new CompletableFuture<?>[20];
    Runnable fill = () -> {
      if (Thread.currentThread() != main) {
        for (int i = 0; i < behind.length; i++) {
          behind[i] = client.lookupAsync(request, rows);
        }
        client.lookup(request, rows);
        fillHeap();
      }
    };
    Thread.sleep(1);
    while (!full) {
      CompletableFuture<Void> stage = client.lookupAsync(request, rows).thenRun(fill);
      while (!stage.isDone()) {
        Thread.sleep(1);
      }
    }
    Thread.sleep(500);
    ballast = null;
    CompletableFuture.allOf(behind).exceptionally(failure -> null).join();
    System.out.println(client.lookupAsync(request, rows).join().rows(0).getFloat());
  }

  private static void fillHeap() {
    try {
      while (true) {
        ballast = new Object[] {ballast};
      }
    } catch (OutOfMemoryError expected) {
      full = true;
    }
  }
}
