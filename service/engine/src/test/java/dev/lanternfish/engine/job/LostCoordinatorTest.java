package dev.lanternfish.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Colleagues;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a lost coordinator leaves behind. */
@Timeout(120)
class LostCoordinatorTest {
  private final CompletableFuture<Map.Entry<String, byte[]>> onItsWay = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile boolean holdsEveryEntry;
  private volatile StoreException refusal;
  private volatile boolean holdsLateEntry;
  private volatile String sender;

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (Thread.currentThread().getName().equals("doomed")) {
            onItsWay.complete(Map.entry(key, content));
            throw StoreException.refused(SqlState.IO_ERROR, "the writer has died", null);
          }
          if (holdsLateEntry
              && key.startsWith("catalog/log/")
              && new String(content, UTF_8).contains("late\"")
              && !onItsWay.isDone()) {
            sender = Thread.currentThread().getName();
            onItsWay.complete(Map.entry(key, content));
            released.join();
          }
          if (holdsEveryEntry && key.startsWith("catalog/log/")) {
            onItsWay.complete(Map.entry(key, content));
            released.join();
          }
          if (refusal instanceof StoreException refused && key.startsWith("catalog/")) {
            throw refused;
          }
          return super.putIfAbsent(key, content);
        }
      };

  @AutoClose private final ScriptedCoordinator first = new ScriptedCoordinator("first", store);
  @AutoClose private final ScriptedCoordinator second = new ScriptedCoordinator("second", store);

  /** As one does that has passed over its leader. */
  private static void writeOwnEntries(ScriptedCoordinator coordinator) {
    coordinator.catalog.join(
        new Colleagues() {
          @Override
          public List<Colleague> others() {
            return List.of();
          }

          @Override
          public List<Colleague> seniors() {
            return List.of();
          }

          @Override
          public <Q, R> void answer(Call<Q, R> call, BiFunction<Colleague, Q, R> handler) {}
        });
  }

  @Test
  void itsCommitThatIsStillOnItsWayCanNoLongerLand() throws Exception {
    first.joinAndStart(second);
    writeOwnEntries(second);
    var _ =
        CompletableFuture.runAsync(
            () -> second.catalog.commit(_ -> Change.NONE.put("late", "write")),
            Thread.ofVirtual().name("doomed")::start);
    Map.Entry<String, byte[]> entry = onItsWay.get();

    second.leave(first);

    await().until(() -> store.get(entry.getKey()).isPresent());
    assertThat(store.putIfAbsent(entry.getKey(), entry.getValue())).isFalse();
  }

  /** No periodic task runs, so nothing but the statement can settle the commit. */
  @Test
  void itsCommitCannotLandOnceAStatementHasMissedIt() throws Exception {
    first.lead(second);
    first.run("DROP SCHEMA IF EXISTS absent");
    writeOwnEntries(second);
    var _ =
        CompletableFuture.runAsync(
            () -> second.catalog.commit(_ -> Change.NONE.put("late", "write")),
            Thread.ofVirtual().name("doomed")::start);
    Map.Entry<String, byte[]> entry = onItsWay.get();
    second.stopAnswering();

    first.run("DROP SCHEMA IF EXISTS absent");

    assertThat(store.putIfAbsent(entry.getKey(), entry.getValue())).isFalse();
    assertThat(first.catalog.snapshot().contains("late")).isFalse();
  }

  @Test
  void anUnknownOutcomeIsSettledByTheOthersThoughItsWriterHasLostTheStore() {
    var armed = new AtomicBoolean();
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (arguments != null
                  && arguments[0] instanceof String key
                  && key.startsWith("catalog/log/")) {
                if (onItsWay.isDone()) {
                  throw StoreException.refused(SqlState.IO_ERROR, "cut off from the store", null);
                } else if (armed.get()
                    && method.getName().equals("putIfAbsent")
                    && new String((byte[]) arguments[1], UTF_8).contains("/late\"")) {
                  onItsWay.complete(Map.entry(key, (byte[]) arguments[1]));
                  // This gives 08007 at once, where lost replies take a minute.
                  throw new OutOfMemoryError();
                }
              }
              return method.invoke(store, arguments);
            });
    try (var writer = new ScriptedCoordinator("writer", failing)) {
      first.joinAndStart(writer);
      await().atMost(Duration.ofMinutes(1)).until(writer::seesAnother);
      writeOwnEntries(writer);
      armed.set(true);
      assertThatThrownBy(() -> writer.run("CREATE SCHEMA late"))
          .hasMessageContaining("may or may not");

      assertThat(new CatalogView(first.catalog.snapshot()).contains(Keyspace.SCHEMAS, "late"))
          .isFalse();

      assertThat(store.putIfAbsent(onItsWay.join().getKey(), onItsWay.join().getValue())).isFalse();
    }
  }

  /** Returns the second's commit, once the first has sent an entry for it that the store holds. */
  private CompletableFuture<Void> forwardAndHold(Runnable commit) {
    first.lead(second);
    await().atMost(Duration.ofMinutes(1)).until(second::followsALeader);
    first.run("DROP SCHEMA IF EXISTS absent");
    holdsLateEntry = true;
    var forwarded = CompletableFuture.runAsync(commit, Thread.ofVirtual().name("origin")::start);
    onItsWay.join();
    assertThat(sender).as("the thread that sent the entry").isNotEqualTo("origin");
    return forwarded;
  }

  @Test
  void aStatementDoesNotMissTheCommitThatItHadForwarded() {
    try {
      var _ = forwardAndHold(() -> second.run("CREATE VIEW late AS SELECT 1"));
      second.stopAnswering();

      var statement =
          CompletableFuture.runAsync(
              () -> first.run("EXPLAIN TABLE late"), Thread::startVirtualThread);
      await()
          .during(Duration.ofSeconds(2))
          .atMost(Duration.ofMinutes(1))
          .until(() -> !statement.isDone());
      released.complete(null);

      assertThat(statement).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      released.complete(null);
    }
  }

  @Test
  void aCommitThatWasForwardedToItLandsOnceThoughItsEntryIsStillOnItsWay() {
    try {
      var forwarded = forwardAndHold(() -> second.run("CREATE SCHEMA late"));
      first.stopAnswering();

      // A second landing would fail, since the schema would exist.
      assertThat(forwarded).succeedsWithin(Duration.ofMinutes(1));
      assertThat(store.putIfAbsent(onItsWay.join().getKey(), onItsWay.join().getValue())).isFalse();
      assertThat(new CatalogView(second.catalog.snapshot()).contains(Keyspace.SCHEMAS, "late"))
          .isTrue();
    } finally {
      released.complete(null);
    }
  }

  @Test
  void oneThatWasStoppedHoldsUpNoReadOfAStoreThatTakesNoWrite() {
    first.lead(second);
    await().atMost(Duration.ofMinutes(1)).until(second::seesAnother);
    second.run("DROP SCHEMA IF EXISTS absent");
    second.coordinator.close();
    second.stopAnswering();
    refusal = StoreException.unclear("503", null);
    try {
      assertThatCode(() -> first.run("DROP SCHEMA IF EXISTS absent")).doesNotThrowAnyException();
    } finally {
      refusal = null;
    }
  }

  @Test
  void aLateAnswerOfOneThatIsOnlyBusyEndsTheWaitForAnEntry() {
    first.lead(second);
    first.run("DROP SCHEMA IF EXISTS absent");
    second.answerOnlyAfter(onItsWay);
    holdsEveryEntry = true;

    try {
      first.run("DROP SCHEMA IF EXISTS absent");
      assertThat(onItsWay).isDone();
    } finally {
      released.complete(null);
    }
  }

  @Test
  void aFullStoreIsReadThoughACoordinatorHasDied() {
    first.lead(second);
    first.run("DROP SCHEMA IF EXISTS absent");
    second.stopAnswering();
    refusal = StoreException.refused(SqlState.DISK_FULL, "full", null);
    try {
      assertThatCode(() -> first.run("DROP SCHEMA IF EXISTS absent")).doesNotThrowAnyException();
    } finally {
      refusal = null;
    }
  }

  @Test
  void aCoordinatorThatStartsSettlesItsPredecessorsCommit() {
    long before = first.catalog.snapshot().version();

    first.coordinator.start("password");

    assertThat(first.catalog.cached().version()).isGreaterThan(before);
  }
}
