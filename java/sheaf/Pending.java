package sheaf;

import java.util.concurrent.CompletableFuture;

/**
 * A call's future. If the caller cancels or completes it, the call is ended first, so no buffer is written
 * later.
 */
final class Pending extends CompletableFuture<Result> {
  private final Call call;
  private volatile boolean abandoned;

  Pending(Call call) {
    this.call = call;
  }

  /** Once, when the call's ticket has been taken. */
  void deliver() {
    try {
      super.complete(call.finish());
    } catch (RuntimeException | Error failure) {
      if (!abandoned) {
        super.completeExceptionally(failure);
      }
    }
  }

  @Override
  public boolean cancel(boolean mayInterrupt) {
    abandon();
    return super.cancel(mayInterrupt);
  }

  @Override
  public boolean complete(Result result) {
    abandon();
    return super.complete(result);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    abandon();
    return super.completeExceptionally(failure);
  }

  private void abandon() {
    abandoned = true;
    call.cancel();
  }
}
