package dev.lanternfish.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job has done its work, and the store does not take its commit at once. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowCommitTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Each decides the fate of one put of the job's commit, given a way to carry it out. */
  private final Queue<Predicate<BooleanSupplier>> faults = new ConcurrentLinkedQueue<>();

  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          BooleanSupplier put = () -> super.putIfAbsent(key, content);
          var fault = new String(content, UTF_8).contains("\"COMMITTED\"") ? faults.poll() : null;
          return fault == null ? put.getAsBoolean() : fault.test(put);
        }
      };

  @AutoClose private final ScriptedCoordinator node = new ScriptedCoordinator("node", store);

  private void finishAJobsWork() throws InterruptedException {
    node.run("SUBMIT JOB nightly AS CREATE TABLE digest AS SELECT generate_series(1, 9)");
    node.endNextPlan();
  }

  private void assertCommitsWithoutStartingOver() {
    await()
        .atMost(PATIENCE)
        .failFast("the job started over", node::hasStartedAPlan)
        .until(() -> node.job("nightly").state() == JobEntry.State.COMMITTED);
    assertThat(faults).isEmpty();
    assertThat(node.job("nightly").progress().waitingFor()).isNull();
  }

  @Test
  void aJobSaysThatItWaitsForItsCommit() throws Exception {
    var reply = new CompletableFuture<Boolean>();
    faults.add(put -> reply.join() && put.getAsBoolean());
    try (var other = new ScriptedCoordinator("other", store)) {
      finishAJobsWork();

      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(other.runsOf(node).getFirst().progress().waitingFor())
                      .isEqualTo("the store: the job's commit is slow"));
    } finally {
      reply.complete(true);
    }
    assertCommitsWithoutStartingOver();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitInDoubtIsMadeAgainOnlyIfItDidNotLand(boolean lands) throws Exception {
    faults.add(
        put -> {
          var _ = lands && put.getAsBoolean();
          // This gives at once the 08007 that a silent store gives after a minute.
          throw new OutOfMemoryError("Java heap space");
        });

    finishAJobsWork();

    assertCommitsWithoutStartingOver();
    await().atMost(PATIENCE).until(() -> node.runsOf(node).isEmpty());
    assertThat(node.hasStartedAPlan()).isFalse();
    assertThat(store.list("")).anyMatch(file -> file.key().endsWith(".metadata.json"));
  }
}
