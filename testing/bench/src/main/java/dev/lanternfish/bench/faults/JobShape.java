package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Ids;

/** The plans of jobs. Those that change rows have a table of their own, named as their tag. */
enum JobShape {
  SCAN,
  /** Its calls lie above a join, a grouping and another join. */
  JOIN,
  UPDATE,
  /** Updates the even ids, and inserts the odd ones. */
  MERGE;

  boolean changesRows() {
    return this == UPDATE || this == MERGE;
  }

  /** Whether the job's own table starts with this id. */
  boolean startsWith(long id) {
    return this == UPDATE || id % 2 == 0;
  }

  String createTable(Prompt prompt, Ids ids) {
    return "CREATE TABLE IF NOT EXISTS %s AS SELECT id, NULL::text AS answer, 0 AS changes FROM source WHERE %s %s"
        .formatted(prompt.tag(), ids.condition(), this == MERGE ? "AND id % 2 = 0" : "");
  }

  /** The condition is on the ids of {@code source}. */
  String statement(Prompt prompt, Ids ids, String condition) {
    return switch (this) {
      case SCAN -> Schema.insert("ledger_b", prompt, condition);
      case JOIN ->
          """
          INSERT INTO ledger_b SELECT '%s', id, %s FROM source JOIN source AS twin USING (id)
          JOIN (SELECT max(id) AS id FROM source GROUP BY -id) AS grouped USING (id) WHERE %s
          """
              .formatted(prompt.tag(), prompt.call(), condition);
      case UPDATE ->
          "UPDATE %s SET answer = %s, changes = changes + 1 WHERE %s"
              .formatted(prompt.tag(), prompt.call(), ids.condition());
      case MERGE ->
          """
          MERGE INTO %s AS old USING (SELECT id, %s AS answer FROM source WHERE %s) AS fresh
          ON old.id = fresh.id
          WHEN MATCHED THEN UPDATE SET answer = fresh.answer, changes = old.changes + 1
          WHEN NOT MATCHED THEN INSERT VALUES (fresh.id, fresh.answer, 1)
          """
              .formatted(prompt.tag(), prompt.call(), condition);
    };
  }
}
