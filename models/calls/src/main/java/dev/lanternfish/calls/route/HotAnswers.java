package dev.lanternfish.calls.route;

import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Question;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repeated input off its owner. An entry serves only the statement, site and epoch that got
 * it, so expiry and model_cache need no thought here. Each key has one slot, and the newest entry
 * wins it.
 */
final class HotAnswers {
  private static final int SLOTS = 1 << 13;
  static final int MAX_VALUE_BYTES = 1024;

  private record Entry(
      SiteTally site,
      long epoch,
      CallKey key,
      Question.Size cap,
      Answer answer,
      Frame.Source source) {}

  private final AtomicReferenceArray<Entry> slots = new AtomicReferenceArray<>(SLOTS);

  private final int[] lastSeen = new int[SLOTS];

  /**
   * Keeps a run through stored answers, each needed once, from pushing out the hot ones. Loop only.
   */
  boolean isRepeat(CallKey key) {
    boolean repeat = lastSeen[slot(key)] == (int) key.third();
    lastSeen[slot(key)] = (int) key.third();
    return repeat;
  }

  /** Counts the hit, too. */
  @Nullable Answer find(@Nullable SiteTally site, long epoch, CallKey key, Question.Size cap) {
    Entry entry = slots.get(slot(key));
    if (entry == null
        || entry.site() != site
        || entry.epoch() != epoch
        || !entry.key().equals(key)
        || !entry.cap().equals(cap)) {
      return null;
    }
    entry.site().answered(entry.source());
    return entry.answer();
  }

  void keep(
      SiteTally site,
      long epoch,
      CallKey key,
      Question.Size cap,
      Answer answer,
      Frame.Source source) {
    slots.lazySet(slot(key), new Entry(site, epoch, key, cap, answer, source));
  }

  private static int slot(CallKey key) {
    return key.hashCode() & (SLOTS - 1);
  }
}
