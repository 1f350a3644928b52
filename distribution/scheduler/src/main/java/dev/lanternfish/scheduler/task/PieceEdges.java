package dev.lanternfish.scheduler.task;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.exec.Futures;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.ExchangeSink;
import dev.lanternfish.exec.exchange.ExchangeSource;
import dev.lanternfish.exec.exchange.HashSink;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.exchange.RangeReader;
import dev.lanternfish.scheduler.exchange.SortKeys;
import dev.lanternfish.scheduler.exchange.SortSampler;
import dev.lanternfish.scheduler.exchange.StagedReader;
import dev.lanternfish.scheduler.exchange.StagedWriter;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans the operators through which a piece reads staged rows, reads ahead, and leaves its rows.
 */
final class PieceEdges implements OperatorPlanner, AutoCloseable {
  private static final long SINK_BYTES = 2 << 20;

  private final TaskSpec spec;
  private final PieceSpec piece;
  private final TaskSite site;
  private final TaskEdges edges;
  private final ReadAhead readAhead;
  private final boolean readsAhead;
  final RisingLimit limit = new RisingLimit();
  private final KeptPages keptOutput = new KeptPages();

  /** By identity, since a fragment may read a shared one twice. */
  private final Map<PlanNode, PieceSpec.Input> inputs = new IdentityHashMap<>();

  /** The input of the first calls, while it is not being planned. */
  private @Nullable PlanNode beforeCalls;

  private volatile @Nullable StagedWriter writer;
  private volatile @Nullable SortSampler sampler;

  PieceEdges(TaskSpec spec, PieceSpec piece, TaskSite site, TaskEdges edges) {
    this.spec = spec;
    this.piece = piece;
    this.site = site;
    this.edges = edges;
    readAhead =
        new ReadAhead(site.node().spillDirectory(), newDiskBuffer(), site.turn(), piece.shuffles());
    List<RemoteSource> sources = spec.fragment().remoteSources();
    for (int i = 0; i < sources.size(); i++) {
      inputs.put(sources.get(i), piece.inputs().get(i));
    }
    if (piece.readsAhead()) {
      beforeCalls = spec.fragment().root().firstCall().map(ModelCall::input).orElse(null);
    }
    readsAhead = beforeCalls != null;
    edges.requests =
        () ->
            new TaskMethods.SplitRequest(
                site.assignment().id(),
                spec.fragment().id(),
                readAhead.addedRows(),
                readAhead.addedBytes());
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    if (node == beforeCalls) {
      beforeCalls = null;
      Pipeline rows = planner.plan(node);
      beforeCalls = node;
      readAhead.expectWriters(rows.drivers());
      planner.end(rows.then(_ -> new ExchangeSink.ToAll(List.of(readAhead))));
      return Optional.of(new Pipeline(1).then(_ -> new ExchangeSource(readAhead)).alreadyCounted());
    }
    if (piece.limited() && node instanceof Limit root) {
      return Optional.of(planner.gather(planner.plan(root.input())).then(_ -> limit.newOperator()));
    }
    if (node instanceof TableWrite write && piece.readsAhead()) {
      return Optional.of(writeBehind(write, planner));
    }
    if (node instanceof RemoteSource source && !source.mergeKeys().isEmpty()) {
      // A merge would hold a page of each of thousands of files, where a sort can spill.
      RemoteSource unsorted = new RemoteSource(source.fragments(), source.types(), List.of());
      inputs.put(unsorted, inputs.get(source));
      return Optional.of(planner.plan(new Sort(unsorted, source.mergeKeys())));
    }
    Transform transform = Transform.of(node);
    return transform.input() instanceof RemoteSource source
            && source.mergeKeys().isEmpty()
            && !transform.mayInflate()
        ? Optional.of(read(requireNonNull(inputs.get(source)), node, transform, planner))
        : Optional.empty();
  }

  private Pipeline read(
      PieceSpec.Input input, PlanNode node, Transform transform, TaskPlanner planner) {
    Function<Split, PageSource> open =
        split -> new StagedReader(site.node().storage().store(), split, input);
    Supplier<CompletableFuture<TaskMethods.NextSplit>> splits = edges::nextSplit;
    if (input.splits() != null) {
      Queue<Split> given = new ConcurrentLinkedQueue<>(input.splits());
      splits = () -> completedFuture(new TaskMethods.NextSplit(given.poll()));
    }
    // Only the rows of a single task can have an order.
    boolean ordered =
        spec.fragment().placement() != Fragment.Placement.WORKERS && input.range() == null;
    int readers = input.splits() == null ? spec.size().scanDrivers() : input.splits().size();
    Function<Split, PageSource> inRange =
        input.range() instanceof PieceSpec.Range range ? within(range, input, open) : open;
    return edges.read(
        ordered ? 1 : Math.clamp(readers, 1, planner.drivers()),
        StagedReader.MEMORY_BYTES,
        splits,
        split -> () -> inRange.apply(split),
        _ -> {},
        List.of(),
        transform,
        node,
        // What every piece reads is no part of the progress.
        input.isShared() ? new ScanCounts(false) : edges.scanned);
  }

  private Function<Split, PageSource> within(
      PieceSpec.Range range, PieceSpec.Input input, Function<Split, PageSource> open) {
    RemoteSource source = spec.fragment().remoteSources().getFirst();
    SortKeys keys = new SortKeys(source.types(), source.mergeKeys());
    Map<Split, Integer> positions = new IdentityHashMap<>();
    requireNonNull(input.splits()).forEach(split -> positions.put(split, positions.size()));
    return split ->
        new RangeReader(open.apply(split), keys, range, requireNonNull(positions.get(split)));
  }

  private Pipeline writeBehind(TableWrite write, TaskPlanner planner) {
    return planner
        .plan(write.input())
        .then(
            context ->
                new WriteBehind(
                    site.node().spillDirectory(),
                    newDiskBuffer(),
                    () ->
                        new WriteOperator(
                            site.node().storage().sink(write.target()),
                            context.memory(),
                            new LongAdder()),
                    edges.writtenRows));
  }

  /** Ends the fragment's last pipeline with the operator that stages or keeps its rows. */
  Pipeline send(Pipeline rows) {
    if (piece.folder() == null) {
      return rows.then(_ -> new ExchangeSink.ToAll(List.of(keptOutput)));
    }
    Partitioning output = spec.fragment().output();
    boolean hashed = output.kind() == Partitioning.Kind.HASH;
    StagedWriter staged =
        new StagedWriter(
            site.node().storage().store(),
            piece.folder(),
            site.node().spillDirectory(),
            newDiskBuffer(),
            hashed ? piece.buckets() : 1,
            rows.drivers());
    writer = staged;
    List<Inlet> inlets = new ArrayList<>(staged.buckets());
    if (spec.fragment().root() instanceof Sort sort && output.kind() == Partitioning.Kind.GATHER) {
      sampler = new SortSampler(sort);
      inlets.add(sampler);
    }
    return rows.then(
        SINK_BYTES,
        context ->
            hashed
                ? new HashSink(
                    staged.buckets(),
                    spec.fragment().root().types(),
                    output.columns(),
                    HashSink.Level.TASKS,
                    context.memory())
                : new ExchangeSink.ToAll(inlets));
  }

  /** Completes once the piece's rows are in the store. */
  CompletableFuture<Void> stored(CompletableFuture<Void> driversDone) {
    CompletableFuture<Void> stored = new CompletableFuture<>();
    Futures.allOrFirstFailure(
        writer instanceof StagedWriter staged
            ? List.of(driversDone, staged.stored())
            : List.of(driversDone),
        stored);
    return stored;
  }

  private DiskBuffer newDiskBuffer() {
    return site.node().memory().newDiskBuffer(site.node().spillDirectory());
  }

  Optional<ReadAhead> readAhead() {
    return readsAhead ? Optional.of(readAhead) : Optional.empty();
  }

  List<byte[]> pages() {
    return sampler instanceof SortSampler sorted ? sorted.pages() : keptOutput.pages();
  }

  List<Split> files() {
    return writer instanceof StagedWriter staged ? staged.files() : List.of();
  }

  @Override
  public void close() {
    readAhead.close();
    if (writer instanceof StagedWriter staged) {
      staged.close();
    }
  }
}
