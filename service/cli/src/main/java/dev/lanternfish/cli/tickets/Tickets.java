package dev.lanternfish.cli.tickets;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A sample table in which each ticket follows from the seed and its id, so a result can be checked
 * without the table. Ids rise with time, and each month has an equal number.
 *
 * @param repeats the share of tickets whose text is one of 1,000 forms, drawn by Zipf's law
 * @param shortHistory whether tickets before the last month carry only a few words
 * @param textBytes about the mean length of a text
 */
public record Tickets(
    long rows,
    long seed,
    YearMonth lastMonth,
    int months,
    double repeats,
    Placement placement,
    boolean shortHistory,
    int textBytes) {
  public static final int USUAL_TEXT_BYTES = 500;

  /** Where the open tickets lie. */
  public enum Placement {
    /**
     * Old tickets are nearly all closed, and a recall in the last month brings a burst of open
     * refunds.
     */
    NATURAL,
    /** Every ticket is open. */
    ALL_OPEN,
    /**
     * The first eighth is open, and one in 28 of the rest: 80% of the open tickets lie together.
     */
    ONE_HOT_FILE
  }

  private static final int FORMS = 1000;
  private static final List<String> CATEGORIES =
      List.of(
          "refund",
          "refund",
          "refund",
          "billing",
          "billing",
          "shipping",
          "shipping",
          "account",
          "product");
  private static final double[] ZIPF =
      IntStream.rangeClosed(1, FORMS).mapToDouble(rank -> 1.0 / rank).toArray();

  static {
    Arrays.parallelPrefix(ZIPF, Double::sum);
  }

  public Tickets {
    checkArgument(rows >= 1 && rows <= 1_000_000_000_000L, "rows must be between 1 and a trillion");
    checkArgument(months >= 1 && months <= 1200, "months must be between 1 and 1200");
    checkArgument(repeats >= 0 && repeats <= 1, "repeats must be between 0 and 1");
  }

  /** Tickets up to the end of last month, with 30% repeats. */
  public static Tickets of(long rows, long seed, int months, Placement placement) {
    return new Tickets(
        rows, seed, previousMonth(), months, 0.3, placement, false, USUAL_TEXT_BYTES);
  }

  public static YearMonth previousMonth() {
    return YearMonth.now(ZoneOffset.UTC).minusMonths(1);
  }

  /** Ids run from this one to {@code rows - 1} in the last month. */
  public long firstOfLastMonth() {
    return Math.ceilDiv(rows * (months - 1), months);
  }

  public Ticket get(long id) {
    SplittableRandom random = randomFor(id);
    int monthsAgo = months - 1 - (int) (id * months / rows);
    double partOfMonth = (double) (id * months % rows) / rows;
    YearMonth month = lastMonth.minusMonths(monthsAgo);
    LocalDateTime createdAt =
        month
            .atDay(1)
            .atStartOfDay()
            .plusSeconds((long) (partOfMonth * month.lengthOfMonth() * 86_400));

    boolean recall =
        placement == Placement.NATURAL
            && monthsAgo == 0
            && partOfMonth > 0.8
            && random.nextDouble() < 0.8;
    boolean open =
        switch (placement) {
          case NATURAL ->
              recall || random.nextDouble() < (monthsAgo == 0 ? 0.5 * partOfMonth : 0.01);
          case ALL_OPEN -> true;
          case ONE_HOT_FILE -> id < rows / 8 || id % 28 == 0;
        };
    String status = open ? "open" : random.nextInt(10) == 0 ? "pending" : "closed";
    String category = recall ? "refund" : TicketText.pick(CATEGORIES, random);
    long customerId = (long) (Math.pow(random.nextDouble(), 2) * Math.max(1000, rows / 10));
    return new Ticket(
        id,
        createdAt,
        customerId,
        status,
        category,
        shortHistory && monthsAgo > 0 ? "About " + category : body(id, random));
  }

  private String body(long id, SplittableRandom random) {
    if (random.nextDouble() >= repeats) {
      return TicketText.write("Order " + seed + "-" + id, textBytes, random);
    }
    int found = Arrays.binarySearch(ZIPF, random.nextDouble(ZIPF[FORMS - 1]));
    int form = found < 0 ? -found - 1 : found;
    return TicketText.write("Form " + seed + "-" + form, textBytes, randomFor(-1L - form));
  }

  private SplittableRandom randomFor(long id) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + id).split();
  }
}
