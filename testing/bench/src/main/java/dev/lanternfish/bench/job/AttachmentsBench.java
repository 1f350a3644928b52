package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.cli.demo.JobReport;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.fakemodel.Answers;
import dev.lanternfish.fakemodel.Media;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/**
 * Whether a job over images fills the quota, and what its waiting calls hold while the gateway
 * stalls.
 */
@Command(
    name = "attachments",
    description = "Summarize images at a quota, then watch the workers' memory during a stall.",
    defaultValueProvider = AttachmentsBench.Defaults.class)
public final class AttachmentsBench implements Callable<Integer> {
  private static final int MEMORY_SAMPLES = 5;

  static final class Defaults implements IDefaultValueProvider {
    private static final Map<String, String> VALUES =
        Map.of("--rows", "1000", "--workers", "4", "--quota", "1000");

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option ? VALUES.get(option.longestName()) : null;
    }
  }

  @Mixin RigOptions options;

  @Option(names = "--images")
  int images = 100_000;

  @Option(
      names = "--image-bytes",
      description = "Each is a sparse file, which takes one block of the disk.")
  int imageBytes = 200_000;

  @Option(names = "--stall-seconds")
  int stallSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    try (Rig rig = new Rig(options);
        Sql sql = rig.connect()) {
      sql.run("CREATE LOCATION uploads WITH (url = %s)".formatted(Sql.literal(writeImages(rig))));
      sql.run(
          "CREATE TABLE photos AS SELECT id, id || '.png' AS path FROM generate_series(0, %d) id"
              .formatted(images - 1));

      Duration cpu = rig.cpu();
      long start = System.nanoTime();
      sql.run(job("seen"));
      sql.run("WAIT FOR JOB seen");
      double seconds = (System.nanoTime() - start) / 1e9;
      double cpuMillis = (double) rig.cpu().minus(cpu).toMillis() / images;
      Stats stats = rig.gateway.reset();

      check(sql);
      System.out.printf(
          "images          %,d in %.1f s, each checked; %.2f ms of CPU each%n",
          images, seconds, cpuMillis);
      System.out.printf(
          "busiest second  %,d of %,d requests; %,d in all, %,d refused%n",
          stats.maxWindow, options.quota, stats.arrivals, stats.refused429);

      List<Double> heaps = stall(rig, sql);
      System.out.printf(
          "quota use       %.1f%% in steady state, %.1f%% useful from submit to commit; live heap %+.0f MB in the stall%n",
          100 * JobReport.steadyMean(stats, stats.arrivalsPerSecond) / options.quota,
          100 * images / seconds / options.quota,
          heaps.getLast() - heaps.getFirst());
    }
    return 0;
  }

  private static String job(String name) {
    return "SUBMIT JOB %1$s AS CREATE TABLE %1$s AS SELECT id, ai_summarize('%1$s', attachments => read_file('uploads', path)) AS answer FROM photos"
        .formatted(name);
  }

  private byte[] header(int id) {
    return Media.sample(MediaType.PNG, options.seed + " " + id);
  }

  private Path writeImages(Rig rig) throws IOException {
    Path folder =
        Files.createDirectory(rig.cluster().nodes().getFirst().clusterDir().resolve("uploads"));
    for (int id = 0; id < images; id++) {
      try (var file = new RandomAccessFile(folder.resolve(id + ".png").toFile(), "rw")) {
        file.write(header(id));
        file.setLength(imageBytes);
      }
    }
    return folder;
  }

  private void check(Sql sql) throws SQLException {
    var rows = sql.rows("SELECT id, answer FROM seen ORDER BY id");
    checkState(rows.size() == images, "%s rows, not %s", rows.size(), images);
    IntStream.range(0, images)
        .parallel()
        .forEach(
            id -> {
              String seen = "seen" + Media.asText(Arrays.copyOf(header(id), imageBytes));
              checkState(
                  List.of(Integer.toString(id), Answers.to(seen).text(options.answerTokens))
                      .equals(rows.get(id)),
                  "image %s has a wrong answer",
                  id);
            });
  }

  /** Returns the largest worker's live heap, in MB, at even steps of the stall. */
  private List<Double> stall(Rig rig, Sql sql)
      throws IOException, InterruptedException, SQLException {
    rig.gateway.configure(Map.of("stalled", true));
    sql.run(job("stalled"));
    List<Double> heaps = new ArrayList<>();
    while (heaps.size() < MEMORY_SAMPLES) {
      Thread.sleep(Duration.ofSeconds(stallSeconds).dividedBy(MEMORY_SAMPLES));
      double largest = 0;
      for (LocalNode node : rig.cluster().nodes()) {
        largest =
            node.role() == Member.Role.WORKER ? Math.max(largest, liveBytes(node) / 1e6) : largest;
      }
      heaps.add(largest);
      long open = rig.gateway.stats().inFlight;
      System.out.printf(
          "stalled         %,d open requests with %,d MB of images; live heap %.0f MB%n",
          open, open * imageBytes / 1_000_000, largest);
    }
    sql.run("CANCEL JOB stalled");
    return heaps;
  }

  /** A histogram follows a full collection, and ends with its total. */
  private static long liveBytes(LocalNode node) throws IOException {
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(node.process().orElseThrow().pid()),
                "GC.class_histogram")
            .start();
    String histogram = new String(jcmd.getInputStream().readAllBytes(), UTF_8).strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }
}
