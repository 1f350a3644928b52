package dev.lanternfish.engine.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * All commits wait while an edit is made, so it must cost what it changes. Work is counted as the
 * bytes that the thread allocates, which a busy machine does not change.
 */
class LargeEditsTest {
  private static final List<TableColumn> COLUMNS =
      List.of(new TableColumn("id", SqlType.BIGINT, false, null));

  @Test
  void anEditThatReadsAndWritesManyKeysCostsTheSameForEach() {
    Keyspace<String> notes = Keyspace.of("note", String.class);
    assertLinear(
        count -> {
          var log = new Catalog(new InMemoryStore());
          Edit edit =
              catalog ->
                  IntStream.range(0, count)
                      .forEach(i -> catalog.create(notes, "n" + i, "text".repeat(50)));
          long work = workOf(() -> log.commit(edit::changeOf));
          assertThat(new CatalogView(log.snapshot()).list(notes)).hasSize(count);
          return work;
        });
  }

  @Test
  void soDoesTheDropOfASchemaWhoseTablesHaveViewsAndAreReadByJobs() {
    assertLinear(
        count -> {
          var store = new InMemoryStore();
          var log = new Catalog(store);
          try (var storage = new Storage(store, S3Settings.NONE)) {
            var tables = new Tables(storage, log);
            for (int i = 0; i < count; i++) {
              addTableWithViewAndJob(tables, i);
            }
            try (var drop = new SqlTransaction(tables.begin(), storage)) {
              long work =
                  workOf(
                      () -> {
                        RelationCommands.dropContents(drop, "s");
                        var _ = drop.commit(_ -> {});
                      });
              assertThat(new CatalogView(log.snapshot()).list(Keyspace.RELATIONS)).isEmpty();
              return work;
            }
          }
        });
  }

  @Test
  @KnownBug(value = "Z7001", failure = "Expecting actual: \\d+L to be less than: \\d+L")
  void soDoesEachStatementOfATransactionWhileOthersCommit() {
    Keyspace<String> notes = Keyspace.of("note", String.class);
    assertLinear(
        count -> {
          var store = new InMemoryStore();
          var log = new Catalog(store);
          try (var storage = new Storage(store, S3Settings.NONE);
              var script = new SqlTransaction(new Tables(storage, log).begin(), storage)) {
            long work = 0;
            for (int i = 0; i < count; i++) {
              String name = "n" + i;
              CatalogSnapshot newest = log.commit(_ -> Change.NONE.put("feed", name));
              work +=
                  workOf(
                      () -> {
                        script.refresh(newest);
                        script.change(catalog -> catalog.create(notes, name, "text"));
                      });
            }
            return work;
          }
        });
  }

  private static void addTableWithViewAndJob(Tables tables, int number) {
    var table = relation(2 * number, "s", new RelationEntry.Stored(null));
    var view = relation(2 * number + 1, "views", reading(List.of(table.qualifiedName())));
    Edit add =
        catalog ->
            List.of(table, view).forEach(each -> catalog.put(Keyspace.RELATIONS, each.key(), each));
    try (Transaction create = tables.begin()) {
      create.create(table.tableName(), COLUMNS, Map.of());
      create.update(add::changeOf);
      create.commit(_ -> create.reads().pin("job" + number));
    }
  }

  @Test
  void theDependentsOfSeveralRelationsAreThoseThatRepeatedSearchesFind() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new Random(seed);
      var catalog = new CatalogView(new Catalog(new InMemoryStore()).snapshot());
      List<RelationEntry> all = new ArrayList<>();
      for (int oid = 0; oid < 20; oid++) {
        List<QualifiedName> read =
            random
                .ints(random.nextInt(3), 0, 20)
                .mapToObj(other -> new QualifiedName("s", "r" + other))
                .toList();
        all.add(relation(oid, "s", reading(read)));
        catalog.put(Keyspace.RELATIONS, all.getLast().key(), all.getLast());
      }
      List<RelationEntry> chosen = all.subList(0, random.nextInt(4));
      Set<RelationEntry> reached = new HashSet<>(chosen);
      List<RelationEntry> readers;
      do {
        readers =
            all.stream()
                .filter(
                    view -> reached.stream().anyMatch(each -> view.dependsOn(each.qualifiedName())))
                .toList();
      } while (reached.addAll(readers));

      assertThat(catalog.dependents(chosen))
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(readers);
    }
  }

  private static RelationEntry relation(int oid, String schema, RelationEntry.Body body) {
    return new RelationEntry(oid, schema, "r" + oid, Access.ownedBy("ana"), body, Map.of());
  }

  private static RelationEntry.View reading(List<QualifiedName> names) {
    return new RelationEntry.View(
        "",
        List.of(),
        List.of(),
        names.stream().map(name -> Dependency.on(name, name, List.of())).toList());
  }

  /** The first run loads classes. Ten times the keys would take a hundred times if squared. */
  private static void assertLinear(IntToLongFunction workFor) {
    var _ = workFor.applyAsLong(10);
    assertThat(workFor.applyAsLong(600)).isLessThan(15 * workFor.applyAsLong(60));
  }

  private static long workOf(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
