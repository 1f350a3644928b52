package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.job.JobNotices.Alarm;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Looks for runs that are late or stuck. The store may be what holds them up, so an alarm can be
 * sent before it is saved.
 */
final class JobAlarms {
  static final Duration STUCK_AFTER = Duration.ofMinutes(10);

  private record Raised(String job, String queryId, Alarm alarm) {}

  private final Catalog catalog;
  private final Function<JobEntry, Progress> progress;
  private final Map<Raised, List<Notification>> unsaved = new ConcurrentHashMap<>();

  /** By query id. Only {@link #look} uses them. */
  private Map<String, JobMeters.Mark> marks = Map.of();

  JobAlarms(Catalog catalog, Function<JobEntry, Progress> progress) {
    this.catalog = catalog;
    this.progress = progress;
  }

  /** Returns the notifications that are not in the catalog yet. It does not ask the store. */
  List<Notification> look(Instant now, long nanos) {
    var cached = new CatalogView(catalog.cached());
    Map<String, JobMeters.Mark> latest = new HashMap<>();
    for (JobEntry run : JobNotices.running(cached)) {
      Progress seen = progress.apply(run);
      JobMeters.Mark mark =
          marks.getOrDefault(run.queryId(), new JobMeters.Mark(seen, nanos)).then(seen, nanos);
      latest.put(run.queryId(), mark);
      Alarm.ifLate(run, now).ifPresent(late -> raise(cached, run, late));
      if (nanos - mark.sinceNanos() >= STUCK_AFTER.toNanos()) {
        raise(cached, run, new Alarm(Notification.Event.STUCK, String.valueOf(mark.sinceNanos())));
      }
    }
    marks = latest;
    return unsaved.values().stream().flatMap(List::stream).toList();
  }

  /** For a coordinator that has not been looking, and so knows of no standstill. */
  void lookAway() {
    marks = Map.of();
  }

  private void raise(CatalogView cached, JobEntry run, Alarm alarm) {
    if (JobNotices.isNews(cached, run, alarm)) {
      unsaved.computeIfAbsent(
          new Raised(run.name(), run.queryId(), alarm),
          _ -> JobNotices.notifications(cached, run, alarm));
    }
  }

  /** Blocks for as long as the store is silent. */
  void save() {
    List<Raised> all = List.copyOf(unsaved.keySet());
    if (all.isEmpty()) {
      return;
    }
    Edit save =
        latest -> {
          for (Raised each : all) {
            latest
                .get(JobEntry.KEYSPACE, each.job)
                .filter(run -> run.queryId().equals(each.queryId))
                .ifPresent(run -> JobNotices.raise(latest, run, each.alarm));
          }
        };
    catalog.commit(save::changeOf);
    all.forEach(unsaved::remove);
  }
}
