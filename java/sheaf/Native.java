package sheaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The border with native.cc, which trusts its arguments: text must come from the check here. It never touches
 * a caller's buffer, whose Arena may be closed at any moment. Only Java's own copies are safe from that.
 */
final class Native {
  static {
    try (InputStream library = Native.class.getResourceAsStream("/libsheaf_jni.so")) {
      Path file = Files.createTempFile("libsheaf_jni", ".so").toAbsolutePath();
      try {
        try (OutputStream copy = Files.newOutputStream(file)) {
          library.transferTo(copy);
        }
        System.load(file.toString());
      } finally {
        Files.delete(file);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot unpack Sheaf's library into java.io.tmpdir", error);
    }
  }

  private Native() {}

  static byte[] text(String text) {
    if (text.indexOf(0) >= 0) {
      throw new IllegalArgumentException("a name has a zero character: " + text.replace("\0", "\\0"));
    }
    byte[] bytes = text.getBytes(UTF_8);
    return Arrays.copyOf(bytes, bytes.length + 1);
  }

  /** What lies between its position and its limit. Accepts null. */
  static ByteBuffer writable(ByteBuffer buffer) {
    if (buffer == null) {
      return null;
    }
    ByteBuffer slice = checked(buffer.slice());
    if (slice.hasRemaining()) {
      slice.get(0); // throws if its Arena has been closed
    }
    return slice;
  }

  static FloatBuffer writable(FloatBuffer buffer) {
    if (buffer == null) {
      return null;
    }
    FloatBuffer slice = checked(buffer.slice());
    if (slice.order() != ByteOrder.nativeOrder() || !isAligned(slice)) {
      throw new IllegalArgumentException("a FloatBuffer must be aligned, and in ByteOrder.nativeOrder()");
    }
    if (slice.hasRemaining()) {
      slice.get(0); // as above
    }
    return slice;
  }

  private static <T extends Buffer> T checked(T buffer) {
    if (!buffer.isDirect() || buffer.isReadOnly()) {
      throw new IllegalArgumentException(
          "a buffer must be direct and writable: use ByteBuffer.allocateDirect");
    }
    return buffer;
  }

  /** How native.cc throws. */
  private static void fail(int code, byte[] message) {
    throw new SheafException(SheafException.Code.of(code), new String(message, UTF_8));
  }

  static native long connect(
      byte[] cluster, byte[] model, boolean direct, int threads, int timeoutMs, long minVersion);

  static native long snapshot(long client, long version);

  static native void close(long client);

  static native long floor(long client);

  static native byte[] sourceFloor(long client);

  static native void requireSource(long client, byte[] floor);

  /** The numbers get the version, and whether it is in doubt. */
  static native void describeVersion(long client, long[] numbers);

  /** The numbers get the three of a shape, the row count, and the mark. */
  static native void describeTable(long client, byte[] table, long[] numbers);

  /** The numbers get the version, and the mark. */
  static native byte[] metadata(long client, byte[] key, long[] numbers);

  /**
   * Copies the arrays. {@code pools} has each feature's bag count and mode, or is empty. The answer must fit
   * in
   * {@code rowRoom} bytes and {@code vectorRoom} floats. Unless {@code mailbox} is 0, it gets the ticket at
   * the end.
   */
  static native long start(long client, byte[] tables, int[] lengths, long[] ids, int[] pools,
      int[] bagLengths, float[] weights, long deadlineUs, long minVersion, boolean allowPartial,
      boolean timing, int rowRoom, int vectorRoom, long mailbox, long ticket);

  static native void repeat(long client, long call);

  /** Whether a call with no mailbox has ended. It says so once. */
  static native boolean await(long call, int timeoutMs);

  static native void cancel(long call);

  /**
   * Throws the error of a call that has ended, or returns its slowest peer. {@link Result} reads the arrays.
   */
  static native byte[] read(long call, long[] numbers, int[] shapes, byte[] statuses);

  /** The rows or the vectors of a call that has a result, until it is freed or repeated. Null if empty. */
  static native ByteBuffer staged(long call, boolean vectors);

  /** Once it has ended, and its ticket has been taken. Accepts 0. */
  static native void free(long call);

  static native long newMailbox();

  static native void endMailbox(long mailbox);

  /** Waits for the next ticket. At the end it frees the mailbox, and returns 0. */
  static native long take(long mailbox);

  static native void dequantize(int dim, int type, int rowBytes, byte[] rows, float[] values);

  private static native boolean isAligned(FloatBuffer floats);
}
