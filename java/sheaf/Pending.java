package sheaf;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * A call's future. The buffers are written as it completes with their result, so whoever ends it otherwise
 * need not wait for the library.
 */
final class Pending extends CompletableFuture<Result> {
  private final Call call;
  private final Floor floor;
  private final Runnable repeat;
  private final AtomicBoolean completing = new AtomicBoolean();

  /** {@code repeat} sends the call again, with the same ticket. */
  Pending(Call call, Floor floor, Runnable repeat) {
    this.call = call;
    this.floor = floor;
    this.repeat = repeat;
  }

  /** When the call's ticket has been taken, and again if that throws. False if the ticket will come again. */
  boolean deliver() {
    try {
      if (!isDone() && call.hasEnded()) {
        Result result = call.result();
        if (!floor.admit(this, result.version(), () -> alone(() -> succeed(result)))) {
          repeat.run();
        }
      }
    } catch (RuntimeException | Error failure) {
      alone(() -> super.completeExceptionally(failure));
    }
    if (isDone()) {
      super.complete(null); // runs any stages that a full heap has left out
    }
    return call.freeIfEnded();
  }

  /** Once for each time that its ticket is taken. */
  void noteEnd() {
    call.noteEnd();
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    return abandon(() -> super.cancel(mayInterrupt));
  }

  @Override
  public boolean complete(Result result) {
    return abandon(() -> super.complete(result));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return abandon(() -> super.completeExceptionally(failure));
  }

  private boolean succeed(Result result) {
    if (!isDone()) {
      call.write();
    }
    return super.complete(result);
  }

  private boolean abandon(BooleanSupplier completion) {
    return alone(() -> {
      call.cancel();
      return completion.getAsBoolean();
    });
  }

  /** Keeps other completions out until the future is done. A lock would also be held while its stages run. */
  private boolean alone(BooleanSupplier completion) {
    while (!isDone() && !completing.compareAndSet(false, true)) {
      Thread.yield();
    }
    try {
      return completion.getAsBoolean();
    } finally {
      completing.set(false);
    }
  }
}
