package dev.lanternfish.bench.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.bench.faults.StoreNodes;
import dev.lanternfish.calls.answers.SyntheticAnswers;
import dev.lanternfish.cli.demo.OvernightJob;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.ClusterShape;
import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.LocalCluster;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.S3Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What many stored answers cost their owner. Those that are asked for again are the oldest. */
@Command(
    name = "answers",
    description =
        "Wipe the one owner of millions of stored answers, then ask about stored and new texts.")
public final class AnswersBench implements Callable<Integer> {
  private static final int STORED_TEXTS = 3000;
  private static final int ROUNDS = 3;

  /** Counts the rows that have the fake model's answer to their own text. */
  private static final String ASK =
      """
      SELECT count(*) FILTER (WHERE ai_complete(t, model => 'packed')
        = 'A' || left(encode(sha256(convert_to(t, 'UTF8')), 'hex'), 16))
      FROM (SELECT '%s ' || i AS t FROM generate_series(%d, %d) i) texts""";

  @Option(names = "--minio", required = true, description = "The MinIO program.")
  Path minio = Path.of("minio");

  @Option(names = "--round-trip-millis", description = "To the store.")
  int roundTripMillis = 30;

  @Option(
      names = "--millions",
      split = ",",
      defaultValue = "10,40,100",
      description = "Rising numbers of answers. A million take up to 140 MB of disk.")
  List<Integer> millions = new ArrayList<>();

  @Option(names = "--new-texts", description = "In each of three statements.")
  int newTexts = 200_000;

  @Option(
      names = "--upgraded",
      description = "Write the answers as release 0.4 did, for the worker to compact.")
  boolean upgraded;

  private record Figures(double waitSeconds, double textsPerSecond) {}

  @Override
  public Integer call() throws Exception {
    try (var scratch = new ScratchCluster(StoreNodes.ENVIRONMENT);
        var model = FakeModelProcess.start();
        var server = new StoreNodes(minio, scratch.dir().resolve("minio"), "127.0.0.1", 1)) {
      NodeConfig.Store near = server.start();
      URI endpoint = requireNonNull(near.s3Endpoint());
      try (var relay = new DistantRelay(endpoint, Duration.ofMillis(roundTripMillis));
          var store =
              ObjectStores.open(
                  near.location(), new S3Settings(endpoint, StoreNodes.ENVIRONMENT))) {
        var far = new NodeConfig.Store(near.location(), relay.url());
        scratch.cluster().up(ClusterShape.onFreePorts(scratch.dir(), 1, 1).withStore(far));
        run(scratch.cluster(), model.client(), store);
        scratch.cluster().kill();
      }
    }
    return 0;
  }

  private void run(LocalCluster cluster, FakeModelClient model, ObjectStore store)
      throws Exception {
    model.configure(Map.of("quota", 15_000, "tail_share", 0, "median", "5ms"));
    try (Sql sql = new Sql(cluster.connect(0))) {
      OvernightJob.defineModel(sql, model.url(), "requests_per_second = 15000", 1);
      sql.run(
          "CREATE MODEL packed WITH (gateway = 'main', name = 'small', pack_rows = 64, share_answers = 'all')");
      sql.run("CREATE MODEL other WITH (gateway = 'main', name = 'small', share_answers = 'all')");
      ask(sql, "stored", 0, STORED_TEXTS);
    }
    cluster.down();
    var answers = new SyntheticAnswers(store);
    Figures empty = measure(cluster, model, store, 0);
    Figures last = empty;
    long count = 0;
    for (int size : millions) {
      while (upgraded && !answers.isCompacted()) {
        Thread.sleep(200);
      }
      cluster.down();
      long more = size * 1_000_000L - count - (long) ROUNDS * newTexts;
      if (upgraded) {
        answers.add(more, false);
      } else {
        // After the merge, each stored text lies in a page of its own, among the others.
        answers.addRuns(more);
        long start = System.nanoTime();
        answers.compactAll();
        System.out.printf("one merge of %d million took %.0f s%n", size, secondsSince(start));
      }
      count = size * 1_000_000L;
      last = measure(cluster, model, store, size);
    }
    try (Sql sql = new Sql(cluster.connect(0))) {
      long start = System.nanoTime();
      while (!answers.isCompacted()) {
        ask(sql, "stored", 0, STORED_TEXTS);
        Thread.sleep(200);
      }
      checkState(model.stats().rowsAnswered == 0, "answers were bought again during compaction");
      System.out.printf("compaction went on for %.0f s%n", secondsSince(start));
      sql.run("DROP MODEL other");
      start = System.nanoTime();
      sql.run("DROP MODEL packed");
      System.out.printf("DROP MODEL took %.2f s%n", secondsSince(start));
      while (sql.number("SELECT count(*) FROM system.erasures") > 0) {
        Thread.sleep(50);
      }
      System.out.printf(
          "its erasure ended after %.1f s, and left %d objects%n",
          secondsSince(start), store.list("answers/").size());
    }
    System.out.printf(
        "%d million answers: a wiped owner costs %.1f s, and new texts take %.2f times as long as with none%n",
        millions.getLast(), last.waitSeconds, empty.textsPerSecond / last.textsPerSecond);
  }

  /** Takes a cluster that is down, and leaves it up. */
  private Figures measure(LocalCluster cluster, FakeModelClient model, ObjectStore store, int size)
      throws Exception {
    LocalNode worker = cluster.nodes(Role.WORKER).getFirst();
    MoreFiles.deleteRecursively(worker.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    List<ObjectStore.Listed> files = store.list("answers/");
    cluster.up();
    try (Sql sql = new Sql(cluster.connect(0))) {
      // Another model's call waits until the new worker owns the gateway.
      sql.run("SELECT ai_complete('ready %d', model => 'other')".formatted(size));
      model.reset();
      double first = ask(sql, "stored", 0, 0);
      double wait = first + ask(sql, "stored", 1, STORED_TEXTS);
      checkState(
          model.stats().rowsAnswered == 0,
          "%s stored answers were bought again",
          model.stats().rowsAnswered);
      Duration cpu = cpu(worker);
      double seconds = 0;
      for (int round = 0; round < ROUNDS; round++) {
        seconds += ask(sql, "new %d %d".formatted(size, round), 1, newTexts);
      }
      int texts = ROUNDS * newTexts;
      System.out.printf(
          "%4d million in %3d objects of %,5d MB: one stored text after %.1f s, %,d after %.1f s; %,.0f new texts/s at %d us of CPU%n",
          size,
          files.size(),
          files.stream().mapToLong(ObjectStore.Listed::size).sum() >> 20,
          first,
          STORED_TEXTS,
          wait,
          texts / seconds,
          cpu(worker).minus(cpu).toNanos() / 1000 / texts);
      model.reset();
      return new Figures(wait, texts / seconds);
    }
  }

  @CanIgnoreReturnValue
  private static double ask(Sql sql, String text, int from, int to) throws SQLException {
    long start = System.nanoTime();
    checkState(
        sql.number(ASK.formatted(text, from, to)) == to - from + 1, "a row has a wrong answer");
    return secondsSince(start);
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static Duration cpu(LocalNode node) throws IOException {
    return node.process().flatMap(process -> process.info().totalCpuDuration()).orElseThrow();
  }
}
