package dev.lanternfish.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every store must do. */
abstract class ObjectStoreContract {
  private static final byte[] ONE = {1};
  private static final byte[] TWO = {2, 2};

  private ObjectStore store;

  abstract ObjectStore emptyStore();

  @BeforeEach
  void open() {
    store = emptyStore();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anObjectIsPutReplacedAndDeleted() {
    assertThat(store.get("a/b c+é")).isEmpty();
    store.put("a/b c+é", ONE);
    store.replace("a/b c+é", TWO);
    assertThat(store.get("a/b c+é")).hasValue(TWO);
    assertThat(store.stat("a/b c+é").orElseThrow().size()).isEqualTo(2);
    assertThat(store.stat("a")).isEmpty();
    store.delete("a/b c+é");
    store.delete("a/b c+é");
    assertThat(store.stat("a/b c+é")).isEmpty();
  }

  @Test
  void aPutOrAnUploadNeverOverwrites() {
    store.put("key", ONE);
    store.put("key", ONE);

    assertThatThrownBy(() -> store.put("key", TWO)).hasMessageContaining("already exists");
    for (int size : new int[] {2, 6 << 20}) {
      assertThatThrownBy(
              () -> {
                try (ObjectStore.Upload upload = store.create("key")) {
                  upload.write(new byte[size], 0, size);
                  upload.finish();
                }
              })
          .hasMessageContaining("already exists");
    }
    assertThat(store.get("key")).hasValue(ONE);
  }

  @Test
  void manyObjectsAreDeletedAtOnceWhetherOrNotTheyExist() {
    List.of("a/b c+é", "a/<&>", "a/kept").forEach(key -> store.put(key, ONE));
    store.deleteAll(List.of());
    store.deleteAll(List.of("a/b c+é", "a/absent", "a/<&>"));
    assertThat(store.list("a/")).extracting(ObjectStore.Listed::key).containsExactly("a/kept");
  }

  @Test
  void objectsAreDeletedWhileTheirListingGoesOnOverItsPages() {
    List<String> keys = IntStream.range(0, 1200).mapToObj(n -> "a/" + n % 3 + "/" + n).toList();
    Requests.forEach(keys, key -> store.put(key, ONE));
    store.put("ab", ONE);
    List<String> seen = new ArrayList<>();

    Deletions.run(
        store,
        delete ->
            store.forEachListed(
                "a/",
                object -> {
                  seen.add(object.key());
                  if (!object.key().equals("a/1/1000")) {
                    delete.accept(object.key());
                  }
                }));

    assertThat(seen).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(store.list("a"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("a/1/1000", "ab");
  }

  @Test
  void aUriIsThatOfTheStoreAndThenTheKey() {
    assertThat(store.uri("a/b")).endsWith("/a/b").isEqualTo(store.uri("") + "a/b");
  }

  @Test
  void putIfAbsentKeepsTheFirstContent() {
    assertThat(store.putIfAbsent("key", ONE)).isTrue();
    assertThat(store.putIfAbsent("key", TWO)).isFalse();
    assertThat(store.get("key")).hasValue(ONE);
  }

  @Test
  void eachValueOfACellHasOneSuccessor() {
    assertThat(store.cell("a/cell")).isEmpty();
    assertThat(store.swap("a/cell", null, "0")).isTrue();
    assertThat(store.swap("a/cell", null, "other")).isFalse();
    AtomicInteger wins = new AtomicInteger();
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (int i = 0; i < 100; i++) {
        threads.execute(
            () -> {
              ObjectStore.Cell seen = store.cell("a/cell").orElseThrow();
              if (store.swap("a/cell", seen, "" + (Integer.parseInt(seen.value()) + 1))) {
                wins.incrementAndGet();
              }
            });
      }
    }
    assertThat(store.cell("a/cell").orElseThrow().value()).isEqualTo("" + wins).isNotEqualTo("0");
  }

  @Test
  void aListingIsByPrefixAndInOrder() {
    List.of("log/2", "log/10", "log/deep/1", "logs", "other").forEach(key -> store.put(key, ONE));
    assertThat(store.list("log/"))
        .extracting(ObjectStore.Listed::key)
        .containsExactly("log/10", "log/2", "log/deep/1");
    assertThat(store.list("log")).hasSize(4);
    assertThat(store.list("log/d")).hasSize(1);
    assertThat(store.list("none/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 11 << 20})
  void anUploadAppearsWholeOrNotAtAll(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    try (ObjectStore.Upload kept = store.create("kept");
        ObjectStore.Upload dropped = store.create("dropped")) {
      kept.write(content, 0, 7);
      kept.write(content, 7, size - 7);
      dropped.write(content, 0, size);
      assertThat(store.list("")).isEmpty();
      kept.finish();
    }
    assertThat(store.list("")).extracting(ObjectStore.Listed::key).containsExactly("kept");
    byte[] read = new byte[size];
    try (ObjectStore.Reader reader = store.open("kept")) {
      reader.readFully(50, read, 50, size - 50);
      reader.readFully(0, read, 0, 50);
    }
    assertThat(Arrays.mismatch(read, content)).isEqualTo(-1);
  }

  @Test
  void anObjectThatEndsTooSoonIsDamaged() {
    store.put("short", new byte[10]);
    for (long position : List.of(5L, 20L)) {
      assertThatThrownBy(() -> store.open("short").readFully(position, new byte[8], 0, 8))
          .hasMessageContaining("short\" is damaged");
    }
  }

  @Test
  void readingAMissingObjectNamesIt() {
    assertThatThrownBy(() -> store.open("absent").readFully(0, new byte[1], 0, 1))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("absent\" does not exist");
  }

  @Test
  void itPassesTheRacingCheckWhichLeavesNothingBehind() {
    RacingCheck.verify(store);
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void anInterruptedThreadStillFinishesItsCommit() {
    Catalog catalog = new Catalog(store);
    Thread.currentThread().interrupt();
    try {
      assertThat(catalog.commit(_ -> Change.NONE.put("n", 1)).contains("n")).isTrue();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void racingCatalogsLoseNoIncrement() {
    List<Catalog> catalogs = List.of(new Catalog(store), new Catalog(store), new Catalog(store));
    try (ExecutorService threads = Executors.newFixedThreadPool(12)) {
      for (int i = 0; i < 120; i++) {
        Catalog catalog = catalogs.get(i % catalogs.size());
        threads.execute(
            () ->
                catalog.commit(
                    newest -> Change.NONE.put("n", newest.get("n", Integer.class).orElse(0) + 1)));
      }
    }
    assertThat(new Catalog(store).snapshot().get("n", Integer.class)).hasValue(120);
  }
}
