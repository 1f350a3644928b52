package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.cli.demo.Sql;
import java.net.URI;
import java.sql.SQLException;
import java.util.Random;

/** The tables and models of the check. */
final class Schema {
  static final Ids SOURCE = new Ids(1, 400_000);

  /** A query over two tables, so that a transaction can span them, and over the notes. */
  static final String LEDGER =
      "SELECT * FROM ledger_a UNION ALL SELECT * FROM ledger_b UNION ALL "
          + Notes.entriesOf("notes");

  private static final int FILES = 8;

  private Schema() {}

  static void create(Sql sql, URI gateway, Limits limits) throws SQLException {
    sql.run(
        """
        CREATE GATEWAY main WITH (url = %s, requests_per_second = %d, http = %s);
        CREATE MODEL small WITH (gateway = 'main', kind = 'chat', name = 'quill-small'%4$s);
        CREATE MODEL packed WITH (gateway = 'main', kind = 'chat', name = 'quill-small', pack_rows = 8%4$s);
        CREATE MODEL forgetful WITH (gateway = 'main', kind = 'chat', name = 'quill-small'%4$s);
        CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'quill-embed'%4$s);
        CREATE TABLE source (id bigint);
        CREATE TABLE ledger_a (tag text, id bigint, answer text);
        CREATE TABLE ledger_b (tag text, id bigint, answer text);
        CREATE TABLE picks (tag text, id bigint, answer text);
        CREATE TABLE notes (id bigint, trail text, filler text);
        CREATE TABLE counter AS SELECT 0 AS n;
        CREATE ROLE askers;
        GRANT USAGE ON MODEL small TO askers;
        CREATE ROLE analysts;
        GRANT SELECT ON source TO analysts;
        GRANT INSERT ON ledger_a TO analysts
        """
            .formatted(
                Sql.literal(gateway),
                limits.quota(),
                Sql.literal(limits.http()),
                limits.defaults() ? "" : ", share_answers = 'all'"));
    // Every range of ids is spread over all files, so every write is the work of several nodes.
    for (int file = 1; file <= FILES; file++) {
      sql.run(
          "INSERT INTO source SELECT * FROM generate_series(%d, %d, %d)"
              .formatted(file, SOURCE.count(), FILES));
    }
  }

  static Ids someIds(Random random, long count) {
    return new Ids(1 + random.nextLong(SOURCE.count() - count + 1), count);
  }

  static String select(Prompt prompt, String condition) {
    return "SELECT id, %s FROM source WHERE %s".formatted(prompt.call(), condition);
  }

  static String insert(String table, Prompt prompt, String condition) {
    return "INSERT INTO %s SELECT '%s', id, %s FROM source WHERE %s"
        .formatted(table, prompt.tag(), prompt.call(), condition);
  }
}
