package dev.lanternfish.scheduler.statement;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.lanternfish.net.Peer;

/**
 * The workers whose loss has lately made each job start over. One that only another worker cannot
 * reach stays in the cluster, so without this every try would meet it again. Thread-safe.
 */
final class ExcludedWorkers {
  private record Loss(String job, Peer worker) {}

  private final Cache<Loss, Long> nanosByLoss =
      CacheBuilder.newBuilder().expireAfterWrite(Workers.AFTER_SETBACK).build();

  void add(String job, Peer worker) {
    nanosByLoss.put(new Loss(job, worker), System.nanoTime());
  }

  void passOn(String job, Workers workers) {
    Maps.filterKeys(nanosByLoss.asMap(), loss -> loss.job.equals(job))
        .forEach((loss, nanos) -> workers.blameForSetback(loss.worker, nanos));
  }
}
