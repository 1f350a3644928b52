package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Folders in which files arrive while statements and jobs race to load them with {@code only_new}.
 * Each load filters on one folder, and joins a table that lists every file before it arrives.
 * Thread-safe.
 */
final class Inbox {
  private static final List<String> FOLDERS = List.of("north", "south");
  private static final long ROWS_PER_FILE = 2;

  private final Path root;
  private final AtomicLong lastFile = new AtomicLong();
  private final Map<Long, String> folderOfFile = new ConcurrentHashMap<>();

  /** The files that had arrived when an acknowledged load of their folder began. */
  private final Set<Long> due = ConcurrentHashMap.newKeySet();

  Inbox(Path root) {
    this.root = root;
  }

  void create(Sql sql) throws SQLException {
    sql.run("CREATE TABLE announced AS SELECT 0::bigint AS file");
    sql.run("CREATE TABLE loaded (file bigint, part bigint)");
    put(0, FOLDERS.getFirst());
  }

  void deliver(Client client) throws InterruptedException {
    long file = lastFile.incrementAndGet();
    String insert = "INSERT INTO announced VALUES (" + file + ")";
    if (client.run("an announcement", "", sql -> sql.run(insert)).succeeded()) {
      put(file, client.oneOf(FOLDERS));
    }
  }

  private void put(long file, String folder) {
    try {
      Path target = Files.createDirectories(root.resolve(folder)).resolve(file + ".csv");
      Path draft = root.resolve(file + ".draft");
      Files.writeString(draft, "file,part\n%d,1\n%d,2\n".formatted(file, file));
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    folderOfFile.put(file, folder);
  }

  void load(Client client) throws InterruptedException {
    load(client, client.oneOf(FOLDERS));
  }

  void loadAll(Client client) throws InterruptedException {
    for (String folder : FOLDERS) {
      client.recorder.expect(load(client, folder), Reply.SUCCESS, "a load of " + folder);
    }
  }

  private Reply load(Client client, String folder) throws InterruptedException {
    String write =
        """
        INSERT INTO loaded SELECT file, part
        FROM read_csv(%s, only_new => true, filename => true, may_drop_rows => true)
        JOIN announced USING (file)
        WHERE filename LIKE '%%/%s/%%'\
        """
            .formatted(Sql.literal(root + "/*/*.csv"), folder);
    List<Long> waiting =
        folderOfFile.keySet().stream()
            .filter(file -> folder.equals(folderOfFile.get(file)))
            .toList();
    Reply reply =
        client.random.nextBoolean()
            ? client.run("a load", "", sql -> sql.run(write))
            : new JobRunner(client).complete(client.recorder.newTag("load"), write);
    if (reply.succeeded()) {
      due.addAll(waiting);
    }
    check(client);
    return reply;
  }

  /** Each file is there once or not at all, and once if it is due. */
  private void check(Client client) throws InterruptedException {
    String query = "SELECT file, count(*) FROM loaded GROUP BY 1";
    Map<Long, Long> rows = new TreeMap<>();
    due.forEach(file -> rows.put(file, 0L));
    Reply reply =
        client.run(
            "a read of the loaded files",
            "",
            sql -> {
              for (var row : sql.rows(query)) {
                List<Long> numbers = row.stream().map(String::valueOf).map(Long::valueOf).toList();
                rows.put(numbers.getFirst(), numbers.getLast());
              }
            });
    client.recorder.expect(reply, Reply.SUCCESS, query);
    rows.values().removeIf(count -> count == ROWS_PER_FILE);
    if (reply.succeeded() && !rows.isEmpty()) {
      client.recorder.surprise(
          Violation.Promise.WRITES, "files of %d rows were loaded as %s", ROWS_PER_FILE, rows);
    }
  }
}
