package dev.lanternfish.scheduler.statement;

import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Decides how many tasks each fragment gets, on which nodes, and how they are connected. */
final class TaskLayout {
  private static final int MAX_DRIVERS = 32;
  private static final long ROWS_PER_DRIVER = 50_000;
  private static final long BYTES_PER_ROW = 500;

  /** Bounds the plain work of one task, where few of its rows reach its calls. */
  private static final long ROWS_PER_CALLING_TASK = 2_000_000;

  private static final long ROWS_PER_READER = 250_000;
  private static final long ROWS_PER_MERGING_READER = 1_000_000;

  /** For work whose size is unknown, or which a few splits may multiply. */
  private static final int MODEST_PARALLELISM = 4;

  /** Calls are far slower than a scan, and each open split holds memory while it waits. */
  private static final int MAX_SCAN_DRIVERS_BEFORE_CALLS = 2;

  /** What all the senders to one reader may have outstanding, between the two bounds for each. */
  static final int READER_WINDOW_BYTES = 2 << 20;

  private static final int NARROW_WINDOWS_BYTES = 128 << 10;
  private static final int MIN_WINDOW_BYTES = 32 << 10;
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  /** A cursor may lie idle for hours, with its window full. */
  private static final int PACED_WINDOW_BYTES = 128 << 10;

  private final ScheduledStatement statement;
  private final List<Fragment> fragments;
  private final List<Peer> workers;
  private final int planSplits;
  private final long planRows;
  private final boolean narrow;
  private int connected;

  private TaskLayout(ScheduledStatement statement, List<Peer> workers, boolean narrow) {
    this.narrow = narrow;
    this.statement = statement;
    this.fragments = statement.plan.fragments();
    this.workers = workers;
    planSplits = statement.splitCount();
    planRows = statement.splitRows();
  }

  /**
   * A stage for each fragment, by id.
   *
   * @param narrow whether the coordinator is short of memory for what is sent to it
   */
  static List<Stage> of(ScheduledStatement statement, List<Peer> workers, boolean narrow) {
    TaskLayout layout = new TaskLayout(statement, workers, narrow);
    List<Fragment> fragments = statement.plan.fragments();
    List<Stage> stages =
        fragments.stream().map(each -> layout.stage(each, kind(statement, each))).toList();
    for (Stage reader : stages) {
      reader.fragment.remoteSources().forEach(source -> layout.connect(source, reader, stages));
    }
    return stages;
  }

  static Stage.Kind kind(ScheduledStatement statement, Fragment fragment) {
    if (fragment.placement() != Fragment.Placement.WORKERS
        || fragment.scan().isEmpty()
        || fragment.has(RemoteSource.class)
        || statement.plan.isShared(fragment)) {
      return Stage.Kind.FIXED;
    }
    for (Fragment reader : statement.plan.fragments()) {
      boolean reads =
          reader.remoteSources().stream()
              .anyMatch(
                  source ->
                      source.fragments().contains(fragment.id()) && source.mergeKeys().isEmpty());
      if (reads && reader.placement() == Fragment.Placement.COORDINATOR) {
        boolean streams =
            Stream.of(Aggregate.class, Sort.class, TopK.class, TableWrite.class)
                .noneMatch(fragment::has);
        return streams && (reader.has(Limit.class) || statement.isPaced())
            ? Stage.Kind.SPARING
            : Stage.Kind.ELASTIC;
      }
    }
    return Stage.Kind.FIXED;
  }

  private Stage stage(Fragment fragment, Stage.Kind kind) {
    if (kind == Stage.Kind.SPARING) {
      return sparingStage(fragment);
    }
    List<Split> splits = statement.splits(fragment);
    if (fragment.placement() == Fragment.Placement.COORDINATOR) {
      List<Peer> self = List.of(statement.node.rpc().self());
      return new Stage(
          fragment, kind, size(fragment, 1, 0, 1, splits), self, new SplitQueue(splits, self));
    }
    boolean plainScan =
        kind == Stage.Kind.FIXED && !splits.isEmpty() && !fragment.has(ModelCall.class);
    List<Peer> able = plainScan ? SplitQueue.worthwhile(splits, workers) : workers;
    int tasks =
        fragment.placement() == Fragment.Placement.SINGLE
            ? 1
            : Math.min(able.size(), tasks(fragment, splits.size()));

    List<Peer> nodes = new ArrayList<>(able);
    Collections.rotate(nodes, fragment.id());
    return new Stage(
        fragment,
        kind,
        size(
            fragment,
            tasks,
            Math.max(rows(tasks), rowsByBytes(fragment, splits)),
            splits.size(),
            readerBytes(fragment)),
        nodes.subList(0, kind == Stage.Kind.FIXED ? tasks : 1),
        new SplitQueue(splits, able));
  }

  /** A search of embeddings has few rows, and as much work as many narrow ones. */
  private static long rowsByBytes(Fragment fragment, List<Split> splits) {
    return fragment.has(TopK.class) && !fragment.has(ModelCall.class)
        ? splits.stream().mapToLong(Split::length).sum() / BYTES_PER_ROW
        : 0;
  }

  /** It begins on one worker, and takes its splits in order. */
  private Stage sparingStage(Fragment fragment) {
    List<SplitGroup> groups = statement.splitGroups(fragment);
    Peer first = workers.get(Math.floorMod(-fragment.id(), workers.size()));
    SplitQueue splits = SplitQueue.inOrder(groups, first);
    int tasks = tasks(fragment, splits.size());
    return new Stage(
        fragment,
        Stage.Kind.SPARING,
        size(fragment, tasks, rows(tasks), splits.size(), readerBytes(fragment)),
        List.of(first),
        splits);
  }

  private long readerBytes(Fragment fragment) {
    return statement.splitGroups(fragment).stream()
        .mapToLong(SplitGroup::memoryBytes)
        .max()
        .orElse(0);
  }

  private long rows(int tasks) {
    return planSplits == 0 ? MODEST_PARALLELISM * ROWS_PER_DRIVER * tasks : planRows;
  }

  /**
   * For each of so many tasks.
   *
   * @param rows what they read together, in so many {@code units}
   * @param splits those of the fragment's scan
   */
  static TaskSpec.Size size(
      Fragment fragment, int tasks, long rows, int units, List<Split> splits) {
    return size(fragment, tasks, rows, units, SplitGroup.of(splits).memoryBytes());
  }

  private static TaskSpec.Size size(
      Fragment fragment, int tasks, long rows, int units, long splitBytes) {
    return new TaskSpec.Size(
        tasks,
        Math.clamp(rows / tasks / ROWS_PER_DRIVER, 1, MAX_DRIVERS),
        Math.clamp(
            Math.ceilDiv(units, tasks),
            1,
            fragment.has(ModelCall.class) ? MAX_SCAN_DRIVERS_BEFORE_CALLS : MAX_DRIVERS),
        splitBytes);
  }

  private int tasks(Fragment fragment, int splits) {
    boolean sharesOutInput =
        fragment.remoteSources().stream()
            .flatMap(source -> source.fragments().stream())
            .anyMatch(id -> fragments.get(id).output().kind() != Partitioning.Kind.BROADCAST);
    // A task that calls models can be many times slower than its scan, so the quota sets their
    // number.
    long busy =
        Math.max(WorkerCount.ofStreamed(fragment).tasks(), planRows / ROWS_PER_CALLING_TASK);
    int least = fragment.has(ModelCall.class) ? (int) busy : MODEST_PARALLELISM;
    return Math.clamp(
        Math.min(busy, sharesOutInput ? Math.max(least, readers(fragment)) : splits),
        1,
        workers.size());
  }

  /** Each reader of an exchange needs a link from each sender, so few rows get few readers. */
  private long readers(Fragment fragment) {
    boolean reduced =
        fragment.remoteSources().stream()
            .flatMap(source -> source.fragments().stream())
            .allMatch(id -> fragments.get(id).has(Aggregate.class));
    return Math.min(planSplits, planRows / (reduced ? ROWS_PER_MERGING_READER : ROWS_PER_READER));
  }

  private void connect(RemoteSource source, Stage reader, List<Stage> stages) {
    connected++;
    List<Stage> senders = source.fragments().stream().map(stages::get).toList();
    List<Stage.Slot> sending = senders.stream().flatMap(stage -> stage.slots.stream()).toList();
    int expected = senders.stream().mapToInt(stage -> stage.size.tasks()).sum();
    boolean sparing = narrow && reader.fragment.placement() == Fragment.Placement.COORDINATOR;
    int window =
        Math.clamp(
            (sparing ? NARROW_WINDOWS_BYTES : READER_WINDOW_BYTES) / Math.max(1, expected),
            MIN_WINDOW_BYTES,
            statement.isPaced() ? PACED_WINDOW_BYTES : MAX_WINDOW_BYTES);
    boolean merged = !source.mergeKeys().isEmpty();
    // A stage that may add tasks counts as one more sender, until it will add none.
    int ends =
        sending.size()
            + (int) senders.stream().filter(stage -> stage.kind != Stage.Kind.FIXED).count();
    boolean gathered =
        senders.stream()
            .allMatch(stage -> stage.fragment.output().kind() == Partitioning.Kind.GATHER);
    for (Stage.Slot slot : reader.slots) {
      List<Long> outlets =
          Stream.generate(statement.scheduler::nextId).limit(merged ? sending.size() : 1).toList();
      slot.inputs().add(new TaskSpec.Input(outlets, merged ? 1 : ends, gathered));
      for (int i = 0; i < sending.size(); i++) {
        sending
            .get(i)
            .targets()
            .add(new TaskSpec.Target(slot.node(), outlets.get(merged ? i : 0), window, connected));
      }
    }
  }
}
