package dev.lanternfish.engine.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.calls.batch.BatchTask;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Gives each step to an active worker, if possible to one that has not just failed a step, nor owes
 * one of that batch.
 */
public final class BatchWorkers implements BatchDriver.Workers {
  /** A provider's outage makes most workers fail, and the rest must not get all the steps then. */
  private static final int CANDIDATES = 3;

  private record OpenStep(Peer worker, String tag) {}

  private final Multiset<OpenStep> open = ConcurrentHashMultiset.create();
  private final Rpc rpc;
  private final Membership membership;
  private final Map<Peer, Long> failedAt =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(10))
          .<Peer, Long>build()
          .asMap();

  public BatchWorkers(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  @Override
  public int count() {
    return membership.activeWorkers().size();
  }

  @Override
  public CompletableFuture<BatchTask.Report> run(BatchTask task) {
    List<Member> workers = new ArrayList<>(membership.activeWorkers());
    Collections.shuffle(workers);
    return workers.stream()
        .limit(CANDIDATES)
        .map(Member::peer)
        .min(
            Comparator.comparing(membership::isSlow)
                .thenComparing(worker -> open.contains(new OpenStep(worker, task.tag())))
                .thenComparing(worker -> failedAt.getOrDefault(worker, Long.MIN_VALUE)))
        .map(worker -> run(worker, task))
        .orElseGet(
            () ->
                completedFuture(
                    BatchTask.Report.failed(BatchException.Kind.TRANSIENT, "no worker is up")));
  }

  private CompletableFuture<BatchTask.Report> run(Peer worker, BatchTask task) {
    var step = new OpenStep(worker, task.tag());
    open.add(step);
    return rpc.call(worker, BatchTask.RUN, task)
        .whenComplete(
            (report, error) -> {
              open.remove(step);
              if (error != null
                  || (report.fault() != null && report.fault() != BatchException.Kind.MISSING)) {
                failedAt.put(worker, System.nanoTime());
              }
            });
  }
}
