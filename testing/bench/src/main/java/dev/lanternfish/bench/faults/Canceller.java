package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.cli.demo.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAccumulator;

/** Starts statements that would run for minutes, and ends them by every route. */
record Canceller(Client client) {
  /** Past a client's patience, so only a statement that still reports progress lasts this long. */
  private static final long GIVE_UP_SECONDS = 2 * Client.PATIENCE.toSeconds();

  enum Route {
    CANCEL_REQUEST("57014"),
    CANCEL_QUERY("57014"),
    TIMEOUT("57014"),
    CLOSED_CONNECTION("08006"),
    CLOSED_PORTAL(Reply.SUCCESS),
    SPENT_BUDGET("53400");

    private final String state;

    Route(String state) {
      this.state = state;
    }
  }

  void cancel(Route route) throws InterruptedException {
    Recorder recorder = client.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag("cancel"));
    Duration delay = Duration.ofMillis(client.random.nextInt(500, 2500));
    String settings =
        switch (route) {
          case TIMEOUT -> "SET statement_timeout = " + delay.toMillis();
          case SPENT_BUDGET -> "SET max_model_calls = 300";
          default -> "";
        };
    DoubleAccumulator end = new DoubleAccumulator(Math::min, Double.MAX_VALUE);
    Reply reply =
        client.run(
            prompt.tag(),
            settings,
            sql -> {
              if (route == Route.CLOSED_PORTAL) {
                closePortal(sql, prompt, end);
              } else {
                interruptInsert(sql, prompt, route, delay, end);
              }
            });
    end.accumulate(reply.ended());
    if (route == Route.CLOSED_PORTAL) {
      client.disconnect(reply.coordinator());
    }
    recorder.add(new Write(prompt, Schema.SOURCE, Fate.REFUSED, reply.began(), reply.ended()));
    recorder.add(new End(prompt.tag(), route + ", SQLSTATE " + reply.state(), end.get()));
    recorder.expect(reply, route.state, route + " " + prompt.tag());
  }

  private void closePortal(Sql sql, Prompt prompt, DoubleAccumulator end)
      throws SQLException, InterruptedException {
    sql.connection().setAutoCommit(false);
    try (Statement statement = sql.connection().createStatement()) {
      statement.setFetchSize(50);
      try (ResultSet rows = statement.executeQuery(Schema.select(prompt, "id > 0"))) {
        rows.next();
      }
    }
    // The driver closes the portal with its next statement. The transaction outlasts the limit.
    sql.run("SELECT 1");
    end.accumulate(client.recorder.now());
    Thread.sleep(3000);
  }

  private void interruptInsert(
      Sql sql, Prompt prompt, Route route, Duration delay, DoubleAccumulator end)
      throws SQLException, InterruptedException {
    CountDownLatch ended = new CountDownLatch(1);
    try (Statement statement = sql.connection().createStatement();
        Client other = client.fork()) {
      Thread interrupter =
          Thread.startVirtualThread(
              () -> {
                try {
                  double deadline = other.recorder.now() + GIVE_UP_SECONDS;
                  // Repeated for CANCEL QUERY, which must find the statement. The driver cancels
                  // once.
                  while (!ended.await(delay.toMillis(), TimeUnit.MILLISECONDS)) {
                    if (other.recorder.now() > deadline) {
                      other.recorder.surprise(
                          Violation.Promise.CANCEL, "%s went on despite %s", prompt.tag(), route);
                      sql.connection().abort(Runnable::run);
                    }
                    switch (route) {
                      case CANCEL_REQUEST -> statement.cancel();
                      case CANCEL_QUERY -> cancelQuery(other, prompt, end);
                      case CLOSED_CONNECTION -> sql.connection().abort(Runnable::run);
                      default -> {}
                    }
                  }
                } catch (SQLException | InterruptedException e) {
                  throw new IllegalStateException(e);
                }
              });
      try {
        statement.execute(Schema.insert("ledger_a", prompt, Schema.SOURCE.condition()));
      } finally {
        end.accumulate(client.recorder.now());
        ended.countDown();
        interrupter.join();
      }
    }
  }

  private static void cancelQuery(Client other, Prompt prompt, DoubleAccumulator end)
      throws InterruptedException {
    other.run(
        "CANCEL QUERY",
        "",
        sql -> {
          String find =
              "SELECT query_id FROM system.queries WHERE sql LIKE 'INSERT%%[tag:%s]%%'"
                  .formatted(prompt.tag());
          for (var row : sql.rows(find)) {
            sql.run("CANCEL QUERY " + Sql.literal(String.valueOf(row.getFirst())));
            end.accumulate(other.recorder.now());
          }
        });
  }
}
