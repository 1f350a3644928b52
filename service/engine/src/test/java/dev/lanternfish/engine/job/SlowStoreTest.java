package dev.lanternfish.engine.job;

import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowStoreTest {
  private static final Duration LATENCY = Duration.ofSeconds(3);

  private final InMemoryStore store = new InMemoryStore();
  private volatile boolean slow;

  private ObjectStore withSlowCatalog() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (slow
                  && arguments != null
                  && String.valueOf(arguments[0]).startsWith("catalog/")) {
                Uninterruptibles.sleepUninterruptibly(LATENCY);
              }
              return method.invoke(store, arguments);
            });
  }

  @Test
  void aHolderWhoseReadsAreSlowGoesOnClaimingItsJob() throws Exception {
    try (var holder = new ScriptedCoordinator("holder", withSlowCatalog());
        var other = new ScriptedCoordinator("other", store)) {
      holder.joinAndStart(other);
      holder.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
      holder.nextPlan();
      slow = true;
      try {
        // Past the time for which its last quick read counts.
        await()
            .pollDelay(LATENCY)
            .atMost(Duration.ofMinutes(1))
            .until(() -> !other.claimsOf(holder).isEmpty());
      } finally {
        slow = false;
      }
    }
  }
}
