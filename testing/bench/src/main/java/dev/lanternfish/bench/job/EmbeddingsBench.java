package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** What vectors cost a second time. LANTERNFISH_ANSWER_DISK sets each worker's disk. */
@Command(
    name = "embeddings",
    description = "Embed every ticket, then again, and once more after a clean stop and a wipe.")
public final class EmbeddingsBench implements Callable<Integer> {
  private static final int DIMENSIONS = 1536;

  /** Exact, and changed by any vector that lands on another row. */
  private static final String CHECKSUM =
      """
      SELECT sum(id::numeric * (v[1] * 1e6)::bigint + (v[1536] * 1e6)::bigint)::text
      FROM (SELECT id, ai_embed(body) AS v FROM tickets) t""";

  @Mixin RigOptions options;

  private record Run(String checksum, long bought) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (Rig rig = new Rig(options)) {
      rig.gateway.configure(Map.of("dimensions", DIMENSIONS));
      try (Sql sql = rig.connect()) {
        sql.run(
            "CREATE MODEL vectors WITH (gateway = 'main', kind = 'embedding', name = 'e', share_answers = 'all')");
      }
      Run first = run(rig, "first run");
      Run second = run(rig, "second run");
      rig.cluster().down();
      for (LocalNode worker : rig.cluster().nodes(Role.WORKER)) {
        MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      rig.cluster().up();
      Run wiped = run(rig, "after a wipe");
      checkState(
          first.checksum.equals(second.checksum) && first.checksum.equals(wiped.checksum),
          "the runs gave different vectors");
      System.out.printf(
          "paid again      %.3f%% on the second run, %.3f%% after the wipe%n",
          100.0 * second.bought / first.bought, 100.0 * wiped.bought / first.bought);
    }
    return 0;
  }

  private static Run run(Rig rig, String label) throws IOException, SQLException {
    rig.gateway.reset();
    long start = System.nanoTime();
    String checksum;
    try (Sql sql = rig.connect()) {
      checksum = sql.rows(CHECKSUM).toString();
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    long bought = rig.gateway.stats().rowsAnswered;
    List<Long> megabytes = new ArrayList<>();
    for (LocalNode worker : rig.cluster().nodes(Role.WORKER)) {
      megabytes.add(size(worker.dir().resolve("answers")) >> 20);
    }
    System.out.printf(
        "%-15s %.1f s, %,d vectors bought; MB on the workers %s%n",
        label, seconds, bought, megabytes);
    return new Run(checksum, bought);
  }

  private static long size(Path directory) {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(directory))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
