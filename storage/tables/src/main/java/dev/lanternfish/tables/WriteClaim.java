package dev.lanternfish.tables;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes other writers of a table give way to a job that keeps losing races to them. No result rests
 * on it, so a clock may end it.
 *
 * @param againstInserts whether plain appends must give way too
 */
public record WriteClaim(String job, Instant until, boolean againstInserts) {
  private static final String PREFIX = "claim/";

  /** Changes nothing if another job has the table. */
  public Change on(TableName table, CatalogSnapshot catalog) {
    return ofAnother(catalog, table, job).isPresent()
        ? Change.NONE
        : Change.NONE.put(PREFIX + TableEntry.key(table), this);
  }

  public static Change release(String job, CatalogSnapshot catalog) {
    Change change = Change.NONE;
    for (Map.Entry<String, WriteClaim> claim : catalog.list(PREFIX, WriteClaim.class).entrySet()) {
      if (claim.getValue().job.equals(job)) {
        change = change.delete(PREFIX + claim.getKey());
      }
    }
    return change;
  }

  /**
   * Throws if a change must give way.
   *
   * @param job the one that makes it, if any
   */
  static void check(
      CatalogSnapshot catalog, TableName table, boolean removesRows, @Nullable String job) {
    if (ofAnother(catalog, table, job).orElse(null) instanceof WriteClaim claim
        && (claim.againstInserts || removesRows)) {
      throw new ConflictException(
          "could not serialize access: job \"%s\" is about to commit its change of table \"%s\""
              .formatted(claim.job, table),
          new ConflictException.Race(table, false));
    }
  }

  private static Optional<WriteClaim> ofAnother(
      CatalogSnapshot catalog, TableName table, @Nullable String job) {
    return catalog
        .get(PREFIX + TableEntry.key(table), WriteClaim.class)
        .filter(claim -> !claim.job.equals(job) && claim.until.isAfter(Instant.now()));
  }
}
