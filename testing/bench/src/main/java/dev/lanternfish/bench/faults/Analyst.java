package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Query;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.bench.faults.Event.Shape;
import java.util.ArrayList;
import java.util.List;

/** Runs LIMIT queries. */
record Analyst(Client client) {
  /** Begins the tags that several statements use, so that they share calls and stored answers. */
  static final String SHARED = "shared";

  enum Kind {
    SELECT_LIST,
    TOP_K,
    PREDICATE,
    FEWER_ROWS_THAN_LIMIT,
    FAILING_ROWS,
    SHARED_CALLS
  }

  void query(Kind kind) throws InterruptedException {
    Recorder recorder = client.recorder;
    int limit = 1 + client.random.nextInt(200);
    boolean hedging = client.random.nextBoolean();
    Prompt prompt =
        switch (kind) {
          case PREDICATE -> Prompt.plain(recorder.newTag("predicate"));
          case SHARED_CALLS -> Prompt.plain(SHARED + (long) recorder.now() / 10);
          default ->
              new Prompt(
                  recorder.newTag("query"),
                  client.oneOf(Prompt.Function.values()),
                  kind == Kind.FAILING_ROWS);
        };
    Ids ids =
        switch (kind) {
          case FEWER_ROWS_THAN_LIMIT -> Schema.someIds(client.random, 1 + limit / 2);
          case SHARED_CALLS -> new Ids(1, 300);
          default -> Schema.someIds(client.random, 50_000);
        };
    String query =
        Schema.select(prompt, ids.condition())
            + switch (kind) {
              case PREDICATE -> " AND " + prompt.predicate();
              case TOP_K -> " ORDER BY id DESC";
              default -> "";
            }
            + " LIMIT "
            + limit;
    List<Row> rows = new ArrayList<>();
    Reply reply =
        client.run(
            prompt.tag(),
            "SET model_error_policy = 'null'; SET model_hedging = " + (hedging ? "on" : "off"),
            sql -> sql.rows(query).forEach(row -> rows.add(Row.of(row))));
    Shape shape = kind == Kind.PREDICATE ? Shape.PREDICATE : Shape.SELECT_LIST;
    recorder.add(new Query(prompt, shape, ids, limit, hedging, reply, rows));
    recorder.expect(reply, Reply.SUCCESS, query);
    if (kind != Kind.SHARED_CALLS) {
      recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    }
  }
}
