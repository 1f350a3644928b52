package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** What becomes of a row with a value that its column cannot take: COPY's ON_ERROR. */
public final class RejectedRows {
  private static final int MOST_REPORTED = 100;

  private final long limit;
  private final boolean silent;
  private final List<String> reasons = new ArrayList<>();
  private long count;

  private RejectedRows(long limit, boolean silent) {
    this.limit = limit;
    this.silent = silent;
  }

  /**
   * {@code on_error = 'ignore'} loads a file despite bad values. It is off, since it leaves rows
   * out. Turn it on for a dirty file, with a {@code reject_limit}. Its gain was not measured, and
   * it has no journal entry.
   */
  /** For the readers, whose option {@code on_error} is about whole files. */
  public static RejectedRows none() {
    return of(new TextOptions(Map.of(), ZoneOffset.UTC));
  }

  public static RejectedRows of(TextOptions options) {
    boolean ignores =
        switch (options.text("on_error", "stop").toLowerCase(Locale.ROOT)) {
          case "stop" -> false;
          case "ignore" -> true;
          default -> throw TextOptions.invalid("on_error", "must be stop or ignore");
        };
    if (options.has("reject_limit") && !ignores) {
      throw TextOptions.invalid("reject_limit", "needs ON_ERROR ignore");
    }
    return new RejectedRows(
        ignores ? options.count("reject_limit", Long.MAX_VALUE) : 0,
        options.text("log_verbosity", "").equalsIgnoreCase("silent"));
  }

  /** Notes a row that is left out, or throws if that is not allowed. */
  synchronized void add(SqlException reason) {
    if (limit == 0 || !reason.state().code().startsWith("22")) {
      throw reason;
    }
    if (++count > limit) {
      throw new SqlException(
          reason.state(),
          "more than REJECT_LIMIT (" + limit + ") rows were rejected; " + reason.getMessage(),
          reason);
    }
    if (reasons.size() < MOST_REPORTED) {
      reasons.add("skipping " + reason.getMessage());
    }
  }

  /** The first rows with their causes, and then the count. */
  public synchronized List<String> report() {
    return count == 0 || silent
        ? List.of()
        : Stream.concat(
                reasons.stream(),
                Stream.of(
                    (count == 1 ? "1 row was" : count + " rows were")
                        + " skipped due to data type incompatibility"))
            .toList();
  }
}
