package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.commit.OutsideWrite;

/**
 * A transaction's write to another system.
 *
 * @param beforeSending is committed in the store before each attempt, and throws to refuse it
 */
public record StagedOutsideWrite(String target, OutsideWrite write, Edit beforeSending) {
  static SqlException notAlone(String target) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a write to \"%s\" must be alone in its transaction; statements that are sent together are one transaction"
            .formatted(target));
  }
}
