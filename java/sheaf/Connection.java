package sheaf;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongFunction;

/**
 * The native client that a {@link Client} and its snapshots share, and the thread that completes their
 * futures.
 */
final class Connection {
  private final ReadWriteLock inUse = new ReentrantReadWriteLock(); // guards client
  private final AtomicLong tickets = new AtomicLong();
  private final Map<Long, Pending> pending = new ConcurrentHashMap<>();
  private final long mailbox = Native.newMailbox();
  private volatile boolean closed;
  private long client;

  Connection(long client) {
    this.client = client;
    Thread completer = new Thread(this::completeFutures, "sheaf-futures");
    completer.setDaemon(true);
    completer.start();
  }

  /**
   * Keeps the client open while {@code work} runs with it, or with a snapshot unless {@code exact} is null.
   */
  <T> T use(Long exact, LongFunction<T> work) {
    requireOpen(); // without waiting behind close()
    long snapshot = 0;
    inUse.readLock().lock();
    try {
      requireOpen();
      if (exact == null) {
        return work.apply(client);
      }
      snapshot = Native.snapshot(client, exact);
      return work.apply(snapshot);
    } finally {
      Native.close(snapshot);
      inUse.readLock().unlock();
    }
  }

  CompletableFuture<Result> submit(Long exact, Call call, Floor floor) {
    Long ticket = tickets.incrementAndGet();
    Pending future = new Pending(call, floor, () -> use(exact, call::repeat));
    try {
      pending.put(ticket, future);
      use(exact, handle -> call.start(handle, mailbox, ticket));
      return future;
    } catch (RuntimeException | Error failure) {
      if (!call.hasStarted()) {
        pending.remove(ticket);
      }
      future.completeExceptionally(failure);
      if (failure instanceof SheafException) {
        return future;
      }
      throw failure;
    }
  }

  void close() {
    closed = true;
    inUse.writeLock().lock();
    try {
      if (client != 0) {
        Native.close(client);
        Native.endMailbox(mailbox);
        client = 0;
      }
    } finally {
      inUse.writeLock().unlock();
    }
  }

  private void requireOpen() {
    if (closed) {
      throw new SheafException(SheafException.Code.CANCELLED, "the client is closed");
    }
  }

  /** Nothing would replace this thread, so it repeats whichever step a full heap has interrupted. */
  private void completeFutures() {
    long ticket = 0;
    Pending future = null;
    while (true) {
      try {
        if (ticket == 0 && (ticket = Native.take(mailbox)) == 0) {
          return;
        }
        if (future == null) {
          future = pending.get(ticket);
          future.noteEnd();
        }
        if (future.deliver()) {
          pending.remove(ticket);
        }
        ticket = 0;
        future = null;
      } catch (Error shortage) {
        Thread.yield();
      }
    }
  }
}
