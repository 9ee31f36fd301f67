import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import sheaf.Client;
import sheaf.Request;
import sheaf.SheafException;

/** Usage: OneCall CLUSTER CALL NAME. See test_every_call.py. */
public class OneCall {
  private static boolean isInDoubt(Client client, String call, String name) {
    Request request = new Request().add(name, 1).deadline(Duration.ofSeconds(20));
    ByteBuffer rows = ByteBuffer.allocateDirect(16);
    return switch (call) {
      case "version" -> client.version().inDoubt();
      case "table" -> client.table(name).inDoubt();
      case "metadata" -> client.metadata(name).inDoubt();
      case "async" -> client.lookupAsync(request, rows).join().inDoubt();
      default -> client.lookup(request, rows).inDoubt();
    };
  }

  public static void main(String[] args) {
    try (Client client = Client.connect(Path.of(args[0]))) {
      String outcome;
      try {
        outcome = isInDoubt(client, args[1], args[2]) ? "doubt" : "sure";
      } catch (SheafException | CompletionException thrown) {
        SheafException failure =
            (SheafException) (thrown instanceof SheafException ? thrown : thrown.getCause());
        outcome = failure.code().name().toLowerCase(Locale.ROOT);
      }
      System.out.println(outcome + " " + client.floor());
    }
  }
}
