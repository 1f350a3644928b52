package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.LongPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Whether calls that wait cost plain SQL anything. Each waiting round lies between two idle ones,
 * and every round starts after the same rest.
 */
@Command(
    name = "waiting",
    description = "Time plain SQL, idle and while calls wait on a stalled gateway.")
public final class WaitingBench implements Callable<Integer> {
  private static final int WARM_UP_RUNS = 60;
  private static final int RUNS_PER_ROUND = 10;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** One statement keeps about a second and a half of the quota waiting. */
  private static final double SECONDS_PER_STATEMENT = 1.2;

  private static final List<String> QUERIES =
      List.of(
          "SELECT status FROM tickets WHERE id = 12345",
          "SELECT category, count(*) FROM tickets GROUP BY 1 ORDER BY 1",
          "SELECT count(*) FROM tickets WHERE body LIKE '%refund%'");

  @Mixin RigOptions options;

  @Option(names = "--calls", description = "Requests to have open. 0 compares idle with idle.")
  int calls = 50_000;

  @Option(names = "--rounds")
  int rounds = 4;

  private final Map<String, Object> answers = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    ListMultimap<String, Double> idle = ArrayListMultimap.create();
    ListMultimap<String, Double> waiting = ArrayListMultimap.create();
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      time(sql, WARM_UP_RUNS, ArrayListMultimap.create());
      rig.gateway.configure(Map.of("stalled", true));
      timeRound(sql, idle);
      for (int round = 0; round < rounds; round++) {
        List<Sql> callers = startCalling(rig);
        awaitInFlight(rig, open -> open >= calls);
        timeRound(sql, waiting);
        System.out.printf("%,d requests were open%n", rig.gateway.stats().inFlight);
        for (Sql caller : callers) {
          caller.connection().abort(Runnable::run);
        }
        awaitInFlight(rig, open -> open == 0);
        timeRound(sql, idle);
      }
    }
    for (String query : QUERIES) {
      double before = Quantiles.median().compute(idle.get(query));
      double during = Quantiles.median().compute(waiting.get(query));
      System.out.printf(
          "idle %6.1f ms, waiting %6.1f ms, %+5.1f%%  %s%n",
          before, during, 100 * (during / before - 1), query);
    }
    return 0;
  }

  private void timeRound(Sql sql, ListMultimap<String, Double> millis)
      throws InterruptedException, SQLException {
    Thread.sleep(Duration.ofSeconds(2));
    time(sql, RUNS_PER_ROUND, millis);
  }

  private void time(Sql sql, int runs, ListMultimap<String, Double> millis) throws SQLException {
    for (int run = 0; run < runs; run++) {
      for (String query : QUERIES) {
        long start = System.nanoTime();
        Object rows = sql.rows(query);
        millis.put(query, (System.nanoTime() - start) / 1e6);
        checkState(
            answers.computeIfAbsent(query, _ -> rows).equals(rows),
            "the answer changed: %s",
            query);
      }
    }
  }

  private List<Sql> startCalling(Rig rig) throws SQLException {
    List<Sql> callers = new ArrayList<>();
    while (callers.size() * options.quota * SECONDS_PER_STATEMENT < calls) {
      Sql caller = rig.connect();
      String query =
          "SELECT count(ai_complete('%d ' || id || body)) FROM tickets".formatted(callers.size());
      caller.run("SET model_hedging = 'off'");
      Thread.startVirtualThread(new FutureTask<>(() -> caller.rows(query)));
      callers.add(caller);
    }
    return callers;
  }

  private static void awaitInFlight(Rig rig, LongPredicate reached) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    for (long open = rig.gateway.stats().inFlight;
        !reached.test(open);
        open = rig.gateway.stats().inFlight) {
      checkState(Instant.now().isBefore(deadline), "the gateway still has %s requests open", open);
      Thread.sleep(100);
    }
  }
}
