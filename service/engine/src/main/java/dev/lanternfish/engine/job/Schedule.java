package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.sql.statement.JobStatement.Trigger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job that runs at each tick, or after other schedules. Its latest run is the job of the same
 * name.
 *
 * @param cron null if it follows others
 * @param template each run has this definition, on a snapshot and at a time of its own
 * @param next when the next tick is due, which is in the past while the last run is still running;
 *     null while it is paused, and if it follows others
 * @param resumed when it was last resumed after a pause or given other ticks, if it was
 * @param after null if it has ticks
 * @param revision grows at each ALTER JOB
 */
@JsonIgnoreProperties("movedFrom") // Stored up to 0.4.0.
public record Schedule(
    String name,
    String user,
    @Nullable String cron,
    JobDefinition template,
    @Nullable Instant next,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant resumed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Upstream after,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notifiers,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long revision) {
  static final Keyspace<Schedule> KEYSPACE = Keyspace.of("schedule", Schedule.class);

  /** Its earlier runs, by the path of its name and their query ids. */
  static final Keyspace<JobEntry> RUNS = Keyspace.of("schedule-run", JobEntry.class);

  private static final Duration MINUTE = Duration.ofMinutes(1);

  public Schedule {
    notifiers = requireNonNullElse(notifiers, List.of());
  }

  static Schedule of(
      String name,
      String user,
      Trigger trigger,
      List<String> notifiers,
      JobDefinition template,
      CatalogView catalog) {
    return new Schedule(name, user, null, template, null, null, Upstream.NONE, notifiers, 0)
        .startedBy(trigger, catalog, Instant.now());
  }

  public boolean isPaused() {
    return after == null ? next == null : after.paused();
  }

  /** The jobs that its AFTER names. */
  public List<String> follows() {
    return after == null ? List.of() : after.jobs();
  }

  public @Nullable Double deadlineSeconds() {
    return template.deadline() instanceof Duration length ? Deadline.seconds(length) : null;
  }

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
        && Objects.equals(cron, other.cron)
        && follows().equals(other.follows())
        && notifiers.equals(other.notifiers)
        && template.isRepeatedBy(other.template, catalog);
  }

  /** Whether nothing has altered it, handed it on, or dropped it and submitted it again. */
  boolean isDefinedAs(Schedule other) {
    return user.equals(other.user)
        && revision == other.revision
        && template.now().equals(other.template.now());
  }

  Schedule with(ResolvedNames meanings) {
    return new Schedule(
        name, user, cron, template.with(meanings), next, resumed, after, notifiers, revision);
  }

  Schedule altered(JobDefinition definition, List<String> toNotify) {
    return new Schedule(name, user, cron, definition, next, resumed, after, toNotify, revision + 1);
  }

  /** One that is paused stays so, and the ticks that it already has stay due. */
  Schedule startedBy(Trigger trigger, CatalogView catalog, Instant now) {
    return switch (trigger) {
      case Trigger.Cron(String ticks) when ticks.equals(cron) -> this;
      case Trigger.Cron(String ticks) -> {
        Instant first = Ticks.after(now, ticks, timeZone());
        yield timed(ticks, isPaused() ? null : first, revision == 0 ? null : now, null);
      }
      case Trigger.After(List<String> jobs) -> {
        Upstream named = requireNonNullElse(after, Upstream.NONE).naming(jobs, catalog);
        yield timed(null, null, null, named.withPaused(isPaused()));
      }
    };
  }

  /** Changes nothing in one that follows others. */
  Schedule dueAfter(Instant time) {
    return after == null ? timed(cron, tickAfter(time), resumed, null) : this;
  }

  /** After the start of a run on this snapshot. Changes nothing in one that has ticks. */
  Schedule havingSeen(CatalogView snapshot) {
    return after == null ? this : following(after.havingSeen(snapshot));
  }

  Schedule following(Upstream upstream) {
    return timed(null, null, null, upstream);
  }

  Schedule resumedAt(Instant time) {
    return after == null
        ? timed(cron, tickAfter(time), time, null)
        : timed(null, null, null, after.withPaused(false));
  }

  private Schedule timed(
      @Nullable String ticks,
      @Nullable Instant due,
      @Nullable Instant since,
      @Nullable Upstream upstream) {
    return new Schedule(name, user, ticks, template, due, since, upstream, notifiers, revision);
  }

  /**
   * When a run that is due now became so. If it follows others, or has missed several ticks, it
   * counts from now.
   */
  Instant dueSince(Instant now) {
    return next != null && tickAfter(next).isAfter(now) ? next : now;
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
    return Ticks.after(time, requireNonNull(cron), timeZone());
  }

  Schedule paused() {
    return timed(cron, null, null, after == null ? null : after.withPaused(true));
  }

  Schedule ownedBy(String heir) {
    return new Schedule(name, heir, cron, template, next, resumed, after, notifiers, revision);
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
