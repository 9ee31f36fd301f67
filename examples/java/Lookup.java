// Prints some rows. Usage: java -cp sheaf.jar Lookup.java CLUSTER TABLE ID...
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import sheaf.Client;
import sheaf.Request;
import sheaf.Result;

public class Lookup {
  public static void main(String[] args) {
    String table = args[1];
    long[] ids = Arrays.stream(args, 2, args.length).mapToLong(Long::parseUnsignedLong).toArray();
    try (Client client = Client.connect(Path.of(args[0]))) {
      // A server makes its buffers once, and uses them again.
      ByteBuffer rows = ByteBuffer.allocateDirect(ids.length * client.table(table).shape().rowBytes());
      Result result = client.lookup(new Request().add(table, ids).deadline(Duration.ofSeconds(10)), rows);

      int dim = result.shape(0).dim();
      ByteBuffer bytes = ByteBuffer.allocateDirect(ids.length * dim * Float.BYTES);
      FloatBuffer values = bytes.order(ByteOrder.nativeOrder()).asFloatBuffer();
      result.dequantize(0, values);

      System.out.println("version " + result.version() + (result.inDoubt() ? ", in doubt" : ""));
      for (int i = 0; i < ids.length; i++) {
        StringBuilder row = new StringBuilder();
        for (int column = 0; column < dim; column++) {
          row.append(' ').append(values.get(i * dim + column));
        }
        System.out.println(
            args[2 + i] + ":" + (result.status(0, i) == Result.Status.FOUND ? row : " missing"));
      }
    }
  }
}
