package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.function.Signature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Understands a few fixed statements, and records what the protocol server asks of it. */
final class FakeBackend implements Backend, Authenticator {
  static final String PASSWORD = "pässword";
  private static final ScramVerifier VERIFIER = ScramVerifier.of(PASSWORD);
  private static final CancelKey KEY = new CancelKey(7, 42);
  private static final List<Column> NUMBERS = List.of(new Column("n", SqlType.BIGINT));

  final List<String> events = new CopyOnWriteArrayList<>();
  final AtomicLong rowsSent = new AtomicLong();
  private final BlockingQueue<SqlException> stops = new LinkedBlockingQueue<>();

  @Override
  public Authenticator logins() {
    return this;
  }

  @Override
  public Optional<Challenge> challenge(String user, String address) {
    return Optional.of(
        new Challenge() {
          @Override
          public ScramVerifier verifier() {
            return user.equals("ana") ? VERIFIER : ScramVerifier.decoy(user);
          }

          @Override
          public void admit(boolean proved) {
            requireProof(user, proved);
          }
        });
  }

  private static void requireProof(String user, boolean proved) {
    if (!proved) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
    }
  }

  @Override
  public void admit(String user, String address, String password) {
    requireProof(user, password.equals(PASSWORD));
  }

  @Override
  public Session open(String user, String database, Map<String, String> settings, Client client) {
    return new FakeSession(client);
  }

  @Override
  public void cancel(CancelKey key) {
    if (key.equals(KEY)) {
      stops.add(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    }
  }

  private final class FakeSession implements Session {
    private final Client client;
    private final Map<String, Signature> signatures = new HashMap<>();
    private final Map<String, String> texts = new HashMap<>();
    private String bound = "";
    private List<Expr.Constant> parameters = List.of();
    private Optional<RowShape> shape = Optional.empty();

    FakeSession(Client client) {
      this.client = client;
    }

    @Override
    public void query(String sql) {
      run(sql, 0);
    }

    @Override
    public void prepare(String name, String sql, List<SqlType> types) {
      texts.put(name, sql);
      List<Column> echoed = types.stream().map(type -> new Column("echo", type)).toList();
      signatures.put(
          name,
          new Signature(
              types,
              sql.startsWith("SELECT")
                  ? Optional.of(types.isEmpty() ? NUMBERS : echoed)
                  : Optional.empty()));
    }

    @Override
    public Signature describeStatement(String name) {
      return signatures.get(name);
    }

    @Override
    public void bind(
        String portal, String statement, List<Expr.Constant> values, List<Format> formats) {
      bound = texts.get(statement);
      parameters = values;
      shape = signatures.get(statement).columns().map(columns -> new RowShape(columns, formats));
    }

    @Override
    public Optional<RowShape> describePortal(String name) {
      return shape;
    }

    @Override
    public void execute(String portal, long maxRows) {
      run(bound, maxRows);
    }

    private void run(String sql, long maxRows) {
      events.add(sql);
      switch (sql) {
        case "FAIL" -> throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
        case "WAIT" -> throw Uninterruptibles.takeUninterruptibly(stops);
        case "NOTICE" -> client.notice(Notice.of("hello"));
        case "COPY IN" -> events.add(readCopy());
        case "SELECT endless" -> {
          for (long n = 0; maxRows == 0 || n < maxRows; n++) {
            send(List.of(rowsSent.incrementAndGet()));
          }
          client.suspend();
          return;
        }
        default -> {
          if (shape.isPresent()) {
            send(parameters.stream().map(Expr.Constant::value).toList());
          }
        }
      }
      client.complete(sql.equals("COPY IN") ? "COPY 1" : "OK");
    }

    private void send(List<?> row) {
      RowShape rows = shape.orElse(RowShape.text(NUMBERS));
      client.rows(
          rows,
          Values.page(Lists.transform(rows.columns(), Column::type), List.of(row)),
          timeZone());
    }

    private String readCopy() {
      try {
        return new String(client.copyIn(1, Format.TEXT).readAllBytes(), UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public CancelKey cancelKey() {
      return KEY;
    }

    @Override
    public Status status() {
      return Status.IDLE;
    }

    @Override
    public ZoneId timeZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Map<String, String> reportedSettings() {
      return Map.of("server_version", "15.0", "client_encoding", "UTF8", "integer_datetimes", "on");
    }

    @Override
    public void closeStatement(String name) {}

    @Override
    public void closePortal(String name) {}

    @Override
    public void sync() {}

    @Override
    public void requestAnswered() {}

    @Override
    public void fail() {
      events.add("failed");
    }

    @Override
    public void abandon() {
      stops.add(new SqlException(SqlState.QUERY_CANCELED, "gone"));
    }

    @Override
    public void close() {
      events.add("closed");
    }
  }
}
