package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import dev.lanternfish.bench.job.NightFaults.Fault;
import dev.lanternfish.server.NodeMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Everything that a cluster meets in one night, all at once. */
@Command(
    name = "night",
    description =
        "Run two jobs over a pool of gateways, beside a feed, analysts and large scans, while nodes fail.")
public final class NightBench implements Callable<Integer> {
  private static final int[] GROUP_WEIGHTS = {1, 3, 6};

  enum Step {
    PREPARE,
    RUN
  }

  @Mixin RigOptions options = defaults();

  @Option(names = "--analysts", description = "Connected users, who each ask every 20 s.")
  int analysts = 1000;

  @Option(names = "--scans", description = "The large scans that one of them keeps running.")
  int scans = 300;

  @Option(names = "--writers", description = "Each feeds the table with a commit a second.")
  int writers = 10;

  @Option(names = "--deadline-rows", description = "The tickets of the job that uses batches.")
  long deadlineRows = 2_000_000;

  @Option(names = "--deadline", description = "Its seconds, which stand for eight hours.")
  long deadlineSeconds = 300;

  @Option(names = "--stored-millions", description = "Earlier answers that no ticket asks for.")
  int storedMillions = 20;

  @Option(
      names = "--parts",
      description =
          "With --connect, how many machines share the writing of those answers. Each is run with --part after PREPARE.")
  int parts = 1;

  @Option(names = "--part", description = "Only write this part of them, from 0.")
  @Nullable Integer part;

  @Option(
      names = "--faults",
      split = ",",
      arity = "0..1",
      description =
          "Any of ${COMPLETION-CANDIDATES}. All but the last by default, which goes alone or with GATEWAY. With --connect, faults are up to you.")
  List<Fault> faults = List.of(Fault.SLOW_WORKER, Fault.WORKER, Fault.LEADER, Fault.GATEWAY);

  @Option(
      names = "--fault-log",
      description =
          "A file of your own faults to judge, read at the end: lines of Unix seconds and a text.")
  @Nullable Path faultLog;

  @Option(
      names = "--scans-alone",
      description = "For how many seconds the scans go on afterwards, for comparison.")
  int scansAloneSeconds = 15;

  @Option(
      names = "--steps",
      split = ",",
      description =
          "${COMPLETION-CANDIDATES}. With --connect, restart the workers between the two, so that they find the earlier answers.")
  List<Step> steps = List.of(Step.values());

  private final Stopwatch clock = Stopwatch.createStarted();

  private static RigOptions defaults() {
    var night = new RigOptions();
    night.rows = 24_000_000;
    night.months = 2;
    night.quota = 60_000;
    night.workers = 12;
    night.coordinators = 3;
    night.workerMemory = NodeMemory.parse("5g");
    night.coordinatorMemory = NodeMemory.parse("3g");
    return night;
  }

  @Override
  public Integer call() throws Exception {
    if (part != null) {
      checkArgument(part >= 0 && part < parts, "--part must be from 0 to one less than --parts");
      EarlierNights.storePart(options, storedMillions * 1_000_000L, part, parts);
      return 0;
    }
    checkArgument(parts == 1 || options.connect != null, "--parts needs --connect");
    checkArgument(deadlineRows <= options.rows, "--deadline-rows must be at most --rows");
    checkArgument(
        !faults.contains(Fault.ROLLING_RESTART)
            || List.of(Fault.ROLLING_RESTART, Fault.GATEWAY).containsAll(faults),
        "a rolling restart would undo the other faults of nodes");
    if (options.connect != null) {
      checkArgument(
          options.gateway != null && !options.poolGateways.isEmpty(),
          "--connect needs --gateway and --pool-gateways");
      checkArgument(
          storedMillions == 0
              || !steps.contains(Step.PREPARE)
              || (options.store != null && steps.size() == 1),
          "with --connect, earlier answers need --store, and one of the --steps at a time");
      faults = List.of();
    }
    options.prepared |= !steps.contains(Step.PREPARE);
    try (GatewayPool pool = new GatewayPool();
        Rig rig = new Rig(options)) {
      pool.define(rig, options);
      if (steps.contains(Step.PREPARE)) {
        prepare(rig);
      }
      return !steps.contains(Step.RUN) || new Night(this, rig, pool).run() ? 0 : 1;
    }
  }

  private void prepare(Rig rig) throws IOException, InterruptedException, SQLException {
    int millions = parts == 1 ? storedMillions : 0;
    announce("Storing %d million earlier answers".formatted(millions));
    EarlierNights.storeUnrelatedAnswers(rig, millions * 1_000_000L);
    announce("Creating %,d analysts".formatted(analysts));
    Analysts.createUsers(rig, analysts);
    Analysts.divideIntoGroups(rig, analysts, GROUP_WEIGHTS);
    announce("Prepared");
  }

  void announce(String stage) {
    System.out.printf("%s (%d s after the start)%n", stage, clock.elapsed().toSeconds());
  }
}
