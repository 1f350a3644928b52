package dev.lanternfish.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.CountingOutputStream;
import com.google.common.math.Quantiles;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cli.tickets.Ticket;
import dev.lanternfish.cli.tickets.Tickets;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "clients",
    description = "Time COPY, results and tiny statements beside PostgreSQL.")
public final class ClientsBench implements Callable<Integer> {
  private static final int TINY_STATEMENTS = 200;
  private static final int BATCH = 1000;
  private static final String TABLE = "lanternfish_bench_tickets";

  /** Returns a figure that must come out the same on both servers. */
  private interface Task {
    long run(Sql server) throws IOException, SQLException;
  }

  @Option(
      names = "--postgres",
      required = true,
      description = "The JDBC URL of a scratch database.")
  String postgresUrl;

  @Option(names = "--rows")
  int rows = 1_000_000;

  @Option(names = "--workers")
  int workers = 3;

  @Option(names = "--warmups", description = "Untimed runs of each task.")
  int warmups = 2;

  @Option(names = "--runs", description = "Timed runs of each task.")
  int runs = 5;

  @Option(
      names = "--only",
      description = "A pattern for the names of the tasks to time after the load.")
  Pattern only = Pattern.compile("");

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    byte[] csv = csv();
    try (ScratchCluster scratch = new ScratchCluster()) {
      scratch.cluster().up(ClusterShape.onFreePorts(scratch.dir(), workers, 1));
      // Both without TLS, whatever each server offers.
      Properties plain = new Properties();
      plain.put("sslmode", "disable");
      Properties administrator = new Properties(plain);
      Map<String, String> environment = scratch.cluster().clientEnvironment(0);
      administrator.put("user", environment.get("PGUSER"));
      administrator.put("password", environment.get("PGPASSWORD"));
      try (Sql ours =
              new Sql(DriverManager.getConnection(scratch.cluster().jdbcUrl(0), administrator));
          Sql theirs = new Sql(DriverManager.getConnection(postgresUrl, plain))) {
        System.out.printf("%,d tickets, %,d MB as CSV%n", rows, csv.length / 1_000_000);
        compare(List.of(ours, theirs), csv);
        theirs.run("DROP TABLE " + TABLE);
      }
    }
    return 0;
  }

  private void compare(List<Sql> servers, byte[] csv) throws IOException, SQLException {
    for (Sql server : servers) {
      server.run(
          Ticket.COLUMNS.stream()
              .map(column -> column.name() + " " + column.type())
              .collect(joining(", ", "CREATE TABLE " + TABLE + " (", ")")));
    }
    Map<String, Task> tasks = new LinkedHashMap<>();
    tasks.put("COPY in", server -> copyIn(server, csv));
    tasks.put("COPY out", ClientsBench::copyOut);
    tasks.put("fetch all columns", server -> fetch(server, "*"));
    tasks.put("fetch without text", server -> fetch(server, "id, created_at, customer_id"));
    tasks.put(TINY_STATEMENTS + " x SELECT 1", server -> repeat(server, "SELECT 1"));
    tasks.put(
        TINY_STATEMENTS + " x INSERT",
        server -> repeat(server, "INSERT INTO " + TABLE + " (id) VALUES (0)"));
    tasks.put("batch of " + BATCH + " INSERTs", ClientsBench::insertBatch);
    tasks.keySet().removeIf(name -> !name.equals("COPY in") && !only.matcher(name).find());
    for (var task : tasks.entrySet()) {
      time(task.getKey(), task.getValue(), servers);
    }
  }

  /** The servers take turns. */
  private void time(String name, Task task, List<Sql> servers) throws IOException, SQLException {
    double[][] millis = new double[servers.size()][runs];
    for (int run = -warmups; run < runs; run++) {
      Set<Long> figures = new HashSet<>();
      for (int server = 0; server < servers.size(); server++) {
        long start = System.nanoTime();
        figures.add(task.run(servers.get(server)));
        millis[server][Math.max(0, run)] = (System.nanoTime() - start) / 1e6;
      }
      if (figures.size() != 1) {
        throw new IllegalStateException(name + ": the servers disagree: " + figures);
      }
    }
    double ours = Quantiles.median().compute(millis[0]);
    double theirs = Quantiles.median().compute(millis[1]);
    System.out.printf(
        "%-22s %6.0f ms, PostgreSQL %6.0f ms %6.2fx%n", name, ours, theirs, ours / theirs);
  }

  private byte[] csv() {
    Tickets tickets = Tickets.of(rows, 1, 12, Tickets.Placement.NATURAL);
    var out = new ByteArrayOutputStream();
    for (long id = 0; id < rows; id++) {
      Ticket ticket = tickets.get(id);
      String body = '"' + ticket.body().replace("\"", "\"\"") + '"';
      out.writeBytes(
          Stream.of(
                  ticket.id(),
                  ticket.createdAt(),
                  ticket.customerId(),
                  ticket.status(),
                  ticket.category(),
                  body)
              .map(Object::toString)
              .collect(joining(",", "", "\n"))
              .getBytes(UTF_8));
    }
    return out.toByteArray();
  }

  private static long copyIn(Sql server, byte[] csv) throws IOException, SQLException {
    server.run("TRUNCATE " + TABLE);
    return copies(server)
        .copyIn("COPY " + TABLE + " FROM STDIN (FORMAT csv)", new ByteArrayInputStream(csv));
  }

  private static long copyOut(Sql server) throws IOException, SQLException {
    var out = new CountingOutputStream(OutputStream.nullOutputStream());
    copies(server).copyOut("COPY " + TABLE + " TO STDOUT (FORMAT csv)", out);
    return out.getCount();
  }

  /** Returns the sum of the values' hashes, which their order does not change. */
  private static long fetch(Sql server, String columns) throws SQLException {
    long checksum = 0;
    server.connection().setAutoCommit(false);
    try (var statement = server.connection().createStatement()) {
      statement.setFetchSize(10_000);
      ResultSet result = statement.executeQuery("SELECT " + columns + " FROM " + TABLE);
      int count = result.getMetaData().getColumnCount();
      while (result.next()) {
        for (int column = 1; column <= count; column++) {
          checksum += Arrays.hashCode(result.getBytes(column));
        }
      }
    }
    server.connection().setAutoCommit(true);
    return checksum;
  }

  private static long repeat(Sql server, String sql) throws SQLException {
    long rows = 0;
    try (var statement = server.connection().createStatement()) {
      for (int i = 0; i < TINY_STATEMENTS; i++) {
        rows +=
            statement.execute(sql)
                ? Boolean.compare(statement.getResultSet().next(), false)
                : statement.getUpdateCount();
      }
    }
    return rows;
  }

  /** One statement for each row, in one transaction, as pandas and JDBC batches send them. */
  private static long insertBatch(Sql server) throws SQLException {
    server.run("TRUNCATE " + TABLE);
    server.connection().setAutoCommit(false);
    try (var insert =
        server
            .connection()
            .prepareStatement("INSERT INTO " + TABLE + " (id, body) VALUES (?, ?)")) {
      for (int id = 0; id < BATCH; id++) {
        insert.setLong(1, id);
        insert.setString(2, "ticket " + id);
        insert.addBatch();
      }
      insert.executeBatch();
    }
    server.connection().setAutoCommit(true);
    return (long) server.number("SELECT sum(id + length(body)) FROM " + TABLE);
  }

  private static CopyManager copies(Sql server) throws SQLException {
    return server.connection().unwrap(PGConnection.class).getCopyAPI();
  }
}
