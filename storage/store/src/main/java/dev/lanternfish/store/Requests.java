package dev.lanternfish.store;

import dev.lanternfish.core.statement.Requester;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Makes independent requests to a store side by side, so that their round trips overlap. */
public final class Requests {
  public static final int AT_ONCE = 32;

  private Requests() {}

  /** The results, in order. A failure is thrown only once no request is under way. */
  public static <T, R> List<R> map(Collection<T> items, Function<? super T, R> request) {
    return items.size() <= 1
        ? items.stream().map(request).toList()
        : sideBySide(items.stream(), AT_ONCE, request).toList();
  }

  /** Takes each item from the stream only once there is room for its request. */
  static <T> void forEach(Stream<T> items, int atOnce, Consumer<? super T> request) {
    sideBySide(
            items,
            atOnce,
            item -> {
              request.accept(item);
              return true;
            })
        .forEach(_ -> {});
  }

  private static <T, R> Stream<R> sideBySide(
      Stream<T> items, int atOnce, Function<? super T, R> request) {
    Requester requester = Requester.current().orElse(null);
    Function<T, R> onBehalf =
        item -> requester == null ? request.apply(item) : requester.call(() -> request.apply(item));
    return items.gather(
        Gatherers.<T, R>mapConcurrent(atOnce, CancellableRequest.passedOnTo(onBehalf)));
  }

  public static <T> void forEach(Collection<T> items, Consumer<? super T> request) {
    var _ =
        map(
            items,
            item -> {
              request.accept(item);
              return true;
            });
  }
}
