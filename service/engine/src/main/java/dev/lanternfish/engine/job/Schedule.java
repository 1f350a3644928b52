package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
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
 * @param resumed when it was last resumed after a pause, if it was
 */
@JsonIgnoreProperties("movedFrom") // Stored up to 0.4.0.
public record Schedule(
    String name,
    String user,
    String cron,
    JobDefinition template,
    @Nullable Instant next,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant resumed) {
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
    return new Schedule(name, user, cron, template.with(meanings), next, resumed);
  }

  Schedule dueAfter(Instant time) {
    return new Schedule(name, user, cron, template, tickAfter(time), resumed);
  }

  Schedule resumedAt(Instant time) {
    return new Schedule(name, user, cron, template, tickAfter(time), time);
  }

  /** Of a schedule that is due. If it has missed several ticks, its one run counts from now. */
  Instant latestTick(Instant now) {
    Instant first = requireNonNull(next);
    return tickAfter(first).isAfter(now) ? first : now;
  }

  boolean isDueAt(CatalogView catalog, Instant now) {
    return next != null
        && !next.isAfter(now)
        && !hasHadRun(catalog, now)
        && !hasLeaptToItsStart(next, now);
  }

  /** Empty unless the clock has jumped, so that the next run is due at another time. */
  Optional<Schedule> corrected(CatalogView catalog, Instant now) {
    if (next == null) {
      return Optional.empty();
    }
    boolean wrong = next.isAfter(now) ? skipsATick(catalog, next, now) : !isDueAt(catalog, now);
    return wrong ? Optional.of(dueAfter(now)) : Optional.empty();
  }

  /** Whether a run began between the same two ticks as this time. */
  private boolean hasHadRun(CatalogView catalog, Instant time) {
    Instant end = tickAfter(time);
    return Stream.concat(
            catalog.list(RUNS, name).stream(), catalog.get(JobEntry.KEYSPACE, name).stream())
        .map(JobEntry::submitted)
        .filter(end::isAfter)
        .max(Comparator.naturalOrder())
        .filter(last -> tickAfter(last).equals(end))
        .isPresent();
  }

  /**
   * Whether a clock that was behind is back between the SUBMIT or RESUME and the first tick. The
   * ticks that it has leapt over were never due.
   */
  private boolean hasLeaptToItsStart(Instant due, Instant now) {
    return now.isAfter(due.plus(MINUTE))
        && tickAfter(requireNonNullElse(resumed, template.now())).equals(tickAfter(now));
  }

  /**
   * Whether a tick that has had no run comes before the next run, as it does once a clock that was
   * ahead is right again. A clock that is behind may look the same until it is right.
   */
  private boolean skipsATick(CatalogView catalog, Instant due, Instant now) {
    if (!due.isAfter(now.plus(MINUTE))) {
      return false;
    }
    Instant tick = tickAfter(now);
    return tick.isBefore(due) && !hasHadRun(catalog, tick);
  }

  private Instant tickAfter(Instant time) {
    return Ticks.after(time, cron, timeZone());
  }

  Schedule paused() {
    return new Schedule(name, user, cron, template, null, null);
  }

  Schedule ownedBy(String heir) {
    return new Schedule(name, heir, cron, template, next, resumed);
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
