package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a limit on the length of texts, which a gateway need not name, from a spell in which it
 * fails all long ones. Their replies are the same, so only time and earlier answers can tell.
 */
final class SizeLimit {
  /** Shorter than the wait that counts as an outage, and fails a query. */
  private static final long PATIENCE_OF_A_QUERY = SECONDS.toNanos(45);

  private static final long PATIENCE_OF_A_JOB = MINUTES.toNanos(5);

  /** Where such a text has had an answer, the limit would have to have been lowered since. */
  private static final long PATIENCE_AFTER_ANSWERS = HOURS.toNanos(1);

  /** Nothing is known of a longer time in which no row waited. */
  private static final long LONGEST_GAP = SECONDS.toNanos(5);

  private static final class Spell {
    long failedFor;
    long lastFailedAt;

    Spell(long now) {
      lastFailedAt = now;
    }
  }

  /** By the length in bytes from which on all requests fail. */
  private final NavigableMap<Long, Spell> spells = new TreeMap<>();

  private long longestAnswered;

  /** It keeps the waits, so that each new wording does not wait anew, but not the answers. */
  SizeLimit forAnotherQuestion() {
    SizeLimit other = new SizeLimit();
    spells.forEach(
        (bytes, spell) -> {
          Spell copy = new Spell(spell.lastFailedAt);
          copy.failedFor = spell.failedFor;
          other.spells.put(bytes, copy);
        });
    return other;
  }

  void answered(long bytes) {
    longestAnswered = Math.max(longestAnswered, bytes);
    if (!spells.isEmpty()) {
      spells.headMap(bytes, true).clear();
    }
  }

  void probesFailed(long bytes, long now) {
    if (spellOf(bytes) == null) {
      spells.put(bytes, new Spell(now));
    }
  }

  /** Whether all texts of this length are failing. The time counts for as long as this is asked. */
  boolean isFailing(long bytes, long now) {
    if (!(spellOf(bytes) instanceof Spell spell)) {
      return false;
    }
    spell.failedFor += now - Math.max(spell.lastFailedAt, now - LONGEST_GAP);
    spell.lastFailedAt = now;
    return true;
  }

  /** Whether texts of this length have failed for so long that they are taken to be too long. */
  boolean isPassedBy(long bytes, boolean job) {
    long patience =
        bytes <= longestAnswered
            ? PATIENCE_AFTER_ANSWERS
            : job ? PATIENCE_OF_A_JOB : PATIENCE_OF_A_QUERY;
    return spellOf(bytes) instanceof Spell spell && spell.failedFor >= patience;
  }

  /** The length of the probes that began the spell of such texts. There must be one. */
  int probedLength(long bytes) {
    return Math.toIntExact(requireNonNull(entryOf(bytes)).getKey());
  }

  private @Nullable Spell spellOf(long bytes) {
    return entryOf(bytes) instanceof Map.Entry<Long, Spell> entry ? entry.getValue() : null;
  }

  /** A slightly shorter text that may be too long joins a spell, so that few begin a wait anew. */
  private Map.@Nullable Entry<Long, Spell> entryOf(long bytes) {
    return spells.floorEntry(bytes <= longestAnswered ? bytes : bytes + bytes / 4);
  }
}
