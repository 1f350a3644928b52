package dev.lanternfish.engine.job;

import com.google.common.collect.Maps;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.metrics.Gauges;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Metrics of jobs. They need no login, so a job goes by its query id and not by its name. */
public final class JobMeters {
  /** A job's figures, and since when they have stood. */
  record Mark(Progress progress, long sinceNanos) {
    /**
     * The probes of a job that waits are calls too, but no advance. A wait for batches, or for a
     * place in its resource group, is no stall.
     */
    Mark then(Progress latest, long now) {
      JobClock.Cause cause = JobClock.Cause.of(latest.waitingFor(), Bottleneck.NO_CALLS);
      boolean advanced =
          latest.fraction() > progress.fraction()
              || latest.rowsDone() > progress.rowsDone()
              || cause == JobClock.Cause.BATCHES
              || cause == JobClock.Cause.QUEUE
              || (latest.waitingFor() == null && !latest.calls().equals(progress.calls()));
      return new Mark(latest, advanced ? now : sinceNanos);
    }
  }

  private final Jobs jobs;
  private final Gauges byState = new Gauges("jobs");
  private final Gauges lastFailure = new Gauges("job.last.failure.timestamp.seconds");
  private final Gauges progress = new Gauges("job.progress");
  private final Gauges stalled = new Gauges("job.stalled.seconds");
  private final Gauges byGateway = new Gauges("gateway.jobs");
  private Map<Tags, Mark> marks = Map.of();

  public JobMeters(Jobs jobs) {
    this.jobs = jobs;
  }

  /** The jobs of the whole cluster. */
  public void count(CatalogView catalog) {
    List<JobEntry> all = JobEntry.allRuns(catalog).toList();
    Map<Tags, Long> counts = new HashMap<>();
    for (JobEntry.State state : JobEntry.State.values()) {
      counts.put(
          Tags.of("state", state.name().toLowerCase(Locale.ROOT)),
          all.stream().filter(job -> job.state() == state).count());
    }
    byState.set(counts);
    lastFailure.set(
        all.stream()
            .filter(job -> job.state() == JobEntry.State.FAILED)
            .map(JobEntry::ended)
            .filter(Objects::nonNull)
            .mapToLong(Instant::getEpochSecond)
            .max()
            .orElse(0));
  }

  /** The jobs that this coordinator runs. Each look also samples where their time goes. */
  public void follow() {
    long now = System.nanoTime();
    Map<Tags, Mark> latest = new HashMap<>();
    Map<Tags, Integer> gateways = new HashMap<>();
    for (JobRun run : jobs.liveRuns()) {
      Tags job = Tags.of("query_id", run.job().queryId());
      Progress seen = run.progress();
      latest.put(job, marks.getOrDefault(job, new Mark(seen, now)).then(seen, now));
      run.gateways().forEach(name -> gateways.merge(Tags.of("gateway", name), 1, Integer::sum));
    }
    marks = latest;
    progress.set(
        Maps.transformValues(
            Maps.filterValues(latest, mark -> !mark.progress().hidesRows()),
            mark -> mark.progress().fraction()));
    stalled.set(Maps.transformValues(latest, mark -> (now - mark.sinceNanos()) / 1e9));
    byGateway.set(gateways);
  }
}
