package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.catalogs.Lake;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.commit.OutsideWrite;
import dev.lanternfish.tables.iceberg.MemoryOperations;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.io.RangeCache;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.outside.FolderTemplate;
import dev.lanternfish.tables.outside.IcebergTarget;
import dev.lanternfish.tables.outside.NodeEnvironment;
import dev.lanternfish.tables.outside.OutsideName;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job's commit to a catalog, under faults that a seed draws. The protocol, its records in the
 * store and the catalog's client are the product's. One party acts at a time: all else happens
 * while a run stands still between two of its steps. {@code -Dseeds=5000} searches further.
 */
class OutsideCommitSimulationTest {
  private static final List<Column> COLUMNS = List.of(new Column("id", SqlType.BIGINT));
  private static final Peer HOLDER = new Peer("coordinator", 1, "127.0.0.1", 1);

  @TempDir static Path warehouse;
  @AutoClose private static Lake lake;
  @AutoClose private static Storage storage;

  @BeforeAll
  static void start() throws Exception {
    lake = new Lake(warehouse.resolve("lake"));
    lake.catalog.createNamespace(Namespace.of("sim"));
    var node = new NodeEnvironment(_ -> Lake.TOKEN, Set.of(), _ -> false);
    storage =
        new Storage(
            new DirectoryStore(warehouse.resolve("store")), S3Settings.NONE, RangeCache.NONE, node);
  }

  /** Seed 50 cancels just before an attempt is stored, and 396 sends a creation twice. */
  static IntStream seeds() {
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("seeds", 40)), IntStream.of(50, 396))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCommitLandsAtMostOnceAndOnly08007LeavesItsOutcomeOpen(int seed) {
    assertThat(new Night(seed).play()).isIn("committed", "08007", "57014", "28000");
  }

  @Test
  void aRefusalIsFinalUnlessAnEarlierRequestIsStillOnItsWay() {
    assertThat(new Night(-1).only("delay", "refuse", "refuse").play()).isEqualTo("08007");
    assertThat(new Night(-2).only("refuse", "refuse").play()).isEqualTo("28000");
  }

  @Test
  @KnownBug(value = "Z3122", failure = "expected: 1 but was: 2")
  void aLateCreationDoesNotBringBackADroppedTable() {
    Night night = new Night(-20).only("delay");
    night.submit();
    night.takeOver();
    lake.catalog.dropTable(night.table, false);

    night.delayed.forEach(Runnable::run);

    assertThat(night.landings).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void norDoesItUnderAnyFaultsIfTheCatalogTakesIdempotencyKeys(int seed) {
    Night night = new Night(4 * seed, true);
    // The first request is held until the table has been created and dropped.
    night.holdsFirstRequest = true;
    String ending = night.play();
    lake.catalog.dropTable(night.table, false);

    night.held.forEach(Runnable::run);

    assertThat(night.landings).as("%s after %s", ending, night.history).isOne();
  }

  /** A seed that 4 divides creates its table. */
  @ParameterizedTest
  @CsvSource({
    "-3, true, race, committed",
    "-5, true, expire, committed",
    "-6, true, compact, 08007",
    "-7, true, rename, 08007",
    "-9, false, race, committed",
    "-10, false, expire, committed",
    "-4, true, expire, committed",
    "-8, true, compact, 08007",
    "-12, true, rename, 08007",
    "-24, true, rename and clean, 08007",
    "-16, false, race, committed"
  })
  void aRestoredJobDoesNotRepeatACommitThatItsBackupLacks(
      int seed, boolean committed, String since, String ending) {
    assertThat(new Night(seed).only().restore(committed, since)).isEqualTo(ending);
  }

  @ParameterizedTest
  @CsvSource({
    "-31, true, compact, 08007",
    "-33, true, race, committed",
    "-34, false, race, committed"
  })
  void aRestoredRunThatHadNotStartedLooksAtAllCommitsSinceItsTick(
      int seed, boolean committed, String since, String ending) {
    Night night = new Night(seed).only();
    night.startedBeforeBackup = false;
    assertThat(night.restore(committed, since)).isEqualTo(ending);
  }

  @ParameterizedTest
  @CsvSource({"-41, race", "-42, expire"})
  void aRestoredJobReportsTheRowsThatItsOriginalCommitted(int seed, String since) {
    Night night = new Night(seed).only();
    assertThat(night.restore(true, since)).isEqualTo("committed");
    assertThat(night.reportedRows).isOne();
  }

  private static final class Night {
    private final Random random;
    private final boolean idempotent;
    private final Catalog store;
    private final TableIdentifier table;
    private IcebergTarget target;
    private final List<WrittenFile> files;
    private final List<Runnable> delayed = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private final Queue<String> scripted = new ArrayDeque<>();
    private final List<Runnable> held = new ArrayList<>();
    private boolean holdsFirstRequest;
    private int faultsLeft;
    private int landings;
    private boolean startedBeforeBackup = true;
    private long computedRows = 1;
    private long reportedRows;
    private boolean evidenceRemoved;

    Night(int seed) {
      this(seed, false);
    }

    Night(int seed, boolean idempotent) {
      this.idempotent = idempotent;
      random = new Random(seed * 7919L);
      faultsLeft = random.nextInt(2, 14);
      history.add("seed " + seed);
      var memory = new InMemoryStore();
      var _ = Catalogs.init(memory);
      store = new Catalog(memory);
      table = TableIdentifier.of("sim", (idempotent ? "i" : "t") + seed);
      target = storage.catalogs().targets().of((ScanSource.Table) pin(seed % 4 == 0));
      try (PageSink sink = target.sink()) {
        sink.append(new Page(new LongArrayBlock(1, Optional.empty(), new long[] {seed})));
        files = sink.finish();
      }
    }

    private CatalogConfig.IcebergRest config() {
      return new CatalogConfig.IcebergRest(
          "lake",
          URI.create(lake.uri()),
          idempotent ? Lake.IDEMPOTENT : null,
          "TOKEN",
          null,
          null,
          null,
          false,
          FolderTemplate.parseAll(lake.template));
    }

    private ScanSource pin(boolean isNew) {
      CatalogConfig.IcebergRest config = config();
      var name = new OutsideName("sim", table.name());
      if (isNew) {
        return storage.catalogs().targets().stage(config, name, COLUMNS, Map.of()).join();
      }
      lake.catalog
          .buildTable(table, TableSchema.ofColumns(COLUMNS).iceberg())
          .withProperty("format-version", random.nextBoolean() ? "2" : "3")
          .create();
      if (random.nextBoolean()) {
        race();
      }
      return storage.catalogs().table(config, name).join();
    }

    /** With these fates for its first requests, and no other fault. */
    Night only(String... fates) {
      faultsLeft = 0;
      scripted.addAll(List.of(fates));
      return this;
    }

    void submit() {
      lake.gate = this::carry;
      edit(
          catalog ->
              catalog.put(
                  JobEntry.KEYSPACE,
                  "night",
                  JobEntry.submitted("night", "ana", HOLDER, Instant.now())));
    }

    /** Returns how the job ended while there were faults. */
    String play() {
      submit();
      while (job().isRunning()) {
        takeOver();
      }
      String ending = ending();
      faultsLeft = 0;
      if (!ending.equals("08007")) {
        delayed.forEach(Runnable::run);
        assertThat(landings)
            .as("%s after %s", ending, history)
            .isEqualTo(ending.equals("committed") ? 1 : 0);
      }
      if (!ending.equals("committed")) {
        history.add("resume");
        takeOver();
      }
      delayed.forEach(Runnable::run);
      if (job().failure() instanceof Failure failure) {
        assertThat(evidenceRemoved).as("%s after %s", failure, history).isTrue();
        assertThat(failure.state().code()).isEqualTo("08007");
        assertThat(landings).as("%s", history).isLessThan(2);
      } else {
        assertThat(landings).as("%s", history).isOne();
      }
      return ending;
    }

    /** Resumes the job from a backup of when it was just submitted, and returns how it ends. */
    String restore(boolean committed, String since) {
      lake.gate = this::carry;
      JobEntry backup = JobEntry.submitted("night", "ana", HOLDER, Instant.now());
      edit(catalog -> catalog.put(JobEntry.KEYSPACE, "night", backup));
      if (committed) {
        takeOver();
        // A real catalog writes this file. This one keeps it in memory.
        new DirectoryStore(warehouse)
            .put("lake/sim/%s/metadata/00000.metadata.json".formatted(table.name()), new byte[1]);
      }
      race();
      race();
      switch (since) {
        case "expire" -> expire();
        case "compact" -> compact();
        case "rename" -> rename();
        case "rename and clean" -> {
          rename();
          var folder = new DirectoryStore(warehouse);
          folder
              .list("lake/sim/%s/metadata/snap-".formatted(table.name()))
              .forEach(list -> folder.delete(list.key()));
        }
        default -> race();
      }
      edit(catalog -> catalog.put(JobEntry.KEYSPACE, "night", backup));
      edit(catalog -> OpenCommit.forget(catalog, "night"));
      store.commit(JobRestore::pauseAll);
      // Its sources in other systems have grown.
      computedRows++;
      if (!startedBeforeBackup) {
        target =
            storage
                .catalogs()
                .targets()
                .of(
                    (ScanSource.Table)
                        storage
                            .catalogs()
                            .table(config(), new OutsideName("sim", table.name()))
                            .join());
        edit(catalog -> JobRestore.noteLateStart(catalog, "night"));
      }
      takeOver();
      assertThat(landings).as("%s", history).isOne();
      return ending();
    }

    private void rename() {
      lake.catalog.renameTable(table, TableIdentifier.of("sim", table.name() + "-moved"));
    }

    private String ending() {
      return job().failure() instanceof Failure failure ? failure.state().code() : "committed";
    }

    private void takeOver() {
      edit(catalog -> catalog.update(JobEntry.KEYSPACE, "night", job -> job.runningOn(HOLDER)));
      run(job());
    }

    /** The steps of {@link JobRun}. One that is overtaken goes on, as a frozen coordinator does. */
    private void run(JobEntry job) {
      var commit = new OutsideJobCommit(store, job, () -> {}, (_, _) -> meanwhile());
      try {
        if (commit.settle(storage::outcomeOf).isEmpty()) {
          meanwhile();
          OutsideWrite append = target.append(files, job.queryId());
          OutsideWrite slow =
              new OutsideWrite() {
                @Override
                public State read() {
                  State seen = append.read();
                  meanwhile();
                  return seen;
                }

                @Override
                public OptionalLong landedRows() {
                  return append.landedRows();
                }
              };
          reportedRows =
              commit.commit(new StagedOutsideWrite("t", slow, _ -> {}), () -> computedRows);
        }
        meanwhile();
        edit(job.whileHeld(catalog -> catalog.put(JobEntry.KEYSPACE, "night", job.committed())));
      } catch (SqlException e) {
        edit(catalog -> job.held(catalog).ifPresent(now -> now.stop(catalog, e)));
      }
    }

    private int carry(IntSupplier request) {
      IntSupplier counted =
          () -> {
            boolean existed = lake.catalog.tableExists(table);
            int status = request.getAsInt();
            // Under a key that it knows, a catalog repeats its reply, and does nothing.
            boolean repeated = idempotent && existed == lake.catalog.tableExists(table);
            history.add("arrives: " + status);
            landings += status == 200 && !repeated ? 1 : 0;
            return status;
          };
      if (holdsFirstRequest && held.isEmpty()) {
        held.add(() -> history.add("held: " + counted.getAsInt()));
        return 504;
      }
      meanwhile();
      int status =
          switch (draw(
              "none", "delay", "delay", "lose reply", "lose reply", "refuse", "send twice")) {
            case "delay" -> {
              delayed.add(() -> history.add("late: " + counted.getAsInt()));
              yield 504;
            }
            case "lose reply" -> {
              var _ = counted.getAsInt();
              yield 502;
            }
            case "refuse" -> 403;
            case "send twice" -> {
              var _ = counted.getAsInt();
              yield counted.getAsInt();
            }
            default -> counted.getAsInt();
          };
      meanwhile();
      return status;
    }

    private void meanwhile() {
      while (faultsLeft > 0 && random.nextInt(5) < 2) {
        switch (draw(
            "race",
            "race",
            "expire",
            "compact",
            "compact",
            "deliver",
            "deliver",
            "take over",
            "take over",
            "cancel")) {
          case "race" -> race();
          case "expire" -> expire();
          case "compact" -> compact();
          case "deliver" -> {
            if (!delayed.isEmpty()) {
              delayed.remove(random.nextInt(delayed.size())).run();
            }
          }
          case "take over" -> {
            if (job().isRunning()) {
              takeOver();
            }
          }
          default -> {
            JobEntry job = job();
            edit(
                catalog ->
                    job.held(catalog)
                        .ifPresent(now -> now.stop(catalog, TrackedStatement.cancelledByUser())));
          }
        }
      }
    }

    private String draw(String... events) {
      history.add(
          faultsLeft-- > 0
              ? events[random.nextInt(events.length)]
              : Objects.requireNonNullElse(scripted.poll(), "none"));
      return history.getLast();
    }

    private void race() {
      DataFile theirs =
          DataFiles.builder(PartitionSpec.unpartitioned())
              .withPath("/" + UUID.randomUUID() + ".parquet")
              .withFileSizeInBytes(1)
              .withRecordCount(1)
              .build();
      otherEngine(base -> base.newFastAppend().appendFile(theirs));
    }

    private void compact() {
      race();
      otherEngine(base -> base.rewriteManifests().clusterBy(_ -> 1));
      expire();
    }

    private void expire() {
      operations()
          .filter(ops -> ops.current().snapshots().size() > 1)
          .ifPresent(
              ops -> {
                TableMetadata base = ops.current();
                ops.commit(
                    base, base.removeSnapshotsIf(old -> !old.equals(base.currentSnapshot())));
                evidenceRemoved = true;
              });
    }

    private void otherEngine(Function<BaseTable, SnapshotUpdate<?>> change) {
      operations()
          .ifPresent(
              ops -> {
                TableMetadata base = ops.current();
                var io = new MetadataFiles(new Locations(storage.store(), S3Settings.NONE));
                ops.commit(
                    base,
                    new MemoryOperations(base, io, name -> base.location() + "/metadata/" + name)
                        .apply(change));
              });
    }

    private Optional<TableOperations> operations() {
      return Optional.of(table)
          .filter(lake.catalog::tableExists)
          .map(name -> ((BaseTable) lake.catalog.loadTable(name)).operations());
    }

    private JobEntry job() {
      return new CatalogView(store.cached()).require(JobEntry.KEYSPACE, "night");
    }

    private void edit(Edit edit) {
      store.commit(edit::changeOf);
    }
  }
}
