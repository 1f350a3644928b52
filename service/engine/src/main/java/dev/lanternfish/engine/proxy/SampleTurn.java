package dev.lanternfish.engine.proxy;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.proxy.Learner;
import io.airlift.slice.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The right to hold a sample. One takes a large share of the heap, so a coordinator holds one at a
 * time. While all that it holds wait long for their gateways, a few smaller ones may pass them.
 * Past those, a gateway that has none still gets one, so no number of others that are down holds it
 * up.
 */
final class SampleTurn implements AutoCloseable {
  static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Each turn beyond so many has half the memory of the one before, down to a sixteenth. */
  private static final int MOST_OF_USUAL_SIZE = 5;

  private static final int MOST_HALVINGS = 4;
  private static final int MOST_FOR_ANY_GATEWAY = 3;
  private static final long SMALLER_BYTES = MEMORY_BYTES / 8;
  private static final long STALLED_AFTER = Duration.ofSeconds(3).toNanos();
  private static final long LONG_WAIT = Duration.ofSeconds(30).toNanos();
  private static final Duration POLL = Duration.ofMillis(50);
  private static final List<SampleTurn> HELD = new ArrayList<>();
  private static final List<Ticket> QUEUE = new ArrayList<>();

  /** For the texts and their features. */
  final long bytes;

  private final Ticket ticket;

  private record Ticket(Object id, Set<String> gateways) {
    boolean isPassedOver() {
      return HELD.size() >= MOST_FOR_ANY_GATEWAY
          && gateways.stream()
              .allMatch(
                  gateway ->
                      HELD.stream().anyMatch(turn -> turn.ticket.gateways.contains(gateway)));
    }
  }

  /** How far the current round of asking has come. */
  private record Round(long beganAt, long lastAnswerAt, int answered, int texts) {
    boolean isSlow(long now) {
      long elapsed = now - beganAt;
      return now - lastAnswerAt > STALLED_AFTER
          || (elapsed > STALLED_AFTER
              && (double) elapsed * (texts - answered) > (double) LONG_WAIT * answered);
    }
  }

  private volatile @Nullable Round round;

  private SampleTurn(Ticket ticket, long bytes) {
    this.ticket = ticket;
    this.bytes = bytes;
  }

  /** Blocks. Turns are given in the order of asking. */
  static SampleTurn take(Collection<String> gateways, Runnable checkNotCancelled) {
    var ticket = new Ticket(new Object(), Set.copyOf(gateways));
    synchronized (HELD) {
      QUEUE.add(ticket);
    }
    try {
      while (true) {
        if (tryTake(ticket) instanceof SampleTurn turn) {
          return turn;
        }
        Uninterruptibles.sleepUninterruptibly(POLL);
        checkNotCancelled.run();
      }
    } finally {
      synchronized (HELD) {
        QUEUE.remove(ticket);
      }
    }
  }

  private static @Nullable SampleTurn tryTake(Ticket ticket) {
    synchronized (HELD) {
      boolean largeIsHeld = HELD.stream().anyMatch(turn -> turn.bytes == MEMORY_BYTES);
      if (!ticket.equals(Iterables.find(QUEUE, next -> !next.isPassedOver(), null))
          || (largeIsHeld && !HELD.stream().allMatch(SampleTurn::isStalled))) {
        return null;
      }
      int halvings = Math.clamp(HELD.size() + 1L - MOST_OF_USUAL_SIZE, 0, MOST_HALVINGS);
      HELD.add(new SampleTurn(ticket, largeIsHeld ? SMALLER_BYTES >> halvings : MEMORY_BYTES));
      return HELD.getLast();
    }
  }

  private boolean isStalled() {
    return round instanceof Round asking && asking.isSlow(System.nanoTime());
  }

  @Override
  public void close() {
    synchronized (HELD) {
      HELD.remove(this);
    }
  }

  /** The same teacher, whose waits are this turn's. */
  Learner.Teacher watch(Learner.Teacher teacher) {
    return new Learner.Teacher() {
      @Override
      public void ask(List<Slice> texts, Learner.Answers answers) {
        long began = System.nanoTime();
        AtomicInteger answered = new AtomicInteger();
        round = new Round(began, began, 0, texts.size());
        teacher.ask(
            texts,
            (text, label) -> {
              round = new Round(began, System.nanoTime(), answered.incrementAndGet(), texts.size());
              answers.accept(text, label);
            });
        round = null;
      }

      @Override
      public void checkNotCancelled() {
        teacher.checkNotCancelled();
      }
    };
  }
}
