package dev.lanternfish.calls.route;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.RowKey;
import dev.lanternfish.core.model.SingleCall;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Gives a call about a group of texts, or one with {@code on_overflow}, to a {@link
 * GroupReduction}, and passes any other on.
 */
final class GroupPages<R> implements CallPages<R> {
  private final SiteCaller site;
  private final Listener<R> listener;
  private final CallPages<R> plain;
  private final Function<SingleCall, CallPages<SingleCall>> parts;

  GroupPages(
      SiteCaller site,
      Listener<R> listener,
      CallPages<R> plain,
      Function<SingleCall, CallPages<SingleCall>> parts) {
    this.site = site;
    this.listener = listener;
    this.plain = plain;
    this.parts = parts;
  }

  @Override
  public OpenCall add(R row, List<Object> arguments, RowKey key) {
    try {
      KeyMaker keys = site.keys(arguments);
      if (arguments.getFirst() instanceof Slice text) {
        return keys.question.splits()
            ? reduce(row, List.of(text.toStringUtf8()), keys, key)
            : plain.add(row, arguments, key);
      }
      return reduce(row, (List<?>) arguments.getFirst(), keys, key);
    } catch (SqlException e) {
      listener.failed(e);
      return OpenCall.ENDED;
    }
  }

  @Override
  public void send() {
    plain.send();
  }

  private OpenCall reduce(R row, List<?> group, KeyMaker keys, RowKey key) {
    CompletableFuture<Answer> result =
        GroupReduction.start(
            group,
            keys.question.function(),
            keys.overflow,
            site::shortened,
            part -> {
              List<Object> arguments = new ArrayList<>(keys.options);
              arguments.addFirst(part);
              return SingleCall.send(parts, arguments, key);
            });
    result.whenComplete(
        (answer, error) -> {
          if (error == null) {
            listener.answered(List.of(row), List.of(answer));
          } else if (!result.isCancelled()) {
            listener.failed(SqlException.from(error));
          }
        });
    return new OpenCall() {
      @Override
      public void withdraw() {
        result.cancel(false);
      }
    };
  }
}
