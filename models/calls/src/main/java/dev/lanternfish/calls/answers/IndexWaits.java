package dev.lanternfish.calls.answers;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.wire.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds one namespace's look-ups while the index has failed, since a miss there would buy a stored
 * answer again. The wait ends well if the index is replaced, or their calls go to another worker.
 * If neither helps, they go on as unknown. It lives on the loop.
 */
final class IndexWaits {
  private static final long PATIENCE = SECONDS.toNanos(60);
  private static final long PATIENCE_IF_SMALL = SECONDS.toNanos(5);

  /** After so long without a look-up that met a failed index, the patience starts anew. */
  private static final long FORGOTTEN_AFTER = SECONDS.toNanos(30);

  private static final long REVIEW_EVERY = SECONDS.toNanos(1);

  private record Waiting(Lookup lookup, Runnable again, Runnable giveUp) {}

  private final Loop loop;
  private List<Waiting> waiting = new ArrayList<>();
  private long since;
  private long lastHeldAt = -FORGOTTEN_AFTER;
  private boolean reviewing;

  IndexWaits(Loop loop) {
    this.loop = loop;
  }

  void hold(Lookup lookup, Runnable again, Runnable giveUp) {
    long now = loop.nanos();
    since = now - lastHeldAt < FORGOTTEN_AFTER ? since : now;
    lastHeldAt = now;
    boolean patient = lookup.isOneOfMany() || lookup.needsCertainty();
    if (now - since > (patient ? PATIENCE : PATIENCE_IF_SMALL)) {
      giveUp.run();
      return;
    }
    waiting.add(new Waiting(lookup, again, giveUp));
    if (!reviewing) {
      reviewing = true;
      loop.schedule(this::review, REVIEW_EVERY);
    }
  }

  void indexReplaced() {
    takeAll().forEach(each -> each.again().run());
  }

  private void review() {
    reviewing = false;
    takeAll().forEach(each -> hold(each.lookup(), each.again(), each.giveUp()));
  }

  private List<Waiting> takeAll() {
    List<Waiting> all = waiting;
    waiting = new ArrayList<>();
    return all;
  }
}
