package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Billed;
import dev.lanternfish.bench.faults.Event.Bought;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Recalled;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Buys a few answers, reads the bill, and much later asks whether they are still stored and
 * audited.
 */
record Accountant(Client client) {
  private static final int MOST_ROWS = 40;

  /** After this long, an administrator's statement goes on without its audit record. */
  private static final double AUDIT_PATIENCE_SECONDS = 5;

  void buy() throws InterruptedException {
    Recorder recorder = client.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag("bill"));
    Ids ids = Schema.someIds(client.random, client.random.nextInt(1, MOST_ROWS));
    String query = Schema.select(prompt, ids.condition());
    Reply reply = client.run(prompt.tag(), "SET model_hedging = off", sql -> sql.rows(query));
    recorder.add(new End(prompt.tag(), "SQLSTATE " + reply.state(), reply.ended()));
    recorder.expect(reply, Reply.SUCCESS, query);
    if (!reply.succeeded()) {
      return;
    }
    recorder.add(new Bought(prompt, ids, reply));
    // In two parts, or this statement would find itself.
    String bill =
        "SELECT calls FROM system.queries WHERE strpos(sql, '[tag:' || '%s]') > 0"
            .formatted(prompt.tag());
    client.runOn(
        reply.coordinator(),
        "a bill",
        sql -> recorder.add(new Billed(prompt.tag(), reply, (long) sql.number(bill))));
  }

  /** Each query that bought answers has a record, even if its coordinator was killed just after. */
  void checkAudit() throws InterruptedException {
    Set<String> missing = new TreeSet<>();
    for (Event event : client.recorder.events()) {
      if (event instanceof Bought(Prompt prompt, _, Reply reply)
          && reply.ended() - reply.began() < AUDIT_PATIENCE_SECONDS) {
        missing.add(prompt.tag());
      }
    }
    int judged = missing.size();
    String query =
        "SELECT substring(sql FROM '\\[tag:(bill\\d+)\\]') FROM system.query_history WHERE sql ~ '\\[tag:bill\\d+\\]'";
    client.insist(query, "", sql -> sql.rows(query).forEach(missing::removeAll), Reply::succeeded);
    client.recorder.note("the audit was searched for %d paid queries".formatted(judged));
    if (!missing.isEmpty()) {
      client.recorder.surprise(Violation.Promise.AUDIT, "paid queries have no record: %s", missing);
    }
  }

  /** Looks for all that was bought during the faults, without a call. */
  void recall() throws InterruptedException {
    for (Event event : client.recorder.events()) {
      if (event instanceof Bought bought && bought.reply().ended() < client.recorder.calmFrom()) {
        List<Row> rows = new ArrayList<>();
        String query = Schema.select(bought.prompt(), bought.ids().condition());
        client.insist(
            query,
            "SET model_cache = 'only'",
            sql -> sql.rows(query).forEach(row -> rows.add(Row.of(row))),
            Reply::succeeded);
        rows.removeIf(row -> row.answer() == null);
        client.recorder.add(new Recalled(bought, rows));
      }
    }
  }
}
