import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import sheaf.Client;
import sheaf.Request;

/** The Java side of compare_interfaces.py, run as time_lookups.cc is. Each lookup builds its request. */
public class TimeLookups {
  private static final int ROW_BYTES = 64;

  private final Client client;
  private final String[] tables;
  private final long[][][] ids; // by request and table
  private final ByteBuffer rows;

  TimeLookups(Client client, Path idsFile, int tableCount, int idsPerTable) throws IOException {
    this.client = client;
    tables = new String[tableCount];
    Arrays.setAll(tables, i -> "t" + i);
    LongBuffer file =
        ByteBuffer.wrap(Files.readAllBytes(idsFile)).order(ByteOrder.nativeOrder()).asLongBuffer();
    ids = new long[file.remaining() / tableCount / idsPerTable][tableCount][idsPerTable];
    Arrays.stream(ids).flatMap(Arrays::stream).forEachOrdered(file::get);
    rows = ByteBuffer.allocateDirect(tableCount * idsPerTable * ROW_BYTES);
  }

  Request request(int index) {
    Request request = new Request().deadline(Duration.ofSeconds(10));
    for (int table = 0; table < tables.length; table++) {
      request.add(tables[table], ids[index % ids.length][table]);
    }
    return request;
  }

  void block(long[] times) {
    for (int i = 0; i < times.length; i++) {
      long start = System.nanoTime();
      client.lookup(request(i), rows);
      times[i] = System.nanoTime() - start;
    }
  }

  /** Each lookup's stage starts the next. */
  CompletableFuture<Void> chain(long[] times, int i) {
    if (i == times.length) {
      return CompletableFuture.completedFuture(null);
    }
    long start = System.nanoTime();
    return client.lookupAsync(request(i), rows).thenCompose(result -> {
      times[i] = System.nanoTime() - start;
      return chain(times, i + 1);
    });
  }

  public static void main(String[] args) throws IOException {
    try (Client client = Client.connect(Path.of(args[1]))) {
      TimeLookups timer =
          new TimeLookups(client, Path.of(args[2]), Integer.parseInt(args[3]), Integer.parseInt(args[4]));
      for (Scanner input = new Scanner(System.in); input.hasNextInt();) {
        long[] times = new long[input.nextInt()];
        if (args[0].equals("Java")) {
          timer.block(times);
        } else {
          timer.chain(times, 0).join();
        }
        Arrays.sort(times);
        System.out.println(times[times.length / 2] / 1e3);
      }
    }
  }
}
