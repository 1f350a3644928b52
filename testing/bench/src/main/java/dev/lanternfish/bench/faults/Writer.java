package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Increment;
import dev.lanternfish.bench.faults.Event.Read;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/** Writes answers to the ledger, and reads what it holds. */
record Writer(Client client) {
  static final String ROW_FAILED = "38000";

  enum Kind {
    INSERT,
    FAILING_ROWS_AS_NULL,
    FAILING_ROWS_AS_ERROR,
    TRANSACTION,
    ABANDONED_TRANSACTION,
    /** Has a timeout about as long as it takes, so that some strike during the commit. */
    HURRIED_INSERT,
    UPDATE
  }

  void write(Kind kind) throws InterruptedException {
    if (kind == Kind.UPDATE) {
      Reply reply = client.run("UPDATE", "", sql -> sql.run("UPDATE counter SET n = n + 1"));
      client.recorder.add(new Increment(reply.fate()));
      client.recorder.expect(reply, Reply.SUCCESS, "UPDATE");
    } else {
      insert(kind);
    }
  }

  private void insert(Kind kind) throws InterruptedException {
    Recorder recorder = client.recorder;
    boolean mustFail = kind == Kind.FAILING_ROWS_AS_ERROR;
    Prompt prompt =
        new Prompt(
            recorder.newTag("write"),
            client.oneOf(Prompt.Function.values()),
            mustFail || kind == Kind.FAILING_ROWS_AS_NULL);
    Ids ids = Schema.someIds(client.random, client.random.nextInt(Prompt.POISON_EVERY, 100));
    String settings =
        switch (kind) {
          case FAILING_ROWS_AS_NULL -> "SET model_error_policy = 'null'";
          case HURRIED_INSERT -> "SET statement_timeout = " + client.random.nextInt(100, 700);
          default -> "";
        };
    AtomicBoolean askedToCommit = new AtomicBoolean();
    Reply reply =
        client.run(
            prompt.tag(),
            settings,
            sql -> {
              String commit = Schema.insert("ledger_a", prompt, ids.condition());
              if (kind == Kind.TRANSACTION || kind == Kind.ABANDONED_TRANSACTION) {
                sql.run("BEGIN");
                sql.run(Schema.insert("ledger_a", prompt, ids.condition() + " AND id % 2 = 0"));
                sql.run(Schema.insert("ledger_b", prompt, ids.condition() + " AND id % 2 = 1"));
                commit = "COMMIT";
              }
              if (kind != Kind.ABANDONED_TRANSACTION) {
                askedToCommit.set(true);
                sql.run(commit);
              }
            });
    if (!askedToCommit.get() || kind == Kind.HURRIED_INSERT) {
      // The session is inside a transaction, or its timeout could strike the next statement.
      client.disconnect(reply.coordinator());
    }
    Fate fate = askedToCommit.get() && !mustFail ? reply.fate() : Fate.REFUSED;
    recorder.add(new Write(prompt, ids, fate, reply.began(), reply.ended()));
    recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    if (kind != Kind.HURRIED_INSERT) {
      recorder.expect(reply, mustFail ? ROW_FAILED : Reply.SUCCESS, kind + " " + prompt);
    }
  }

  void read() throws InterruptedException {
    Map<String, Long> rowsByTag = new HashMap<>();
    Reply reply = client.run("a read", "", sql -> rowsByTag.putAll(rowsByTag(sql, Schema.LEDGER)));
    if (reply.succeeded()) {
      client.recorder.add(new Read(reply, rowsByTag));
    }
    client.recorder.expect(reply, Reply.SUCCESS, "a read");
  }

  static Map<String, Long> rowsByTag(Sql sql, String query) throws SQLException {
    Map<String, Long> rowsByTag = new HashMap<>();
    for (var row : sql.rows("SELECT tag, count(*) FROM (" + query + ") AS ledger GROUP BY tag")) {
      rowsByTag.merge(
          Objects.requireNonNull(row.get(0)).intern(),
          Long.parseLong(Objects.requireNonNull(row.get(1))),
          Long::sum);
    }
    return rowsByTag;
  }
}
