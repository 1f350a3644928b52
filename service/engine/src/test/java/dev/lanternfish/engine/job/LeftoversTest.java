package dev.lanternfish.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.store.InMemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LeftoversTest {
  private final InMemoryStore store = new InMemoryStore();
  @AutoClose private final ScriptedCoordinator first = new ScriptedCoordinator("first", store);
  @AutoClose private final ScriptedCoordinator second = new ScriptedCoordinator("second", store);

  @Test
  void aStatementThatStillRunsKeepsItsViewsAnswersAndRows() throws Exception {
    first.joinAndStart(second);
    var create =
        CompletableFuture.runAsync(
            () -> second.run("CREATE MATERIALIZED VIEW slow AS SELECT generate_series(1, 9)"));
    ScriptedCoordinator.Plan plan = second.nextPlan();
    String folder = "views/" + plan.context.id() + "/";
    store.put(folder + "rows-" + UUID.randomUUID(), new byte[1]);
    Instant later = Instant.now().plus(Duration.ofDays(2));

    first.coordinator.collectLeftovers(later);
    assertThat(store.list(folder)).hasSize(1);
    plan.end.complete(null);
    create.join();

    first.coordinator.collectLeftovers(later);
    assertThat(store.list(folder)).isEmpty();
    assertThat(first.catalog.snapshot().containsAny("view-generation/")).isTrue();
  }
}
