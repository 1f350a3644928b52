package dev.lanternfish.tables.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.net.URI;
import java.net.URLEncoder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One read-only transaction, on a connection of its own. One thread at a time uses it, and any
 * thread may close it.
 */
final class PostgresSession implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresSession.class);
  private static final int LOGIN_SECONDS = 10;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String LOCK_NOT_AVAILABLE = "55P03";

  /**
   * The exporter is idle for as long as a statement runs, and its end would end the snapshot. A
   * synchronized scan starts where the last one stopped, so a repeated LIMIT would get other rows.
   */
  private static final String SETTINGS =
      """
      SET LOCAL idle_in_transaction_session_timeout = 0;
      SET LOCAL max_parallel_workers_per_gather = 0; SET LOCAL jit = off;
      SET LOCAL synchronize_seqscans = off""";

  /** The driver refuses a date style such as "German, DMY", and only its error shows the order. */
  private static final Pattern REFUSED_DATE_STYLE = Pattern.compile("DateStyle.*(DMY|MDY|YMD)");

  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final PostgresServer server;
  private final String password;
  private @Nullable BaseConnection connection;
  private boolean disconnected;
  private boolean closed;

  /** Whether the server may still be working on a query. */
  private volatile boolean busy;

  /**
   * @param secrets gives the value of a variable
   */
  PostgresSession(PostgresServer server, UnaryOperator<String> secrets) {
    this.server = server;
    // With no password at all, the driver would take one from the node's ~/.pgpass.
    password = server.passwordEnv() == null ? "" : secrets.apply(server.passwordEnv());
  }

  /**
   * Connects. Settings are local to the transaction, which suits a connection pooler.
   *
   * @param snapshot one that another session has exported, or null for a new one at each query
   */
  void begin(@Nullable String snapshot) throws SQLException {
    begin(snapshot, ServerRoom.FOR_READER);
  }

  void begin(@Nullable String snapshot, ServerRoom room) throws SQLException {
    BaseConnection opened = connectGiven(room);
    synchronized (this) {
      if (closed) {
        opened.close();
      }
      connection = opened;
    }
    // The exporter holds the tables' locks. If an ALTER TABLE waits for those, this session would
    // wait behind it, in a deadlock that the server cannot see.
    String begin =
        snapshot == null
            ? "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"
            : "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT %s; SET LOCAL lock_timeout = '3s'"
                .formatted(SqlText.literal(snapshot));
    try (Statement statement = opened.createStatement()) {
      statement.execute(begin + "; " + SETTINGS);
    }
    // A query that finds few rows may rightly be silent for long.
    opened.setNetworkTimeout(Runnable::run, 0);
  }

  /**
   * Waits for room, holding no connection. Idle cursors may have it all, so in the end it goes on
   * without.
   */
  private BaseConnection connectGiven(ServerRoom room) throws SQLException {
    for (var waited = Stopwatch.createStarted(); ; ) {
      boolean waits = waited.elapsed().compareTo(PATIENCE) < 0;
      try {
        BaseConnection opened = connect();
        if (!waits || room.isLeftBy(opened)) {
          return opened;
        }
        opened.close();
      } catch (SQLException e) {
        if (!waits || !SqlState.TOO_MANY_CONNECTIONS.code().equals(e.getSQLState())) {
          throw e;
        }
      }
      pause(
          Duration.ofMillis(
              ThreadLocalRandom.current().nextLong(100, 1000 + waited.elapsed().toMillis() / 20)));
    }
  }

  /** Whether another reader would have to wait now. It tries a second connection. */
  boolean isServerFull() {
    try (BaseConnection another = connect()) {
      return !ServerRoom.FOR_READER.isLeftBy(another);
    } catch (SQLException e) {
      return SqlState.TOO_MANY_CONNECTIONS.code().equals(e.getSQLState());
    }
  }

  /** Fails if the session is no longer wanted. */
  void pause(Duration time) throws SQLException {
    Uninterruptibles.sleepUninterruptibly(time);
    synchronized (this) {
      if (closed || Thread.currentThread().isInterrupted()) {
        throw new SQLException("the read was stopped");
      }
    }
  }

  private BaseConnection connect() throws SQLException {
    Map<String, String> given = PostgresServer.security(server.uri());
    if (password.isEmpty()
        || !Set.of("prefer", "allow").contains(given.getOrDefault("sslmode", "prefer"))) {
      return connect(given);
    }
    // These modes let the server decline TLS, so it gets the password itself only on a second try.
    try {
      return connect(Map.of(PGProperty.REQUIRE_AUTH.getName(), "!password"));
    } catch (SQLException e) {
      if (!isRejection(e)) {
        throw e;
      }
    }
    try {
      return connect(Map.of("sslmode", "require"));
    } catch (SQLException e) {
      throw isRejection(e)
          ? new SQLException(
              "the server asks for the password in the clear, and has no TLS: turn that on, or allow this with sslmode=disable",
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION.code(),
              e)
          : e;
    }
  }

  private static boolean isRejection(SQLException error) {
    return PSQLState.CONNECTION_REJECTED.getState().equals(error.getSQLState());
  }

  private BaseConnection connect(Map<String, String> security) throws SQLException {
    URI uri = server.uri();
    var options = new Properties();
    options.putAll(security);
    PGProperty.USER.set(options, uri.getUserInfo());
    PGProperty.PASSWORD.set(options, password);
    PGProperty.APPLICATION_NAME.set(options, "lanternfish");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(options, "12");
    PGProperty.GSS_ENC_MODE.set(options, "disable");
    PGProperty.CONNECT_TIMEOUT.set(options, LOGIN_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(options, LOGIN_SECONDS);
    PGProperty.TCP_KEEP_ALIVE.set(options, true);
    PGProperty.SOCKET_FACTORY.set(options, ProbedSockets.class.getName());
    PGProperty.SSL_FACTORY.set(options, TlsSockets.class.getName());
    PGProperty.PREPARE_THRESHOLD.set(options, 0);
    String url =
        "jdbc:postgresql://%s:%d/%s"
            .formatted(
                uri.getHost(),
                uri.getPort() < 0 ? 5432 : uri.getPort(),
                URLEncoder.encode(uri.getPath().substring(1), UTF_8));
    try {
      return open(url, options);
    } catch (SQLException e) {
      Matcher order = REFUSED_DATE_STYLE.matcher(String.valueOf(e.getMessage()));
      if (!order.find()) {
        throw e;
      }
      PGProperty.OPTIONS.set(options, "-c DateStyle=ISO," + order.group(1));
      return open(url, options);
    }
  }

  private static BaseConnection open(String url, Properties options) throws SQLException {
    return requireNonNull(new Driver().connect(url, options)).unwrap(BaseConnection.class);
  }

  <T> List<T> query(String sql, RowReader<T> reader) throws SQLException {
    busy = true;
    try (Statement statement = connection().createStatement()) {
      statement.setEscapeProcessing(false);
      List<T> rows = new ArrayList<>();
      for (ResultSet row = statement.executeQuery(sql); row.next(); ) {
        rows.add(reader.read(row));
      }
      busy = false;
      return rows;
    }
  }

  boolean hasRows(String sql) throws SQLException {
    return !query(sql, _ -> true).isEmpty();
  }

  /** The server's plan. Making it locks the query's tables against rewrites, until the close. */
  JsonNode explain(String sql) throws SQLException {
    return query("EXPLAIN (FORMAT JSON) " + sql, row -> Json.read(row.getBytes(1), JsonNode.class))
        .getFirst()
        .at("/0/Plan");
  }

  CopyOut copy(String sql) throws SQLException {
    busy = true;
    return connection().getCopyAPI().copyOut("COPY (" + sql + ") TO STDOUT (FORMAT binary)");
  }

  /** The next message of a copy, or null at its end. */
  byte @Nullable [] read(CopyOut copy) throws SQLException {
    byte[] message = copy.readFromCopy();
    if (message == null) {
      busy = false;
    }
    return message;
  }

  private synchronized BaseConnection connection() {
    return requireNonNull(connection);
  }

  /** Without the cause, since a server may repeat the password. */
  SqlException failure(SQLException cause) {
    String code = Strings.nullToEmpty(cause.getSQLState());
    String message =
        cause instanceof PSQLException error
                && error.getServerErrorMessage() instanceof ServerErrorMessage sent
            ? String.valueOf(sent.getMessage())
            : String.valueOf(cause.getMessage());
    SqlState state = SqlState.IO_ERROR;
    if (code.startsWith("28")) {
      state = SqlState.INVALID_AUTHORIZATION_SPECIFICATION;
    } else if (code.equals(SqlState.INSUFFICIENT_PRIVILEGE.code())) {
      state = SqlState.INSUFFICIENT_PRIVILEGE;
    } else if (code.equals(LOCK_NOT_AVAILABLE)) {
      message = "another session wants the table for itself: try again";
    } else if (isRejection(cause) && message.contains("SSL")) {
      message =
          "the server has no TLS: turn that on, or allow this with sslmode=disable in the catalog's uri";
    } else if (cause.getCause() instanceof SSLHandshakeException) {
      message +=
          ": name the server's authority with sslrootcert in the catalog's uri, or skip the check with sslmode=require";
    } else if (message.contains(PostgresTable.REPLACED)) {
      state = SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
      message = PostgresTable.REPLACED;
    } else if (code.matches("22.*|P0.*") && !code.equals(SqlState.DIVISION_BY_ZERO.code())) {
      // Its message may quote a row that a view hides.
      message = "the server failed on a value, with SQLSTATE " + code + ": see its log";
    }
    return new SqlException(
        state,
        "could not read catalog \"%s\": %s"
            .formatted(
                server.catalog(), password.isEmpty() ? message : message.replace(password, "***")));
  }

  /** Ends the transaction and cancels its query, without waiting for the server. */
  @Override
  public synchronized void close() {
    disconnect();
    closed = true;
  }

  /** The same, but {@link #pause} still works. */
  synchronized void disconnect() {
    if (!disconnected && connection != null) {
      QueryExecutor link = connection.getQueryExecutor();
      Thread.startVirtualThread(() -> hangUp(link));
    }
    disconnected = true;
  }

  private void hangUp(QueryExecutor link) {
    if (busy) {
      link.abort();
    } else {
      link.close();
    }
    // The server notices a closed connection only when it next sends something.
    if (busy) {
      try {
        link.sendQueryCancel();
      } catch (SQLException e) {
        LOG.debug("Could not cancel a query of catalog {}", server.catalog(), e);
      }
    }
  }
}
