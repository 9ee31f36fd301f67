package sheaf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Reads one model's newest version. A lookup never gets an older version than one that the same client
 * returned before it began. Share one between all threads.
 */
public final class Client extends Reader implements AutoCloseable {
  /** Those of {@link #connect(Path, Options)}. */
  public static final class Options {
    private String model = "default";
    private boolean direct;
    private int threads = 1;
    private Duration connectTimeout = Duration.ofSeconds(10);
    private long minVersion;

    /** The one model that it reads. */
    public Options model(String name) {
      model = name;
      return this;
    }

    /** Only call the shard nodes, whatever path is configured. */
    public Options direct(boolean only) {
      direct = only;
      return this;
    }

    /** How many the library has. */
    public Options threads(int count) {
      threads = count;
      return this;
    }

    public Options connectTimeout(Duration timeout) {
      connectTimeout = timeout;
      return this;
    }

    /** The first floor. */
    public Options minVersion(long version) {
      minVersion = version;
      return this;
    }
  }

  private Client(long client, long minVersion) {
    super(new Connection(client), null);
    floor.raise(minVersion);
  }

  public static Client connect(Path cluster) {
    return connect(cluster, new Options());
  }

  /** Returns once lookups can be sent. It takes a client configuration file, or a local cluster's folder. */
  public static Client connect(Path cluster, Options options) {
    long timeoutMs = Math.min(TimeUnit.MILLISECONDS.convert(options.connectTimeout), Integer.MAX_VALUE);
    long client = Native.connect(Native.text(cluster.toString()), Native.text(options.model), options.direct,
        options.threads, (int) Math.max(timeoutMs, 1), options.minVersion);
    return new Client(client, options.minVersion);
  }

  /**
   * The newest version that the client has returned or described. Give it to another as {@link
   * Options#minVersion}.
   */
  public long floor() {
    return floor.get();
  }

  /** The floor as "CLUSTER:N", which on a mirror's copy names the source's version. */
  public String sourceFloor() {
    return new String(connection.use(null, Native::sourceFloor), UTF_8);
  }

  /** To fail over: later lookups get that version's content or a newer one, or VERSION_UNAVAILABLE. */
  public void requireSource(String sourceFloor) {
    connection.use(null, client -> {
      Native.requireSource(client, Native.text(sourceFloor));
      return null;
    });
  }

  /** Reads exactly that version while it is retained, and leaves the floor alone. */
  public Reader snapshot(long version) {
    return new Reader(connection, version);
  }

  /**
   * Ends the lookups in flight with CANCELLED, those of snapshots too, and so fails every later call. It
   * first waits for descriptions that are under way. It may be called again, and from a future's stage.
   */
  @Override
  public void close() {
    connection.close();
  }
}
