package dev.lanternfish.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** One statement from a caller in this process, such as the console, in a session of its own. */
record LocalStatement(String sql, int maxRows, List<String> parameters) {
  /** Blocks until the statement has committed. Interrupting the thread cancels it. */
  QueryResult run(Function<Client, Session> open) {
    var client = new CollectingClient();
    Session session = open.apply(client);
    // On another thread, since an interrupt would close whatever file or socket it is using.
    var done =
        CompletableFuture.runAsync(() -> execute(session, client), Thread.ofVirtual()::start);
    try {
      try {
        done.get();
      } catch (InterruptedException _) {
        session.abandon();
        Thread.currentThread().interrupt();
        Uninterruptibles.getUninterruptibly(done);
      }
    } catch (ExecutionException e) {
      throw SqlException.from(e);
    }
    return client.result();
  }

  private void execute(Session session, Client client) {
    try (session) {
      session.prepare("", sql, List.of());
      List<SqlType> types = session.describeStatement("").parameters();
      if (types.size() != parameters.size()) {
        throw new SqlException(
            SqlState.UNDEFINED_PARAMETER, "the statement needs " + types.size() + " parameters");
      }
      List<Expr.Constant> values = new ArrayList<>();
      for (SqlType type : types) {
        String text = parameters.get(values.size());
        values.add(new Expr.Constant(type, TextFormat.parse(type, text, session.timeZone())));
      }
      session.bind("", "", values, List.of());
      session.describePortal("").ifPresent(client::describe);
      session.execute("", maxRows);
      session.sync();
    }
  }
}
