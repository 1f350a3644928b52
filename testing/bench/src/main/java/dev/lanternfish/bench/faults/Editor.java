package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Census;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Returned;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/** Changes a few rows of {@link Notes}, in several ways that must have the same effect. */
record Editor(Client client) {
  private static final String RETURNING = " RETURNING id, trail";

  enum Kind {
    UPDATE,
    MERGE,
    /** A transaction deletes the rows, and inserts what the DELETE returned. */
    DELETE_AND_INSERT,
    ABANDONED_UPDATE
  }

  void edit(Kind kind) throws InterruptedException {
    Recorder recorder = client.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag(Notes.EDIT));
    Ids ids = someIds(20);
    List<Row> returned = new ArrayList<>();
    AtomicBoolean askedToCommit = new AtomicBoolean(kind == Kind.UPDATE || kind == Kind.MERGE);
    Reply reply =
        client.run(
            prompt.tag(),
            "",
            sql -> {
              switch (kind) {
                case UPDATE -> returned.addAll(rows(sql, update(prompt, ids) + RETURNING));
                case MERGE -> returned.addAll(rows(sql, merge(prompt, ids)));
                case DELETE_AND_INSERT -> {
                  sql.run("BEGIN");
                  List<Row> old =
                      rows(sql, "DELETE FROM notes WHERE " + ids.condition() + RETURNING);
                  returned.addAll(rows(sql, insert(prompt, old) + RETURNING));
                  askedToCommit.set(true);
                  sql.run("COMMIT");
                }
                case ABANDONED_UPDATE -> {
                  sql.run("BEGIN");
                  sql.run(update(prompt, ids));
                }
              }
            });
    if (!askedToCommit.get()) {
      client.disconnect(reply.coordinator());
    }
    Fate fate = askedToCommit.get() ? reply.fate() : Fate.REFUSED;
    recorder.add(new Write(prompt, ids, fate, reply.began(), reply.ended()));
    recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    recorder.expect(reply, Reply.SUCCESS, kind + " " + prompt);
    if (fate == Fate.ACKNOWLEDGED) {
      recorder.add(new Returned(prompt, ids, returned, stored(ids)));
    }
  }

  void editInJob() throws InterruptedException {
    Prompt prompt = Prompt.plain(client.recorder.newTag(Notes.EDIT));
    Ids ids = someIds(200);
    Reply reply = new JobRunner(client).complete(prompt.tag(), update(prompt, ids));
    client.recorder.add(new Write(prompt, ids, reply.fate(), reply.began(), reply.ended()));
  }

  void tidy() throws InterruptedException {
    String statement = client.oneOf(new String[] {"OPTIMIZE notes", "VACUUM notes"});
    Reply reply = client.run(statement, "", sql -> sql.run(statement));
    client.recorder.expect(reply, Reply.SUCCESS, statement);
  }

  /** Reads every value of the table, which on an S3 store comes through the data cache. */
  void count() throws InterruptedException {
    String query =
        "SELECT count(*), count(DISTINCT id) FILTER (WHERE filler = %s) FROM notes"
            .formatted(Notes.FILLER);
    List<Long> counts = new ArrayList<>();
    Reply reply =
        client.run(
            "a census",
            "",
            sql ->
                sql.rows(query)
                    .getFirst()
                    .forEach(n -> counts.add(Long.valueOf(String.valueOf(n)))));
    if (reply.succeeded()) {
      client.recorder.add(new Census(reply, counts.getFirst(), counts.getLast()));
    }
    client.recorder.expect(reply, Reply.SUCCESS, query);
  }

  private Ids someIds(int most) {
    int count = client.random.nextInt(1, most);
    return new Ids(1 + client.random.nextLong(Notes.EDITED.count() - count + 1), count);
  }

  private static String update(Prompt prompt, Ids ids) {
    return "UPDATE notes SET trail = trail || %s WHERE %s"
        .formatted(Notes.entry(prompt), ids.condition());
  }

  private static String merge(Prompt prompt, Ids ids) {
    return """
    MERGE INTO notes USING (SELECT id, %s AS entry FROM source WHERE %s) AS fresh ON notes.id = fresh.id
    WHEN MATCHED THEN UPDATE SET trail = trail || entry RETURNING notes.id, trail
    """
        .formatted(Notes.entry(prompt), ids.condition());
  }

  private static String insert(Prompt prompt, List<Row> old) {
    return "INSERT INTO notes SELECT id, trail || %s, %s FROM (VALUES %s) AS old (id, trail)"
        .formatted(
            Notes.entry(prompt),
            Notes.FILLER,
            old.stream()
                .map(
                    row ->
                        "(%d, %s)".formatted(row.id(), Sql.literal(String.valueOf(row.answer()))))
                .collect(Collectors.joining(", ")));
  }

  private List<Row> stored(Ids ids) throws InterruptedException {
    List<Row> rows = new ArrayList<>();
    String query = "SELECT id, trail FROM notes WHERE " + ids.condition();
    client.insist("the edited rows", "", sql -> rows.addAll(rows(sql, query)), Reply::succeeded);
    return rows;
  }

  private static List<Row> rows(Sql sql, String query) throws SQLException {
    return sql.rows(query).stream().map(Row::of).toList();
  }
}
