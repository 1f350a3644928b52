package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.session.Uncached;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One thread's sessions, one with each coordinator. They stay open between statements, or a closed
 * connection would hide a cancel that did not work.
 */
final class Client implements AutoCloseable {
  /** How long a client waits for a silent coordinator. */
  static final Duration PATIENCE = Duration.ofSeconds(45);

  private static final Duration OUTAGE_LIMIT = Duration.ofMinutes(4);

  interface Work {
    void run(Sql sql) throws SQLException, InterruptedException;
  }

  final Recorder recorder;
  final Random random;

  private final Logins logins;
  private final boolean cached;
  private final Map<Integer, Sql> sessions = new ConcurrentHashMap<>();

  Client(Logins logins, boolean cached, Recorder recorder, long seed) {
    this.logins = logins;
    this.cached = cached;
    this.recorder = recorder;
    this.random = new Random(seed);
  }

  /** A client for another thread. */
  Client fork() {
    return fork(UnaryOperator.identity());
  }

  Client fork(UnaryOperator<Logins> change) {
    return new Client(change.apply(logins), cached, recorder, random.nextLong());
  }

  <T> T oneOf(T[] choices) {
    return oneOf(List.of(choices));
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Runs the work on any coordinator that answers, with these settings. */
  Reply run(String what, String settings, Work work) throws InterruptedException {
    double deadline = recorder.now() + OUTAGE_LIMIT.toSeconds();
    while (recorder.now() < deadline) {
      int coordinator = random.nextInt(logins.urls().size());
      if (attempt(coordinator, sql -> sql.run("RESET ALL; " + settings)).succeeded()) {
        return runOn(coordinator, what, work);
      }
      Thread.sleep(100);
    }
    throw new IllegalStateException("no coordinator has answered for " + OUTAGE_LIMIT);
  }

  Reply runOn(int coordinator, String what, Work work) throws InterruptedException {
    Reply reply = attempt(coordinator, work);
    if (!reply.succeeded()) {
      recorder.add(new Event.Failure(what, reply));
    }
    return reply;
  }

  /** Repeats work that may safely be repeated, until its reply is final. */
  Reply insist(String what, String settings, Work work, Predicate<Reply> isFinal)
      throws InterruptedException {
    double deadline = recorder.now() + OUTAGE_LIMIT.toSeconds();
    while (true) {
      Reply reply = run(what, settings, work);
      if (isFinal.test(reply)) {
        return reply;
      }
      if (recorder.now() > deadline) {
        throw new IllegalStateException(what + " keeps failing: " + reply);
      }
      Thread.sleep(300);
    }
  }

  Reply insist(String statement) throws InterruptedException {
    return insist(statement, "", sql -> sql.run(statement), Reply::succeeded);
  }

  private Reply attempt(int coordinator, Work work) throws InterruptedException {
    double began = recorder.now();
    try {
      work.run(session(coordinator));
      return new Reply(coordinator, began, recorder.now(), Reply.SUCCESS, "");
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (state.matches("08...|57P..")) {
        disconnect(coordinator);
      }
      return new Reply(coordinator, began, recorder.now(), state, String.valueOf(e.getMessage()));
    }
  }

  private Sql session(int coordinator) throws SQLException {
    Sql session = sessions.get(coordinator);
    if (session == null || session.connection().isClosed()) {
      Properties properties = Uncached.login(logins.user(), logins.password());
      if (cached) {
        properties.remove("options");
      }
      properties.setProperty("loginTimeout", "10");
      properties.setProperty("socketTimeout", Long.toString(PATIENCE.toSeconds()));
      session = new Sql(DriverManager.getConnection(logins.urls().get(coordinator), properties));
      sessions.put(coordinator, session);
    }
    return session;
  }

  void disconnect(int coordinator) {
    Sql session = sessions.remove(coordinator);
    try {
      if (session != null) {
        session.connection().abort(Runnable::run);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    List.copyOf(sessions.keySet()).forEach(this::disconnect);
  }
}
