package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.S3Settings;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Times the collections of a table that has had very many commits. Run {@code fill STORE ENDPOINT
 * COMMITS}, and then {@code collect STORE ENDPOINT} with a small heap. A directory needs no real
 * endpoint. Each commit is a real entry of the log, and leaves four empty files.
 */
final class CollectionBench {
  private static final List<String> FILES =
      List.of("data/%s.parquet", "metadata/%s-m.avro", "metadata/%s.avro", "metadata/%s.json");

  private CollectionBench() {}

  static void main(String[] arguments) {
    Metrics.addRegistry(new SimpleMeterRegistry());
    var s3 = new S3Settings(URI.create(arguments[2]), System.getenv());
    try (ObjectStore store = ObjectStores.open(arguments[1], s3)) {
      if (arguments[0].equals("fill")) {
        time("fill", () -> fill(store, Integer.parseInt(arguments[3])));
      } else {
        collect(store);
      }
    }
  }

  /** The log is made in memory and then uploaded, since commits come one after another. */
  private static void fill(ObjectStore store, int commits) {
    var log = new InMemoryStore();
    var warehouse =
        new Warehouse(
            Reflection.newProxy(
                ObjectStore.class,
                (_, method, given) ->
                    method.invoke(
                        given == null || given[0].toString().startsWith("catalog/") ? log : store,
                        given)));
    warehouse.create("", column("id", SqlType.BIGINT));
    warehouse.insert(List.of(row(1L)));
    TableEntry table = warehouse.table().entry();
    long first = warehouse.catalog.cached().version();
    for (int i = 0; i < commits; i++) {
      warehouse.catalog.commit(
          newest ->
              new TableEntry(table.name(), table.metadataLocation(), null, newest.version(), false)
                  .put());
    }
    for (var some : Lists.partition(log.list("catalog/"), 10_000)) {
      Requests.forEach(some, object -> copy(object.key(), log, store));
    }
    for (var some : Lists.partition(LongStream.range(0, commits).boxed().toList(), 10_000)) {
      Requests.forEach(
          some,
          number -> {
            String name = (first + number) + "-" + UUID.randomUUID();
            for (String file : FILES) {
              store.put("tables/" + table.folder() + "/" + file.formatted(name), new byte[0]);
            }
          });
    }
  }

  private static void copy(String key, ObjectStore from, ObjectStore to) {
    if (key.startsWith("catalog/head")) {
      to.swap(key, null, from.cell(key).orElseThrow().value());
    } else {
      to.put(key, from.get(key).orElseThrow());
    }
  }

  private static void collect(ObjectStore store) {
    var warehouse = new Warehouse(store);
    Runnable retainAll = () -> warehouse.tables.vacuum(warehouse.table(), Duration.ofHours(24));
    time("all retained, first", retainAll);
    time("all retained, again", retainAll);
    Instant later = Instant.now().plus(Duration.ofDays(2));
    time("all expired, files", () -> System.out.println(warehouse.collect(later) + " deleted"));
    time("all expired, log", () -> warehouse.collect(later));
    System.out.printf(
        "Left: %d files, %d entries and the rows %s%n",
        store.list("tables/").size(),
        store.list("catalog/log/").size(),
        new Warehouse(store).read());
  }

  private static void time(String name, Runnable work) {
    Map<String, Long> before = requests();
    Stopwatch took = Stopwatch.createStarted();
    work.run();
    Map<String, Long> made = requests();
    before.forEach((verb, count) -> made.merge(verb, -count, Long::sum));
    System.out.printf("%s: %.1f s, %s%n", name, took.elapsed().toMillis() / 1e3, made);
  }

  private static Map<String, Long> requests() {
    Map<String, Long> byVerb = new TreeMap<>();
    Metrics.globalRegistry
        .find("lanternfish.s3.requests")
        .counters()
        .forEach(each -> byVerb.merge(each.getId().getTag("verb"), (long) each.count(), Long::sum));
    return byVerb;
  }
}
