package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalogs;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RevocationsTest {
  private final InMemoryStore store = new InMemoryStore();
  private volatile boolean isCut;
  private final ObjectStore cuttable =
      Reflection.newProxy(
          ObjectStore.class,
          (_, method, arguments) -> {
            if (isCut) {
              throw StoreException.refused(SqlState.IO_ERROR, "no way to the store", null);
            }
            return method.invoke(store, arguments);
          });

  @Test
  void aCoordinatorThatHasLostTheStoreLearnsOfThemFromAnother() {
    Catalogs.init(store);
    try (var alone = new ScriptedCoordinator("alone", cuttable);
        var other = new ScriptedCoordinator("other", store)) {
      alone.run("CREATE USER ana");
      alone.run("CREATE USER bo");
      alone.joinAndStart(other);
      try (LocalSession ana = alone.coordinator.openLocal("ana", "test");
          LocalSession bo = alone.coordinator.openLocal("bo", "test")) {
        isCut = true;
        other.run("ALTER USER bo NOLOGIN");
        await().atMost(Duration.ofSeconds(20)).until(() -> bo.termination().isPresent());
        assertThat(ana.termination()).isEmpty();
      } finally {
        isCut = false;
      }
    }
  }
}
