package dev.lanternfish.engine.job;

import static org.awaitility.Awaitility.await;

import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentCatalogTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final InMemoryStore store = new InMemoryStore();
  private volatile CompletableFuture<?> catalogAnswers = CompletableFuture.completedFuture(null);

  private ObjectStore withHeldCatalog() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (arguments != null && String.valueOf(arguments[0]).startsWith("catalog/")) {
                catalogAnswers.join();
              }
              return method.invoke(store, arguments);
            });
  }

  @Test
  void aHolderSpendsWithoutTheCatalogUntilAnotherCoordinatorKnowsANewerOne() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withHeldCatalog());
        var other = new ScriptedCoordinator("other", store)) {
      holder.joinAndStart(other);
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      Submitter job = holder.nextPlan().submitter;
      catalogAnswers = new CompletableFuture<>();
      try {
        // Past the time for which its last read of the catalog counts.
        await().pollDelay(Duration.ofSeconds(3)).atMost(PATIENCE).until(job::isFresh);

        other.change("nightly", entry -> entry.stoppedBy(Activity.cancelledByUser()));

        await().atMost(PATIENCE).until(() -> !job.isFresh());
      } finally {
        catalogAnswers.complete(null);
      }
    }
  }
}
