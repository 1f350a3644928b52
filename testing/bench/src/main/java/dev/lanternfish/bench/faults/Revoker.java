package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.AfterRevoke;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Ids;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Revoked;
import dev.lanternfish.bench.faults.Event.Write;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Takes a right from a new user who has a running job, a running statement, an open transaction and
 * an idle session.
 */
record Revoker(Client admin) {
  private static final String PASSWORD = "a long passphrase";

  /** Long enough for a late request to show. */
  private static final Duration WATCH = Duration.ofSeconds(4);

  enum Kind {
    MEMBERSHIP("REVOKE analysts FROM %s", false),
    MODEL("REVOKE USAGE ON MODEL small FROM %s", false),
    NOLOGIN("ALTER USER %s NOLOGIN", true),
    DROP_USER("DROP USER IF EXISTS %s", true);

    private final String statement;
    private final boolean endsSessions;

    Kind(String statement, boolean endsSessions) {
      this.statement = statement;
      this.endsSessions = endsSessions;
    }
  }

  void revoke(Kind kind) throws InterruptedException {
    Recorder recorder = admin.recorder;
    String user = recorder.newTag("user");
    create(user, kind);
    Prompt running = Prompt.plain(user + "-running");
    Prompt pending = Prompt.plain(user + "-pending");
    Ids pendingIds = Schema.someIds(admin.random, 5);
    String insert = Schema.insert("ledger_a", running, Schema.SOURCE.condition());
    double began = recorder.now();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Client busy = loginAs(user);
        Client writer = loginAs(user);
        Client idle = loginAs(user)) {
      String submit = "SUBMIT JOB %s AS %s".formatted(user, insert);
      int idleAt = idle.insist(submit).coordinator();
      Reply opened =
          writer.run(
              pending.tag(),
              "",
              sql -> {
                sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
                sql.run(Schema.insert("ledger_a", pending, pendingIds.condition()));
              });
      recorder.expect(opened, Reply.SUCCESS, pending.tag());
      int busyAt = busy.insist("SELECT 1").coordinator();
      Future<Reply> statement =
          threads.submit(() -> busy.runOn(busyAt, running.tag(), sql -> sql.run(insert)));
      Thread.sleep(admin.random.nextInt(500, 2000));

      double at = admin.insist(kind.statement.formatted(user)).ended();
      recorder.add(new Revoked(running.tag(), kind.name(), at));
      if (kind.endsSessions) {
        Thread.sleep((long) (1000 * Rules.REVOKE_SECONDS));
      }
      String next = kind.endsSessions ? "SELECT 1" : Schema.select(pending, pendingIds.condition());
      recorder.add(new AfterRevoke(kind.name(), next, idle.runOn(idleAt, next, s -> s.run(next))));
      if (opened.succeeded()) {
        Reply commit = writer.runOn(opened.coordinator(), "COMMIT", sql -> sql.run("COMMIT"));
        recorder.add(new AfterRevoke(kind.name(), "COMMIT", commit));
      }
      Thread.sleep(
          Duration.ofMillis((long) (1000 * Math.max(0, at + Rules.REVOKE_SECONDS - recorder.now())))
              .plus(WATCH));

      // Only now is anything that still runs stopped by other means.
      if (!statement.isDone()) {
        busy.disconnect(busyAt);
      }
      admin.insist(
          "CANCEL JOB " + user,
          "",
          sql -> sql.run("CANCEL JOB " + user),
          reply -> reply.succeeded() || reply.state().equals("55000"));
    }
    recorder.add(new Write(running, Schema.SOURCE, Fate.REFUSED, began, recorder.now()));
    recorder.add(new Write(pending, pendingIds, Fate.REFUSED, began, recorder.now()));
  }

  private void create(String user, Kind kind) throws InterruptedException {
    String create =
        "CREATE USER %1$s PASSWORD '%2$s'; GRANT analysts TO %1$s; GRANT %3$s TO %1$s"
            .formatted(user, PASSWORD, kind == Kind.MODEL ? "USAGE ON MODEL small" : "askers");
    admin.insist(
        "CREATE USER " + user,
        "",
        sql -> sql.run(create),
        reply -> reply.succeeded() || reply.state().equals("42710"));
  }

  private Client loginAs(String user) {
    return admin.fork(logins -> new Logins(logins.urls(), user, PASSWORD));
  }
}
