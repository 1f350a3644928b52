package dev.lanternfish.bench.faults;

import dev.lanternfish.fakemodel.FakeModelClient;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Collects all clients' events, on one clock. */
public final class Recorder {
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger tags = new AtomicInteger();
  private final double gatewayOffset;
  private final double start;
  private volatile double calmFrom = Double.MAX_VALUE;

  Recorder(FakeModelClient gateway) {
    // Each sample is too large by the time that its request took to arrive.
    gatewayOffset =
        IntStream.range(0, 20)
            .mapToDouble(_ -> -System.nanoTime() / 1e9 + gateway.stats().now)
            .min()
            .orElseThrow();
    start = now();
  }

  double now() {
    return System.nanoTime() / 1e9 + gatewayOffset;
  }

  String newTag(String kind) {
    return kind + tags.incrementAndGet();
  }

  void add(Event event) {
    events.add(event);
  }

  void surprise(Violation.Promise promise, String format, Object... arguments) {
    add(new Event.Surprise(Violation.of(promise, format, arguments)));
  }

  void note(String text) {
    add(new Event.Note(now(), text));
    System.out.printf("%5.1f s: %s%n", now() - start, text);
  }

  /** From now on no statement has an excuse for failing. */
  void beginCalm() {
    calmFrom = now();
  }

  double calmFrom() {
    return calmFrom;
  }

  /** Under faults a statement may end with any error. After them it must end as planned. */
  void expect(Event.Reply reply, String state, String what) {
    if (reply.began() >= calmFrom && !reply.state().equals(state)) {
      surprise(Violation.Promise.PROGRESS, "%s should have ended with %s: %s", what, state, reply);
    }
  }

  List<Event> events() {
    return List.copyOf(events);
  }
}
