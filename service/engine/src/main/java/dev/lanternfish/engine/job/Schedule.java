package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.engine.query.ResolvedNames;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job that runs at each tick. Its latest run is the job of the same name.
 *
 * @param template each run has this definition, on a snapshot and at a time of its own
 * @param next when the next run is due, which is in the past while the last is still running; null
 *     while it is paused
 * @param movedFrom when the next run was due before it was moved back, if it was
 */
public record Schedule(
    String name,
    String user,
    String cron,
    JobDefinition template,
    @Nullable Instant next,
    @Nullable Instant movedFrom) {
  static final Keyspace<Schedule> KEYSPACE = Keyspace.of("schedule", Schedule.class);

  /** Its earlier runs, by the path of its name and their query ids. */
  static final Keyspace<JobEntry> RUNS = Keyspace.of("schedule-run", JobEntry.class);

  private static final Duration MINUTE = Duration.ofMinutes(1);

  public String sql() {
    return template.sql();
  }

  public String timeZoneName() {
    return template.settings().get(Setting.TIME_ZONE);
  }

  ZoneId timeZone() {
    return template.settings().timeZone();
  }

  boolean isRepeatedBy(Schedule other, CatalogView catalog) {
    return user.equals(other.user)
        && cron.equals(other.cron)
        && template.isRepeatedBy(other.template, catalog);
  }

  Schedule with(ResolvedNames meanings) {
    return new Schedule(name, user, cron, template.with(meanings), next, movedFrom);
  }

  Schedule dueAfter(Instant time) {
    return new Schedule(name, user, cron, template, Ticks.after(time, cron, timeZone()), null);
  }

  /** Of a schedule that is due. If it has missed several ticks, its one run counts from now. */
  Instant latestTick(Instant now) {
    Instant first = requireNonNull(next);
    return Ticks.after(first, cron, timeZone()).isAfter(now) ? first : now;
  }

  boolean isDueAt(Instant now) {
    return next != null && !next.isAfter(now) && !wasMovedInVain(now);
  }

  /** Empty unless the clock has jumped, so that the next run is due at another time. */
  Optional<Schedule> corrected(CatalogView catalog, Instant now) {
    if (wasMovedInVain(now)) {
      return Optional.of(new Schedule(name, user, cron, template, movedFrom, null));
    }
    if (skipsATick(catalog, now)) {
      Instant first = movedFrom == null ? next : movedFrom;
      return Optional.of(new Schedule(name, user, cron, template, dueAfter(now).next, first));
    }
    return Optional.empty();
  }

  /**
   * Whether the clock has leapt over the tick that the run was moved back to, and over all others
   * up to the former one. So it was behind, and those ticks were never due or have had their runs.
   */
  private boolean wasMovedInVain(Instant now) {
    return movedFrom != null
        && next != null
        && now.isAfter(next.plus(MINUTE))
        && !Ticks.after(now, cron, timeZone()).isBefore(movedFrom);
  }

  /**
   * Whether a tick that has had no run comes before the next run, as it does once a clock that was
   * ahead is right again. A clock that is behind may look the same until it is right.
   */
  private boolean skipsATick(CatalogView catalog, Instant now) {
    if (next == null || !next.isAfter(now.plus(MINUTE))) {
      return false;
    }
    Instant tick = Ticks.after(now, cron, timeZone());
    return tick.isBefore(next)
        && Stream.concat(
                earlierRuns(catalog).stream(), catalog.get(JobEntry.KEYSPACE, name).stream())
            .map(JobEntry::submitted)
            .noneMatch(time -> !time.isBefore(tick) && time.isBefore(tick.plus(MINUTE)));
  }

  Schedule paused() {
    return new Schedule(name, user, cron, template, null, null);
  }

  Schedule ownedBy(String heir) {
    return new Schedule(name, heir, cron, template, next, movedFrom);
  }

  void put(CatalogView catalog) {
    catalog.put(KEYSPACE, name, this);
  }

  List<JobEntry> earlierRuns(CatalogView catalog) {
    return catalog.list(RUNS, name).stream()
        .sorted(Comparator.comparing(JobEntry::submitted))
        .toList();
  }

  static String key(JobEntry run) {
    return Keyspace.path(run.name(), run.queryId());
  }
}
