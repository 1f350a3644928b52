package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;

/**
 * A table of large files whose rows are changed a few at a time. Each change adds its tag and its
 * answer to the trails of its rows, so the trails are a part of the ledger.
 */
final class Notes {
  static final long ROWS = 100_000;

  /** The rows that are changed: few enough to be marked as deleted in their files. */
  static final Ids EDITED = new Ids(1, 1000);

  /** Begins the tag of each change. */
  static final String EDIT = "edit";

  /** What the materialized view {@code notes_copy} asks about the edited rows. */
  static final Prompt COPY = Prompt.plain("copy");

  static final String FILLER = "md5(id::text) || md5((-id)::text) || md5((id || 'x'))";

  private static final int FILES = 4;

  private Notes() {}

  static void fill(Sql sql) throws SQLException {
    for (int file = 1; file <= FILES; file++) {
      sql.run(
          "INSERT INTO notes SELECT id, '', %s FROM generate_series(%d, %d, %d) AS id"
              .formatted(FILLER, file, ROWS, FILES));
    }
    sql.run(
        "CREATE MATERIALIZED VIEW notes_copy AS SELECT id, trail, %s AS answer FROM notes WHERE %s"
            .formatted(COPY.call(), EDITED.condition()));
  }

  /** The expression for what a change adds to a trail. */
  static String entry(Prompt prompt) {
    return "'|%s=' || %s".formatted(prompt.tag(), prompt.call());
  }

  static String entry(Prompt prompt, long id) {
    return "|%s=%s".formatted(prompt.tag(), prompt.answer(id));
  }

  /** A query for the entries in a table's trails, as rows of the ledger. */
  static String entriesOf(String table) {
    return """
    SELECT split_part(entry, '=', 1) AS tag, id, split_part(entry, '=', 2) AS answer
    FROM %s, unnest(string_to_array(substr(trail, 2), '|')) AS entry WHERE trail <> ''
    """
        .formatted(table);
  }
}
