package dev.lanternfish.bench.faults;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Pick;
import dev.lanternfish.bench.faults.Event.Query;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.bench.faults.Event.Shape;
import java.util.ArrayList;
import java.util.List;

/**
 * Inserts the first rows that pass a model predicate. Unlike a query that has returned rows, such a
 * write is replayed when it loses a worker, and the replay may find its rows in another order.
 */
record Picker(Client client, int quota) {
  /** This many ids in a row tie under ORDER BY. */
  static final int TIED = 300;

  enum Kind {
    JOIN,
    ORDERED_JOIN,
    EXISTS,
    JOB;

    static final ImmutableList<Kind> STATEMENTS = ImmutableList.of(JOIN, ORDERED_JOIN, EXISTS);
  }

  void pick(Kind kind) throws InterruptedException {
    Recorder recorder = client.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag("pick"));
    int limit = client.random.nextInt(quota / 20, quota / 8);
    // A LIMIT need not stop the calls inside EXISTS, so that gets few rows.
    Ids ids = Schema.someIds(client.random, kind == Kind.EXISTS ? 4L * limit : 50_000);
    String join = "source JOIN source AS twin USING (id) WHERE " + prompt.predicate();
    String passing =
        kind == Kind.EXISTS
            ? "source WHERE EXISTS (SELECT FROM source AS twin WHERE id = source.id AND %s)"
                .formatted(prompt.predicate())
            : join;
    String insert =
        "INSERT INTO picks SELECT '%s', id, %s FROM %s AND %s %s LIMIT %d"
            .formatted(
                prompt.tag(),
                prompt.call(),
                passing,
                ids.condition(),
                kind == Kind.ORDERED_JOIN ? "ORDER BY id / " + TIED : "",
                limit);
    Reply reply = client.run(prompt.tag(), "", sql -> sql.run(insert));
    Query query = new Query(prompt, Shape.PREDICATE, ids, limit, true, reply, stored(prompt));
    recorder.add(new Pick(kind, query));
    recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    recorder.expect(reply, Reply.SUCCESS, insert);
  }

  /** A job works in pieces, and with few more rows than it needs, it needs most of its pieces. */
  void pickInJob() throws InterruptedException {
    Prompt prompt = Prompt.plain(client.recorder.newTag("pick"));
    int limit = client.random.nextInt(quota / 20, quota / 2);
    Ids ids = Schema.someIds(client.random, client.random.nextBoolean() ? 4L * limit : 50_000);
    String condition = "%s AND %s LIMIT %d".formatted(ids.condition(), prompt.predicate(), limit);
    Reply reply =
        new JobRunner(client).complete(prompt.tag(), Schema.insert("picks", prompt, condition));
    Query query = new Query(prompt, Shape.PREDICATE, ids, limit, true, reply, stored(prompt));
    client.recorder.add(new Pick(Kind.JOB, query));
  }

  private List<Row> stored(Prompt prompt) throws InterruptedException {
    List<Row> rows = new ArrayList<>();
    String query = "SELECT id, answer FROM picks WHERE tag = '" + prompt.tag() + "'";
    client.insist(
        "the rows of " + prompt.tag(),
        "",
        sql -> sql.rows(query).forEach(row -> rows.add(Row.of(row))),
        Reply::succeeded);
    return rows;
  }
}
