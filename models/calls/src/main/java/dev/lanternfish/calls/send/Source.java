package dev.lanternfish.calls.send;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.SqlException;
import org.jspecify.annotations.Nullable;

/** One call site's requests, as its gateway's sender sees them. */
public interface Source {
  Account account();

  SiteTally tally();

  /**
   * What it would send now, if anything.
   *
   * @param heaviest the most tokens that can get a permit
   */
  @Nullable Request next(long now, long heaviest);

  /** Whether a reply has shown how many tokens its texts take. */
  boolean knowsDensity();

  /** About how many requests it has ready. */
  int waiting();

  /** Its statement cannot go on. */
  void fail(SqlException error);
}
