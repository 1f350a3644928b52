package dev.lanternfish.sql.statement;

import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Statements about one session's settings, cursors and prepared statements. */
public sealed interface SessionStatement extends Statement {
  /**
   * A null value is DEFAULT, and a list is joined with ", ". Names are in lower case, and SET TIME
   * ZONE sets {@code timezone}.
   */
  record SetSetting(String name, @Nullable String value, boolean local)
      implements SessionStatement {}

  /** A null name is ALL. */
  record ResetSetting(@Nullable String name) implements SessionStatement {}

  /** A null name is ALL. SHOW TRANSACTION ISOLATION LEVEL shows {@code transaction_isolation}. */
  record Show(@Nullable String name) implements SessionStatement {}

  record DiscardAll() implements SessionStatement {}

  record DiscardTemporary() implements SessionStatement {}

  /**
   * A statement that clients send and that has no work here, but to check that its relations exist.
   */
  record NothingToDo(String tag, List<QualifiedName> relations) implements SessionStatement {}

  /** A null name is ALL. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  record DeclareCursor(String name, DataStatement.Query query, boolean withHold)
      implements SessionStatement {}

  /** FETCH, or MOVE if {@code discard}. Cursors only go forward; ALL is Long.MAX_VALUE. */
  record Fetch(String cursor, long count, boolean discard) implements SessionStatement {}

  /** A null name is ALL. */
  record CloseCursor(@Nullable String name) implements SessionStatement {}
}
