import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import jdk.incubator.foreign.MemorySegment;
import jdk.incubator.foreign.ResourceScope;
import sheaf.Client;
import sheaf.Request;
import sheaf.Result;

/** Buffers whose memory has been freed. Java 17's ResourceScope became Arena. */
public class ClosedArenaTest {
  public static void main(String[] args) {
    Client client = Client.connect(Path.of(System.getenv("CLUSTER")));
    Request request = new Request().add("plain", 7).deadline(Duration.ofMinutes(2));
    ByteBuffer rows;
    FloatBuffer floats;
    Result result;
    try (ResourceScope scope = ResourceScope.newConfinedScope()) {
      // So large that closing unmaps it.
      rows = MemorySegment.allocateNative(64 << 20, 16, scope).asByteBuffer();
      floats = rows.order(ByteOrder.nativeOrder()).asFloatBuffer();
      System.out.println(client.lookupAsync(request, rows).join().rows(0).getFloat());
      result = client.lookup(request, rows);
    }
    FloatBuffer live = ByteBuffer.allocateDirect(16).order(ByteOrder.nativeOrder()).asFloatBuffer();
    Result sound = client.lookup(request, ByteBuffer.allocateDirect(16));
    List<Runnable> uses = List.of(()
                                      -> client.lookup(request, rows),
        ()
            -> client.lookupAsync(request, rows).join(),
        () -> result.dequantize(0, live), () -> sound.dequantize(0, floats));
    for (Runnable use : uses) {
      try {
        use.run();
      } catch (IllegalStateException expected) {
        System.out.println("refused");
      }
    }
  }
}
