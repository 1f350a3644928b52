package dev.lanternfish.tables;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.postings.IndexTask;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.connector.SourcePage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.FileScanTask;
import org.jspecify.annotations.Nullable;

/**
 * Makes the files of a table's indexes, and stages what the catalog must know. Those of vectors are
 * made on this node.
 */
public final class IndexBuilder {
  /** A codebook is learned again once its table has grown so many times. */
  private static final int GROWTH = 4;

  /** A generous bound on the heap that reading and encoding one file takes. */
  private static final long THREAD_BYTES = 128 << 20;

  /** All of a node's builds share these. */
  private static final Semaphore STEPS =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / THREAD_BYTES), true);

  /** One sample is held at a time. */
  private static final Semaphore LEARNING = new Semaphore(1, true);

  private final Storage storage;
  private final IndexFiles files;
  private final Transaction transaction;
  private final Table table;
  private final int threads;
  private final Runnable checkNotCancelled;
  private Consumer<List<IndexTask>> indexTexts = this::indexHere;

  /**
   * @param checkNotCancelled is called on any thread, and throws to stop the work
   */
  public IndexBuilder(
      Storage storage,
      Transaction transaction,
      TableName table,
      int threads,
      Runnable checkNotCancelled) {
    this.storage = storage;
    this.files = storage.indexFiles();
    this.transaction = transaction;
    this.table = transaction.table(table).orElseThrow();
    this.threads = threads;
    this.checkNotCancelled = checkNotCancelled;
  }

  /** Has other nodes write the files of text indexes. */
  public IndexBuilder sharingOut(Consumer<List<IndexTask>> runTasks) {
    indexTexts = runTasks;
    return this;
  }

  private void indexHere(List<IndexTask> tasks) {
    runAll(Lists.transform(tasks, task -> () -> task.run(storage, storage.postings())));
  }

  /** Indexes vectors. It conflicts only with a change of the table's columns. */
  public void create(String name, String column) {
    Predicate<SqlType> isVector =
        type -> SqlType.REAL.equals(type.element()) || SqlType.DOUBLE.equals(type.element());
    rebuild(register(name, column, isVector, null), _ -> true);
  }

  /** The same for the words of texts. */
  public void create(String name, String column, Language language) {
    Predicate<SqlType> isText = type -> type.kind() == Kind.TEXT || type.kind() == Kind.VARCHAR;
    TableIndex index = register(name, column, isText, language);
    String root = table.newDerivedRoot();
    indexMissing(index, root);
    transaction.update(newest -> index.isIn(newest) ? index.setRoot(root) : Change.NONE);
  }

  private TableIndex register(
      String name, String column, Predicate<SqlType> suits, @Nullable Language language) {
    int position = table.position(column);
    SqlType type = table.columns().get(position).type();
    if (!suits.test(type)) {
      throw SqlException.unsupported(
          (language == null ? "an index" : "a text index") + " on a column of type " + type);
    }
    var index =
        new TableIndex(
            new TableName(table.name().schema(), name),
            table.entry().folder(),
            table.id(),
            table.schema().field(position).fieldId(),
            language);
    transaction.relyOnColumns(table.name());
    transaction.update(index::create);
    return index;
  }

  /**
   * Learns again each codebook that may be made from rows of files that the table no longer has.
   */
  public void forgetRemovedRows() {
    for (TableIndex index : table.indexes()) {
      if (index.codebook(transaction.catalog()).orElse(null) instanceof String root
          && files
              .provenance(root)
              .filter(sample -> dataFiles().containsAll(sample.files()))
              .isEmpty()) {
        rebuild(index, _ -> true);
      }
    }
  }

  /**
   * Makes the files that are missing, and learns again the codebooks that no longer suit the table.
   *
   * @return whether there is anything to commit
   */
  public boolean keepUp() {
    boolean staged = false;
    for (TableIndex index : table.indexes()) {
      Optional<String> root = index.root(transaction.catalog());
      if (index.language() != null) {
        root.ifPresent(key -> indexMissing(index, key));
      } else if (root.isPresent() && isCurrent(root.get())) {
        encodeMissing(index, root.get());
      } else {
        // Whoever replaced it meanwhile may have done so to erase rows that this snapshot has.
        rebuild(index, newest -> index.codebook(newest).equals(root));
        staged |= !index.codebook(transaction.catalog()).equals(root);
      }
    }
    return staged;
  }

  /**
   * A codebook outlasts the files of its sample only while the version that it was learned from is
   * kept. A VACUUM cannot see to that for a codebook that is still being learned.
   */
  private boolean isCurrent(String root) {
    IndexFiles.Provenance sample = files.provenance(root).orElse(null);
    Set<String> present = dataFiles();
    FileNames.Parts made = FileNames.parse(root).orElseThrow();
    return sample != null
        && table.rows() <= GROWTH * sample.rows()
        && !Collections.disjoint(present, sample.files())
        && (present.containsAll(sample.files())
            || !Retention.isGivenUp(transaction.catalog(), made.folder(), made.catalogVersion()));
  }

  private Set<String> dataFiles() {
    return table.files().stream().map(FileNames::key).collect(Collectors.toSet());
  }

  private void rebuild(TableIndex index, Predicate<CatalogSnapshot> stillWanted) {
    String root =
        table.rows() < Codebook.FEWEST_VECTORS
            ? null
            : inTurn(LEARNING, () -> learn(index)).orElse(null);
    if (root != null) {
      encodeMissing(index, root);
    }
    transaction.update(
        newest ->
            index.isIn(newest) && stillWanted.test(newest) ? index.setRoot(root) : Change.NONE);
  }

  private <T> T inTurn(Semaphore turns, Supplier<T> step) {
    do {
      checkNotCancelled.run();
    } while (!Uninterruptibles.tryAcquireUninterruptibly(turns, Duration.ofMillis(100)));
    try {
      return step.get();
    } finally {
      turns.release();
    }
  }

  private Optional<String> learn(TableIndex index) {
    VectorSample sample = VectorSample.of(storage, column(index), table.rows(), this::runAll);
    if (sample.vectors().size() < Codebook.FEWEST_VECTORS) {
      return Optional.empty();
    }
    String root = table.newDerivedRoot();
    files.write(
        root,
        Codebook.learn(sample.vectors()),
        new IndexFiles.Provenance(table.rows(), sample.files()));
    return Optional.of(root);
  }

  private void encodeMissing(TableIndex index, String root) {
    runAll(Lists.transform(uncovered(root), file -> () -> encode(column(index), root, file)));
  }

  private void indexMissing(TableIndex index, String root) {
    storage.postings().ensureRoot(root);
    TextIndex text = index.asText(table, root);
    indexTexts.accept(
        uncovered(root).stream().map(file -> new IndexTask(table.source(), text, file)).toList());
  }

  /** With their deleted rows, which older snapshots still have. */
  private List<Split> uncovered(String root) {
    return table
        .tasks()
        .map(FileScanTask::file)
        .filter(file -> file.recordCount() >= IndexFiles.FEWEST_ROWS)
        .filter(TableIndex.isCovered(storage, root).negate())
        .map(
            file ->
                Split.whole(
                    new ScanSource.File(file.location(), file.fileSizeInBytes(), 0),
                    file.recordCount()))
        .toList();
  }

  private void encode(Scan column, String root, Split file) {
    IndexFiles.Writer codes =
        files
            .writer(root, column.types().getFirst(), 0)
            .orElseThrow(() -> StoreException.missing(storage.store().uri(root)));
    try (PageSource pages = storage.open(column, file)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        checkNotCancelled.run();
        codes.append(page.getPage());
      }
    }
    codes.finish(file.file().uri());
  }

  private Scan column(TableIndex index) {
    return new Scan(table.source(), List.of(index.position(table)), null);
  }

  /** On platform threads, since busy virtual ones would hold up the sessions. */
  private void runAll(List<Runnable> steps) {
    var failure = new AtomicReference<@Nullable Throwable>();
    try (ExecutorService pool =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().name("build-index").daemon().factory())) {
      for (Runnable step : steps) {
        pool.execute(
            () -> {
              try {
                if (failure.get() == null) {
                  var _ =
                      inTurn(
                          STEPS,
                          () -> {
                            step.run();
                            return true;
                          });
                }
              } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
              }
            });
      }
    }
    if (failure.get() instanceof Throwable first) {
      throw SqlException.from(first);
    }
  }
}
