package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalogs;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CatalogWatchTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final InMemoryStore store = new InMemoryStore();
  private final AtomicInteger reads = new AtomicInteger();
  private final AtomicInteger ledgers = new AtomicInteger();
  private final ObjectStore counted =
      Reflection.newProxy(
          ObjectStore.class,
          (_, method, arguments) -> {
            String request = method.getName() + " " + (arguments == null ? "" : arguments[0]);
            reads.addAndGet(request.equals("cell catalog/head") ? 1 : 0);
            ledgers.addAndGet(request.startsWith("putIfAbsent keeper/") ? 1 : 0);
            return method.invoke(store, arguments);
          });

  /** The leader writes a ledger and reads the catalog once a second, so those count the time. */
  @Test
  void idleCoordinatorsHardlyReadTheCatalogAndStillLearnOfACommitByAnyone() {
    Catalogs.init(store);
    try (var first = new ScriptedCoordinator("first", counted);
        var second = new ScriptedCoordinator("second", counted);
        var tool = new ScriptedCoordinator("tool", store)) {
      first.run("CREATE USER ana");
      first.joinAndStart(second);
      second.coordinator.start("password");
      awaitLedgers(2);
      reads.set(0);

      awaitLedgers(6);

      assertThat(reads).hasValueLessThan(3 * 6);
      try (LocalSession here = first.coordinator.openLocal("ana", "test");
          LocalSession there = second.coordinator.openLocal("ana", "test")) {
        tool.run("ALTER USER ana NOLOGIN");
        await()
            .atMost(PATIENCE)
            .until(() -> here.termination().isPresent() && there.termination().isPresent());
      }
    }
  }

  private void awaitLedgers(int more) {
    int wanted = ledgers.get() + more;
    await().atMost(PATIENCE).until(() -> ledgers.get() >= wanted);
  }
}
