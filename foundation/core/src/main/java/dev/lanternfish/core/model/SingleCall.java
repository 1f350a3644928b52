package dev.lanternfish.core.model;

import dev.lanternfish.core.SqlException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A page of one call, as a future. Cancelling it withdraws the call. */
public final class SingleCall extends CompletableFuture<Answer>
    implements CallPages.Listener<SingleCall> {
  private volatile CallPages.OpenCall call = CallPages.OpenCall.ENDED;

  private SingleCall() {}

  public static SingleCall send(
      Function<SingleCall, CallPages<SingleCall>> open, List<Object> arguments, RowKey key) {
    var single = new SingleCall();
    CallPages<SingleCall> pages = open.apply(single);
    single.call = pages.add(single, arguments, key);
    pages.send();
    return single;
  }

  public void hedge() {
    call.hedge();
  }

  @Override
  public void answered(List<SingleCall> rows, List<Answer> answers) {
    complete(answers.getFirst());
  }

  @Override
  public void failed(SqlException error) {
    completeExceptionally(error);
  }

  @Override
  public boolean cancel(boolean interrupt) {
    if (!isDone()) {
      call.withdraw();
    }
    return super.cancel(interrupt);
  }
}
