package dev.lanternfish.engine.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.net.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Gives each step to any active worker. */
public record BatchWorkers(Rpc rpc, Membership membership) implements BatchDriver.Workers {
  @Override
  public int count() {
    return membership.activeWorkers().size();
  }

  @Override
  public CompletableFuture<BatchTask.Report> run(BatchTask task) {
    List<Member> workers = membership.activeWorkers();
    return workers.isEmpty()
        ? completedFuture(BatchTask.Report.failed(BatchException.Kind.TRANSIENT, "no worker is up"))
        : rpc.call(
            workers.get(ThreadLocalRandom.current().nextInt(workers.size())).peer(),
            BatchTask.RUN,
            task);
  }
}
