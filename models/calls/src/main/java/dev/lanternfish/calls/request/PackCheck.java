package dev.lanternfish.calls.request;

import dev.lanternfish.calls.answers.Stored;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;

/**
 * Whether packs of one size give one question the answers that single rows get.
 *
 * <p>A checked row is asked about alone as well. If the two answers differ it is asked a third
 * time, to see which is the odd one out. A model that merely varies makes the single answer odd as
 * often as the packed one, so the difference between those counts is the harm that packing does.
 */
final class PackCheck {
  private static final double DEVIATIONS_TO_TRUST = 2;
  private static final double DEVIATIONS_TO_REJECT = 2.8;

  /** So many times the tolerance's inverse are checked before any packed answer is used. */
  private static final double FIRST_CHECKS = 1.28;

  private static final double MOST_AUDITED = 1.0 / 16;
  private static final double LEAST_AUDITED = 1.0 / 500;

  /** Between those shares, this many are audited while the rows grow by a factor of e. */
  private static final double AUDITS_PER_GROWTH = 40;

  private static final int AUDITS_AFTER_ODD_PACK = 48;
  private static final int CHECKS_REMEMBERED = 4096;
  private static final int UNREADABLE_TO_REJECT = 8;

  enum Finding {
    AGREED,
    PACKED_ODD,
    SINGLE_ODD
  }

  final int size;
  private final int id = ThreadLocalRandom.current().nextInt(Stored.LARGEST_PACK_CHECK) + 1;

  /** Whether answers are stored on its word. */
  private boolean vouches;

  private double checked;
  private double packedOdd;
  private double singleOdd;
  private int unreadable;
  private double auditsDue;
  private boolean rejected;

  PackCheck(int size) {
    this.size = size;
  }

  boolean isRejected() {
    return rejected;
  }

  /** The id to store an answer with. */
  int vouch() {
    vouches = true;
    return id;
  }

  /** Gives its id once, if it has vouched for answers and then found that packing does harm. */
  void ifAnswersAreVoid(IntConsumer takeBack) {
    if (vouches && doesHarm()) {
      vouches = false;
      takeBack.accept(id);
    }
  }

  boolean isTrusted(double tolerance) {
    return !rejected
        && checked >= Math.round(FIRST_CHECKS / tolerance)
        && harm() + DEVIATIONS_TO_TRUST * deviation() <= tolerance * checked;
  }

  /** How many rows are worth having out on trial at once. A lasting doubt needs ever more. */
  int checksWanted(double tolerance) {
    return (int) Math.max(Math.round(FIRST_CHECKS / tolerance) - checked, checked / 2);
  }

  /**
   * How many rows of a trusted pack to check.
   *
   * @param rows the packed rows of its call site so far. Earlier statements' do not count, since
   *     the model may have changed since
   */
  int spotChecks(int packed, long rows) {
    auditsDue += packed * Math.clamp(AUDITS_PER_GROWTH / rows, LEAST_AUDITED, MOST_AUDITED);
    int spotChecks = (int) Math.min(auditsDue, packed);
    auditsDue -= spotChecks;
    return spotChecks;
  }

  /** Whether a further row is to be checked. */
  boolean takeAudit() {
    boolean due = auditsDue >= 1;
    auditsDue -= due ? 1 : 0;
    return due;
  }

  void found(Finding finding) {
    checked++;
    packedOdd += finding == Finding.PACKED_ODD ? 1 : 0;
    singleOdd += finding == Finding.SINGLE_ODD ? 1 : 0;
    rejected |= doesHarm();
    if (finding == Finding.PACKED_ODD && packedOdd > 2 * singleOdd) {
      auditsDue = Math.max(auditsDue, AUDITS_AFTER_ODD_PACK);
    }
    if (checked >= CHECKS_REMEMBERED) {
      checked /= 2;
      packedOdd /= 2;
      singleOdd /= 2;
    }
  }

  /** A reply with wrong ids harms no row, but packs that mostly end so save nothing. */
  void replied(boolean readable) {
    unreadable = Math.max(0, unreadable + (readable ? -1 : 1));
    rejected |= unreadable >= UNREADABLE_TO_REJECT;
  }

  private boolean doesHarm() {
    return harm() > DEVIATIONS_TO_REJECT * deviation();
  }

  private double harm() {
    return packedOdd - singleOdd;
  }

  private double deviation() {
    return Math.sqrt(packedOdd + singleOdd);
  }
}
