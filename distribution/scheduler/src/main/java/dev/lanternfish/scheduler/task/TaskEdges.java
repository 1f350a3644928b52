package dev.lanternfish.scheduler.task;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.call.EarlierRowKeys;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.BatchingSink;
import dev.lanternfish.exec.exchange.ExchangeSink;
import dev.lanternfish.exec.exchange.ExchangeSource;
import dev.lanternfish.exec.exchange.HashSink;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.exchange.MergeSource;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.ScanFilter;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.exchange.RemoteInlet;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Plans the operators through which rows enter and leave a task: scans, exchanges and writes. */
final class TaskEdges implements OperatorPlanner {
  /** Admitted for each exchange, whose queues then account for what they really hold. */
  private static final long EXCHANGE_BYTES = 512 << 10;

  final List<RemoteOutlet> outlets = new ArrayList<>();
  final List<RemoteInlet> inlets = new ArrayList<>();

  final ScanCounts scanned;
  final LongAdder writtenRows = new LongAdder();

  /** A piece says in each how much it has read. */
  Supplier<TaskMethods.SplitRequest> requests;

  /** Completes when the scan may begin. */
  volatile CompletableFuture<Void> turn = CompletableFuture.completedFuture(null);

  final CompletableFuture<Void> scanEnded = new CompletableFuture<>();

  private final AtomicInteger openScans = new AtomicInteger();
  private final TaskSpec spec;
  private final TaskSite site;

  TaskEdges(TaskSpec spec, TaskSite site) {
    this.spec = spec;
    this.site = site;
    scanned = new ScanCounts(spec.fragment().scan().isPresent());
    requests =
        () -> new TaskMethods.SplitRequest(site.assignment().id(), spec.fragment().id(), 0, 0);
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    Transform transform = Transform.of(node);
    if (transform.input() instanceof Scan scan
        && !(scan.source() instanceof ScanSource.Coordinator)
        && !transform.mayInflate()) {
      return Optional.of(scan(scan, transform, node, planner));
    }
    return Optional.ofNullable(
        switch (node) {
          case Scan scan -> coordinatorRows(scan);
          case RemoteSource source -> receive(source, planner);
          case TableWrite write ->
              PartitionRouter.route(write, planner, site.node().storage())
                  .then(
                      WriteOperator.MINIMUM_BYTES,
                      context ->
                          new WriteOperator(
                              site.node().storage().sink(write.target()),
                              context.memory(),
                              writtenRows));
          default -> null;
        });
  }

  private Pipeline scan(Scan scan, Transform transform, PlanNode node, TaskPlanner planner) {
    // A row's key counts the rows before it, so none may be dropped by chance.
    List<ScanFilter> filters =
        EarlierRowKeys.areWanted(spec.fragment(), node) ? List.of() : planner.scanFilters();
    Supplier<CompletableFuture<Scan>> narrowed =
        Suppliers.memoize(() -> NarrowedScan.of(scan, filters, this::announce));
    int drivers = Math.min(planner.drivers(), spec.size().scanDrivers());
    Storage storage = site.node().storage();
    SplitsAhead splits =
        new SplitsAhead(this::nextSplit, storage::fetchIfSmall, drivers, System::nanoTime);
    boolean mayNarrow =
        spec.piece() == null
            && scan.source() instanceof ScanSource.Table
            && !EarlierRowKeys.areWanted(spec.fragment(), node);
    List<BestSoFar> best =
        spec.fragment()
            .root()
            .descendants()
            .filter(consumer -> mayNarrow && consumer.inputs().equals(List.of(node)))
            .flatMap(consumer -> BestSoFar.of(consumer, transform).stream())
            .toList();
    Optional<TopKPath> topK =
        spec.fragment()
            .root()
            .descendants()
            .filter(_ -> mayNarrow)
            .flatMap(
                consumer -> TopKPath.between(node, consumer, planner.task().statement()).stream())
            .findFirst();
    Optional<IndexedSearch> search =
        topK.flatMap(path -> IndexedSearch.of(path, transform, storage));
    // A scan follows one kind of index.
    Optional<WordSearch> words =
        search.isPresent() || EarlierRowKeys.areWanted(spec.fragment(), node)
            ? Optional.empty()
            : WordSearch.of(storage, scan, transform, topK, !filters.isEmpty());
    return read(
        drivers,
        spec.size().readerBytes(),
        () -> turn.thenCompose(_ -> narrowed.get()).thenCompose(_ -> splits.get()),
        split -> {
          Function<Scan, PageSource> stored = some -> storage.open(some, split);
          Function<Scan, PageSource> open =
              search
                  .map(index -> index.opener(split))
                  .or(() -> words.map(index -> index.opener(split, stored)))
                  .orElse(stored);
          for (BestSoFar column : best) {
            open = column.narrow(open, stored);
          }
          return Suppliers.compose(open::apply, () -> narrowed.get().join());
        },
        page -> {
          best.forEach(column -> column.observe(page));
          search.ifPresent(index -> index.observe(page));
          words.ifPresent(index -> index.observe(page));
        },
        filters,
        words.map(index -> index.filter().transform).orElse(transform),
        node,
        scanned);
  }

  private CompletableFuture<?> announce(Expr filter) {
    return site.node()
        .rpc()
        .call(
            site.coordinator(),
            TaskMethods.NARROW,
            new TaskMethods.Narrowing(site.assignment().id(), spec.fragment().id(), filter));
  }

  CompletableFuture<TaskMethods.NextSplit> nextSplit() {
    return site.node().rpc().call(site.coordinator(), TaskMethods.NEXT_SPLIT, requests.get());
  }

  /**
   * Reads splits through a transform.
   *
   * @param open gives what opens a split, as often as needed and always with the same rows
   * @param node the top of the transform
   */
  Pipeline read(
      int drivers,
      long readerBytes,
      Supplier<CompletableFuture<TaskMethods.NextSplit>> splits,
      Function<Split, Supplier<PageSource>> open,
      Consumer<Page> onOutput,
      List<ScanFilter> filters,
      Transform transform,
      PlanNode node,
      ScanCounts counts) {
    boolean keyed = EarlierRowKeys.areWanted(spec.fragment(), node);
    return new Pipeline(drivers)
        .then(
            readerBytes,
            context ->
                new ScanOperator(
                    context,
                    splits,
                    open,
                    onOutput,
                    new RowFilters(filters),
                    transform.compile(context.statement()),
                    keyed
                        ? new EarlierRowKeys(
                            spec.fragment().id(), site.node().storage()::lastingName)
                        : null,
                    counts.newMeter(),
                    countScan()));
  }

  /** Counts one more driver of the scan, and returns what it calls when it closes. */
  private Runnable countScan() {
    openScans.incrementAndGet();
    return () -> {
      if (openScans.decrementAndGet() == 0) {
        scanEnded.complete(null);
      }
    };
  }

  private Pipeline coordinatorRows(Scan scan) {
    RootTies ties = requireNonNull(site.ties());
    int[] columns = scan.columns().stream().mapToInt(Integer::intValue).toArray();
    return new Pipeline(1)
        .then(
            EXCHANGE_BYTES,
            _ ->
                new BlockingSource(
                    () ->
                        Iterators.transform(
                            ties.rows().open((ScanSource.Coordinator) scan.source()),
                            page -> page.getColumns(columns))));
  }

  private Pipeline receive(RemoteSource source, TaskPlanner planner) {
    TaskSpec.Input input =
        spec.inputs()
            .get(Iterables.indexOf(spec.fragment().remoteSources(), each -> each == source));
    int drivers = input.gathered() || !source.mergeKeys().isEmpty() ? 1 : planner.drivers();
    Supplier<List<RemoteOutlet>> opened =
        Suppliers.memoize(() -> openOutlets(input, drivers, planner.task()));
    return new Pipeline(drivers)
        .then(
            EXCHANGE_BYTES,
            _ ->
                opened.get().size() == 1
                    ? new ExchangeSource(opened.get().getFirst())
                    : new MergeSource(opened.get(), source.types(), source.mergeKeys()));
  }

  private List<RemoteOutlet> openOutlets(TaskSpec.Input input, int readers, TaskContext task) {
    List<RemoteOutlet> opened =
        input.outlets().stream()
            .map(
                id ->
                    site.exchanges()
                        .openOutlet(id, input.senders(), readers, task.memory().reserve()))
            .toList();
    outlets.addAll(opened);
    return opened;
  }

  /** Ends the fragment's last pipeline with the operator that sends its rows on. */
  Pipeline send(Pipeline rows, TaskPlanner planner) {
    if (spec.targets().isEmpty()) {
      Inlet result = requireNonNull(requireNonNull(site.ties()).result());
      return planner.gather(rows).then(_ -> new ExchangeSink.ToAll(List.of(result)));
    }
    List<List<TaskSpec.Target>> readers =
        List.copyOf(
            spec.targets().stream()
                .collect(Collectors.groupingBy(TaskSpec.Target::reader))
                .values());
    if (readers.size() == 1) {
      Supplier<List<RemoteInlet>> to =
          Suppliers.memoize(() -> createInlets(spec.targets(), rows.drivers(), planner.task()));
      return rows.then(EXCHANGE_BYTES, context -> sink(to.get(), context));
    }
    Supplier<HeldPages> held = planner.hold(rows);
    return new Pipeline(readers.size())
        .then(_ -> new ExchangeSource(held.get().open()))
        .then(
            EXCHANGE_BYTES,
            context ->
                sink(createInlets(readers.get(context.driver()), 1, context.task()), context));
  }

  private List<RemoteInlet> createInlets(
      List<TaskSpec.Target> targets, int writers, TaskContext task) {
    List<RemoteInlet> created =
        targets.stream()
            .map(target -> site.exchanges().createInlet(target, writers, task.memory().reserve()))
            .toList();
    inlets.addAll(created);
    return created;
  }

  private Operator sink(List<RemoteInlet> inlets, OperatorContext context) {
    Partitioning output = spec.fragment().output();
    List<SqlType> types = spec.fragment().root().types();
    return switch (output.kind()) {
      case GATHER -> new ExchangeSink.ToAll(inlets);
      case BROADCAST -> new BatchingSink.ToAll(inlets, types, context.memory());
      case SPREAD -> new ExchangeSink.ToAny(inlets);
      case HASH ->
          inlets.size() == 1
              ? new BatchingSink.ToAll(inlets, types, context.memory())
              : new HashSink(
                  inlets, types, output.columns(), HashSink.Level.TASKS, context.memory());
    };
  }
}
