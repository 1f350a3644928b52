package dev.lanternfish.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import com.google.common.io.Closer;
import dev.lanternfish.core.SqlException;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

@Timeout(60)
class PgServerTest {
  private static final Supplier<ServerTls> TLS = Suppliers.ofInstance(ServerTls.selfSigned());
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final FakeBackend backend = new FakeBackend();
  private final PgServer server = new PgServer(new InetSocketAddress(LOOPBACK, 0), TLS);

  @BeforeEach
  void serve() {
    server.serve(backend);
  }

  @AfterEach
  void stop() {
    server.close();
  }

  private Connection connect(String user, String password, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.port() + "/db?" + options, user, password);
  }

  private Connection connect(String options) throws SQLException {
    return connect("ana", FakeBackend.PASSWORD, options);
  }

  @Test
  void oneThatIsStartingSendsClientsOnToTheNext() throws SQLException {
    try (var starting = new PgServer(new InetSocketAddress(LOOPBACK, 0), TLS)) {
      String alone = "jdbc:postgresql://127.0.0.1:%d".formatted(starting.port());
      String patient = "/db?sslResponseTimeout=600000&connectTimeout=0";

      assertThatThrownBy(
              () -> DriverManager.getConnection(alone + patient, "ana", FakeBackend.PASSWORD))
          .hasFieldOrPropertyWithValue("SQLState", "57P03");
      DriverManager.getConnection(
              alone + ",127.0.0.1:" + server.port() + patient, "ana", FakeBackend.PASSWORD)
          .close();
      starting.serve(backend);
      DriverManager.getConnection(alone + patient, "ana", FakeBackend.PASSWORD).close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sslmode=require",
        "sslmode=disable",
        "prepareThreshold=-1",
        "protocolVersion=3.2"
      })
  void returnsParametersAsTheyWereSent(String options) throws SQLException {
    try (var connection = connect(options);
        var echo = connection.prepareStatement("SELECT ?, ?, ?, ?")) {
      // The driver moves to named statements and binary values on the fifth run.
      for (long run = 0; run < 8; run++) {
        echo.setLong(1, run);
        echo.setString(2, "naïve 🐟");
        echo.setBigDecimal(3, new BigDecimal("-12.50"));
        echo.setNull(4, Types.DOUBLE);
        try (ResultSet row = echo.executeQuery()) {
          assertThat(row.next()).isTrue();
          assertThat(
                  Arrays.asList(
                      row.getObject(1), row.getObject(2), row.getObject(3), row.getObject(4)))
              .containsExactly(run, "naïve 🐟", new BigDecimal("-12.50"), null);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "nobody"})
  void refusesAWrongPasswordAndAnUnknownUserAlike(String user) {
    assertThatThrownBy(() -> connect(user, "wrong", ""))
        .hasFieldOrPropertyWithValue("SQLState", "28P01")
        .hasMessageContaining("password authentication failed for user \"" + user + "\"");
  }

  @Test
  void connectionsThatNeverLogInKeepNobodyOut() throws Exception {
    try (var first = connect("");
        var strangers = Closer.create()) {
      for (int i = 0; i < PgServer.MAX_CONNECTIONS + 600; i++) {
        strangers.register(new Socket(LOOPBACK, server.port()));
      }
      try (var late = connect("")) {
        assertThat(late.isValid(30)).isTrue();
      }
      assertThat(first.isValid(30)).isTrue();
    }
  }

  @Test
  void skipsTheRestOfABatchAfterAnError() throws SQLException {
    try (var connection = connect("");
        var statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute("FAIL; SKIPPED"))
          .hasFieldOrPropertyWithValue("SQLState", "22012");
      statement.execute("NOTICE");
      assertThat((Throwable) statement.getWarnings()).hasMessage("hello");
      assertThat(backend.events)
          .containsSubsequence("FAIL", "failed", "NOTICE")
          .doesNotContain(" SKIPPED");
    }
  }

  @Test
  void passesOnTheRowLimit() throws SQLException {
    try (var connection = connect("");
        var statement = connection.createStatement()) {
      statement.setMaxRows(3);
      statement.executeQuery("SELECT endless");
      assertThat(backend.rowsSent).hasValue(3);
    }
  }

  @Test
  void cancelsOnRequest() throws SQLException {
    try (var connection = connect("");
        var statement = connection.createStatement()) {
      var waiting =
          CompletableFuture.supplyAsync(() -> catchThrowable(() -> statement.execute("WAIT")));
      await().until(() -> backend.events.contains("WAIT"));
      statement.cancel();
      assertThat(waiting.join()).hasFieldOrPropertyWithValue("SQLState", "57014");
    }
  }

  @Test
  void noticesAClientThatVanishesDuringAStatement() throws SQLException {
    var connection = connect("");
    var _ =
        CompletableFuture.supplyAsync(
            () -> catchThrowable(() -> connection.createStatement().execute("WAIT")));
    await().until(() -> backend.events.contains("WAIT"));
    connection.abort(Runnable::run);
    await().until(() -> backend.events.contains("closed"));
  }

  @Test
  void stopsMakingRowsForAClientThatDoesNotRead() throws Exception {
    var connection = connect("sslmode=disable");
    send(connection, 'Q', "SELECT endless\0".getBytes(UTF_8), 0);
    var last = new AtomicLong(-1);
    await()
        .pollInterval(Duration.ofMillis(500))
        .atMost(Duration.ofSeconds(40))
        .until(
            () ->
                backend.rowsSent.get() > 0
                    && last.getAndSet(backend.rowsSent.get()) == backend.rowsSent.get());
    connection.abort(Runnable::run);
    await().until(() -> backend.events.contains("closed"));
  }

  @Test
  void deliversCopyDataWholeOrNotAtAll() throws Exception {
    try (var connection = connect("")) {
      var copies = connection.unwrap(PGConnection.class).getCopyAPI();
      String data = "a,b\n".repeat(3_000_000);
      copies.copyIn("COPY IN", new StringReader(data));
      assertThat(backend.events.getLast().equals(data)).isTrue();

      var cutOff = copies.copyIn("COPY IN");
      cutOff.writeToCopy(new byte[] {'x'}, 0, 1);
      cutOff.flushCopy();
      connection.abort(Runnable::run);
      await().until(() -> backend.events.contains("closed"));
      assertThat(backend.events).endsWith("COPY IN", "failed", "closed");
    }
  }

  @Test
  void refusesAnOversizedMessageWithoutWaitingForIt() throws Exception {
    try (var connection = connect("sslmode=disable")) {
      send(connection, 'Q', new byte[0], Inbox.MAX_MESSAGE_BYTES + 1);
      assertThat(new String(socket(connection).getInputStream().readAllBytes(), UTF_8))
          .contains("FATAL", "54000", "over the limit");
    }
  }

  @Test
  void refusesAClientOfAnotherProtocol() throws IOException {
    try (var socket = new Socket(LOOPBACK, server.port())) {
      socket.getOutputStream().write("GET ".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("FATAL");
    }
  }

  @Test
  void namesATakenPort() {
    assertThatThrownBy(() -> new PgServer(new InetSocketAddress(LOOPBACK, server.port()), TLS))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(":" + server.port());
  }

  /** Writes a message behind the driver's back, claiming {@code extra} more bytes than it has. */
  private static void send(Connection connection, char type, byte[] body, int extra)
      throws Exception {
    socket(connection)
        .getOutputStream()
        .write(
            ByteBuffer.allocate(5 + body.length)
                .put((byte) type)
                .putInt(4 + body.length + extra)
                .put(body)
                .array());
  }

  private static Socket socket(Connection connection) throws Exception {
    Object executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
    var stream = QueryExecutorBase.class.getDeclaredField("pgStream");
    stream.setAccessible(true);
    return ((PGStream) stream.get(executor)).getSocket();
  }
}
