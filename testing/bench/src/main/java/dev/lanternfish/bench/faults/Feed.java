package dev.lanternfish.bench.faults;

import com.google.common.primitives.Longs;
import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table that many clients add a few rows to, and change, while its files are merged and
 * collected. Thread-safe.
 */
final class Feed {
  private static final int ROWS_PER_INSERT = 3;

  /**
   * Of the writes of one insert's rows, counting that insert, how many are sure and how many
   * possible.
   */
  private record Writes(long acknowledged, long possible) {
    Writes plus(Writes other) {
      return new Writes(acknowledged + other.acknowledged, possible + other.possible);
    }
  }

  private final AtomicLong lastInsert = new AtomicLong();
  private final Map<Long, Writes> writes = new ConcurrentHashMap<>();

  static void create(Sql sql) throws SQLException {
    sql.run("CREATE TABLE feed (insertion bigint, part int, writes int)");
    sql.run("ALTER SYSTEM SET auto_optimize_delay = 0");
  }

  void insert(Client client) throws InterruptedException {
    long insertion = lastInsert.incrementAndGet();
    String rows =
        IntStream.range(0, ROWS_PER_INSERT)
            .mapToObj(part -> "(%d, %d, 1)".formatted(insertion, part))
            .collect(Collectors.joining(", "));
    write(client, insertion, "INSERT INTO feed VALUES " + rows);
  }

  void update(Client client) throws InterruptedException {
    long insertion = client.random.nextLong(lastInsert.get() + 1);
    if (writes.get(insertion) instanceof Writes known && known.acknowledged > 0) {
      write(
          client, insertion, "UPDATE feed SET writes = writes + 1 WHERE insertion = " + insertion);
    }
  }

  private void write(Client client, long insertion, String statement) throws InterruptedException {
    writes.merge(insertion, new Writes(0, 1), Writes::plus);
    Reply reply = client.run("a write of the feed", "", sql -> sql.run(statement));
    writes.merge(
        insertion,
        new Writes(reply.succeeded() ? 1 : 0, reply.fate() == Fate.REFUSED ? -1 : 0),
        Writes::plus);
    client.recorder.expect(reply, Reply.SUCCESS, statement);
  }

  void collect(Client client) throws InterruptedException {
    String statement = "VACUUM feed RETAIN '0 hours'";
    client.recorder.expect(
        client.run(statement, "", sql -> sql.run(statement)), Reply.SUCCESS, statement);
  }

  /** Each insert must be whole or absent, with every acknowledged write and no refused one. */
  void check(Client client) throws InterruptedException {
    String query =
        "SELECT insertion, count(*), count(DISTINCT part), min(writes), max(writes) FROM feed GROUP BY 1";
    Map<Long, Writes> before = Map.copyOf(writes);
    Map<Long, List<Long>> found = new HashMap<>();
    Reply reply =
        client.run(
            "a read of the feed",
            "",
            sql -> {
              for (var row : sql.rows(query)) {
                List<Long> numbers = row.stream().map(String::valueOf).map(Long::valueOf).toList();
                found.put(numbers.getFirst(), numbers.subList(1, numbers.size()));
              }
            });
    client.recorder.expect(reply, Reply.SUCCESS, query);
    if (!reply.succeeded()) {
      return;
    }

    writes.forEach(
        (insertion, after) -> {
          List<Long> rows = found.getOrDefault(insertion, List.of());
          long seen = rows.isEmpty() ? 0 : rows.getLast();
          long least = before.getOrDefault(insertion, new Writes(0, 0)).acknowledged;
          boolean whole =
              rows.isEmpty()
                  || rows.equals(Longs.asList(ROWS_PER_INSERT, ROWS_PER_INSERT, seen, seen));
          if (!whole || seen < least || seen > after.possible) {
            client.recorder.surprise(
                Violation.Promise.WRITES,
                "insertion %d had %d to %d writes, but \"%s\" gave %s",
                insertion,
                least,
                after.possible,
                query,
                rows);
          }
        });
  }
}
