package dev.lanternfish.bench.faults;

import static dev.lanternfish.bench.faults.Violation.Promise.CANCEL;
import static dev.lanternfish.bench.faults.Violation.Promise.PROGRESS;

import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Row;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** One run: load under faults, then recovery, then every kind of statement once more in calm. */
public final class FaultCheck {
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);
  private static final double RECOVERED_SHARE = 0.75;

  /** Returns once the last fault has been undone. */
  public interface Faults {
    void inflict(Recorder recorder) throws IOException, InterruptedException;
  }

  private interface Condition {
    boolean holds() throws InterruptedException;
  }

  private final Logins logins;
  private final FakeModelClient gateway;
  private final Limits limits;
  private final Recorder recorder;
  private final Client client;

  private FaultCheck(Logins logins, FakeModelClient gateway, Limits limits, long seed) {
    this.logins = logins;
    this.gateway = gateway;
    this.limits = limits;
    this.recorder = new Recorder(gateway);
    this.client = new Client(logins, limits.defaults(), recorder, seed);
  }

  /** The short run. The cluster must be empty, and nothing else may use the gateway. */
  public static Report run(
      Logins logins, FakeModelClient gateway, Limits limits, long seed, Faults faults)
      throws IOException, InterruptedException {
    return run(logins, gateway, limits, seed, faults, Extras.NONE);
  }

  static Report run(
      Logins logins,
      FakeModelClient gateway,
      Limits limits,
      long seed,
      Faults faults,
      Extras extras)
      throws IOException, InterruptedException {
    gateway.configure(
        Map.of(
            "quota",
            limits.quota(),
            "median",
            "100ms",
            "tail_share",
            0.005,
            "tail_min",
            "1s",
            "tail_max",
            "3s",
            "share_500",
            Fault.USUAL_FAILURE_SHARE,
            "shuffle_embeddings",
            true));
    gateway.reset();
    History history = new FaultCheck(logins, gateway, limits, seed).record(faults, extras);
    return new Report(history, limits);
  }

  private History record(Faults faults, Extras extras) throws IOException, InterruptedException {
    try (client) {
      require(client.run("set-up", "", sql -> Schema.create(sql, gateway.url(), limits)));
      require(client.run("set-up", "", extras.setUp()));
      recorder.note("the load begins");
      try (Load load = new Load(client, gateway, limits.quota(), extras)) {
        faults.inflict(recorder);
        recorder.note("the faults are over");
        load.finish();
      }
      awaitRecovery();
      recorder.beginCalm();
      recorder.note("the cluster has recovered");
      runEveryKind();
      runSlowKinds(extras);
      await(CANCEL, "every buffer is free", Duration.ofSeconds(5), this::isIdle);
      // Long enough for a late request of the last statement to show.
      Thread.sleep(3000);
      return finalState();
    }
  }

  private void awaitRecovery() throws InterruptedException {
    String nodes =
        "SELECT count(*) FILTER (WHERE role = 'worker') = %d AND count(*) = %d FROM system.nodes"
            .formatted(limits.workers(), limits.workers() + logins.urls().size());
    for (int i = 0; i < logins.urls().size(); i++) {
      int coordinator = i;
      await(
          PROGRESS,
          "coordinator " + i + " sees every node",
          RECOVERY_LIMIT,
          () -> isTrue(coordinator, nodes));
    }
    Prompt prompt = Prompt.plain(recorder.newTag("job"));
    client.insist("SUBMIT JOB recovery AS " + Schema.insert("ledger_a", prompt, "id > 0"));
    int known = gateway.stats().arrivalsPerSecond.size();
    await(
        PROGRESS,
        "a job gets most of the quota",
        RECOVERY_LIMIT,
        () ->
            gateway.stats().arrivalsPerSecond.stream()
                .skip(known + 1L)
                .anyMatch(arrivals -> arrivals >= RECOVERED_SHARE * limits.quota()));
    Reply reply = client.insist("CANCEL JOB recovery");
    recorder.add(new End(prompt.tag(), "CANCEL JOB", reply.ended()));
  }

  private void runEveryKind() throws InterruptedException {
    // Without stragglers, or this part would mostly wait.
    gateway.configure(Map.of("tail_share", 0, "share_500", 0));
    new Writer(client).read();
    for (Canceller.Route route : Canceller.Route.values()) {
      new Canceller(client).cancel(route);
    }
    for (Analyst.Kind kind : Analyst.Kind.values()) {
      new Analyst(client).query(kind);
    }
    for (Writer.Kind kind : Writer.Kind.values()) {
      new Writer(client).write(kind);
      new Writer(client).read();
    }
    for (Picker.Kind kind : Picker.Kind.STATEMENTS) {
      new Picker(client, limits.quota()).pick(kind);
    }
    new Spender(client, limits.quota()).overspend();
  }

  /** These mostly wait, so they run together. */
  private void runSlowKinds(Extras extras) {
    List<Load.Step> steps = new ArrayList<>(extras.inCalm());
    for (Revoker.Kind kind : Revoker.Kind.values()) {
      steps.add(each -> new Revoker(each).revoke(kind));
    }
    for (JobShape shape : JobShape.values()) {
      steps.add(
          each ->
              new JobRunner(each)
                  .run(gateway, JobRunner.Kind.UNDISTURBED, shape, limits.quota() / 2));
    }
    Load.once(client, steps);
  }

  private boolean isIdle() throws InterruptedException {
    return gateway.stats().inFlight == 0
        && isTrue(
            0,
            "SELECT sum(calls_in_flight + buffered_bytes) = 0 FROM system.nodes WHERE role = 'worker'");
  }

  private boolean isTrue(int coordinator, String query) throws InterruptedException {
    List<List<?>> rows = new ArrayList<>();
    client.runOn(coordinator, query, sql -> rows.addAll(sql.rows(query)));
    return rows.equals(List.of(List.of("t")));
  }

  private void await(Violation.Promise promise, String what, Duration limit, Condition condition)
      throws InterruptedException {
    double deadline = recorder.now() + limit.toSeconds();
    while (!condition.holds()) {
      if (recorder.now() > deadline) {
        recorder.surprise(promise, "waited %d s in vain until %s", limit.toSeconds(), what);
        return;
      }
      Thread.sleep(300);
    }
  }

  private History finalState() throws InterruptedException {
    Map<String, List<Row>> ledger = new HashMap<>();
    AtomicLong counter = new AtomicLong();
    require(
        client.run(
            "the final read",
            "",
            sql -> {
              counter.set((long) sql.number("SELECT sum(n) FROM counter"));
              for (var row :
                  sql.rows("SELECT id, answer, tag FROM (" + Schema.LEDGER + ") AS ledger")) {
                ledger
                    .computeIfAbsent(Objects.requireNonNull(row.get(2)), _ -> new ArrayList<>())
                    .add(Row.of(row));
              }
            }));
    return new History(
        recorder.events(), recorder.calmFrom(), gateway.stats(), ledger, counter.get());
  }

  private static void require(Reply reply) {
    if (!reply.succeeded()) {
      throw new IllegalStateException("the check cannot go on: " + reply.message());
    }
  }
}
