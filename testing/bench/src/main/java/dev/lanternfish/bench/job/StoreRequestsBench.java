package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import dev.lanternfish.bench.job.StoreWorkload.Run;
import dev.lanternfish.bench.job.StoreWorkload.Step;
import dev.lanternfish.server.NodeMemory;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Whether more workers mean more requests to the store for the same work. */
@Command(
    name = "store-requests",
    description = "Count the requests to S3 that one workload makes at several numbers of workers.")
public final class StoreRequestsBench implements Callable<Integer> {
  @Mixin RigOptions options = defaults();

  @Option(names = "--sizes", split = ",", description = "The numbers of workers to compare.")
  List<Integer> sizes = List.of(4, 12, 24);

  @Option(names = "--times", description = "Scans at once, and also estimates and small queries.")
  int times = 30;

  @Option(
      names = "--owner-change",
      paramLabel = "MILLIONS",
      description =
          "Instead, store so many answers, and grow from half the last size to all of it.")
  int ownerChangeMillions;

  @Option(names = "--seconds", description = "How long queries go on after that change.")
  int seconds = 45;

  private static RigOptions defaults() {
    var options = new RigOptions();
    options.rows = 4_000_000;
    options.months = 8;
    options.workerMemory = NodeMemory.parse("1g");
    return options;
  }

  @Override
  public Integer call() throws Exception {
    if (ownerChangeMillions > 0) {
      checkArgument(options.minio != null && options.connect == null, "give --minio");
      OwnerChange.run(
          options, sizes.getLast(), ownerChangeMillions * 1_000_000L, Duration.ofSeconds(seconds));
      return 0;
    }
    SortedMap<Integer, Run> bySize = run();
    List<Run> runs = List.copyOf(bySize.values());
    row("workers", bySize.keySet(), workers -> workers);
    for (Step step : Step.values()) {
      row(nameOf(step), runs, run -> "%,d".formatted(run.of(step).requests()));
    }
    row("all", runs, run -> "%,d".formatted(run.requests()));
    long fewest = runs.getFirst().requests();
    row("all, over the first", runs, run -> ratio(run.requests(), fewest));
    row(
        "data reads, scans over one",
        runs,
        run ->
            ratio(
                run.of(Step.COLD_SCANS).requests("GET data"),
                run.of(Step.COLD_SCAN).requests("GET data")));
    row("for one estimate", runs, run -> ratio(run.of(Step.ESTIMATES).requests(), times));
    row(
        "idle, each second",
        runs,
        run -> ratio(run.of(Step.IDLE).requests(), StoreWorkload.IDLE_TIME.toSeconds()));
    return 0;
  }

  /** Returns each step's counts for each number of workers. */
  public SortedMap<Integer, Run> run() throws Exception {
    checkArgument(options.minio != null && options.connect == null, "give --minio");
    SortedMap<Integer, Run> runs = new TreeMap<>();
    for (int workers : sizes) {
      options.workers = workers;
      Run run = StoreWorkload.run(options, times);
      run.counts()
          .forEach(
              (step, counts) ->
                  System.out.printf(
                      "%d workers, %s; hits: %s%n%s",
                      workers, nameOf(step), counts.hitRates(), counts.table()));
      runs.put(workers, run);
    }
    return runs;
  }

  private static String nameOf(Step step) {
    return Ascii.toLowerCase(step.name()).replace('_', ' ');
  }

  private static String ratio(long count, long base) {
    return "%.1f".formatted((double) count / base);
  }

  private static <T> void row(String label, Collection<T> columns, Function<T, Object> cell) {
    System.out.printf("%-28s", label);
    columns.forEach(column -> System.out.printf("%10s", cell.apply(column)));
    System.out.println();
  }
}
