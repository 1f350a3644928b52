package dev.lanternfish.exec.call;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Pages for a fake that has a future for each call. It hears of none before its page is sent. */
final class FuturePages<R> implements CallPages<R> {
  private final Listener<R> listener;
  private final Function<List<Object>, CompletableFuture<Answer>> ask;
  private final List<Runnable> unsent = new ArrayList<>();

  FuturePages(Listener<R> listener, Function<List<Object>, CompletableFuture<Answer>> ask) {
    this.listener = listener;
    this.ask = ask;
  }

  @Override
  public OpenCall add(R row, List<Object> arguments, RowKey key) {
    unsent.add(
        () -> ask.apply(arguments).whenComplete((answer, error) -> deliver(row, answer, error)));
    return OpenCall.ENDED;
  }

  @Override
  public void send() {
    unsent.forEach(Runnable::run);
    unsent.clear();
  }

  private void deliver(R row, Answer answer, Throwable error) {
    if (error == null) {
      listener.answered(List.of(row), List.of(answer));
    } else {
      listener.failed(SqlException.from(error));
    }
  }
}
