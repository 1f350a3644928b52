package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.ValueRows;
import dev.lanternfish.store.InMemoryStore;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A finished piece with a copied call, while one of two workers has yet to upload its answers. */
class UploadWaitTest {
  private final InMemoryStore store = new InMemoryStore();
  private final FakeCluster cluster = new FakeCluster();
  private final CompletableFuture<Void> lateUpload = new CompletableFuture<>();

  @AutoClose
  private final TestNode prompt = new TestNode("prompt", Member.Role.WORKER, cluster, store);

  @AutoClose private final TestNode late = new TestNode("late", Member.Role.WORKER, cluster, store);

  @AutoClose
  private final TestNode coordinator =
      new TestNode(
          "coordinator",
          Member.Role.COORDINATOR,
          cluster,
          store,
          Reflection.newProxy(
              ModelCalls.class,
              (_, _, worker) ->
                  worker[0].equals(late.rpc.self())
                      ? lateUpload
                      : CompletableFuture.completedFuture(null)),
          rpc -> rpc);

  private final Statement job =
      new Statement(
          new Scheduler(coordinator.host),
          new DistributedPlan(
              List.of(
                  new Fragment(
                      0,
                      new ValueRows(List.of(), List.of()),
                      Fragment.Placement.COORDINATOR,
                      Partitioning.GATHER)),
              List.of(),
              Set.of(),
              0),
          new StatementContext(
              "q",
              "coordinator",
              "ana",
              true,
              Instant.EPOCH,
              ZoneOffset.UTC,
              ModelSettings.DEFAULT),
          _ -> Collections.emptyIterator(),
          () -> true);

  private final UploadWait uploads = new UploadWait(job);

  @Test
  void itCountsOnceEveryWorkerHasUploaded() {
    assertThat(uploads.poll()).isEqualTo(UploadWait.State.WAITING);

    lateUpload.complete(null);

    assertThat(uploads.poll()).isEqualTo(UploadWait.State.UPLOADED);
  }

  @Test
  @KnownBug("Z570")
  void itDoesNotOutwaitAWorkerThatAloneHasLostTheStore() {
    var _ = job.workers.tryLeaveOut(late.rpc.self());
    assertThat(job.workers.usable()).containsExactly(prompt.rpc.self());

    await()
        .atMost(job.storePatience().plus(Duration.ofSeconds(2)))
        .until(() -> uploads.poll() != UploadWait.State.WAITING);
  }
}
