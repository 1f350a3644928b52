package dev.lanternfish.engine.job;

import com.google.common.collect.ImmutableSet;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.engine.notify.Notification.Event;
import dev.lanternfish.engine.query.FileSources;
import dev.lanternfish.engine.query.ResolvedNames;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a run's notifiers are told. Each step is a part of the edit that changes the run. */
public final class JobNotices {
  /**
   * The notifiers of a job's latest run, until that commits.
   *
   * @param told the keys of the alarms that have been raised since it last stopped
   */
  private record Audience(String job, List<String> notifiers, Set<String> told) {}

  /**
   * Something that no commit of the run marks, and that must be told only once.
   *
   * @param occasion which deadline, or which standstill
   */
  record Alarm(Event event, String occasion) {
    static Optional<Alarm> ifLate(JobEntry run, Instant now) {
      return Optional.ofNullable(run.deadline())
          .filter(_ -> run.isLate(now))
          .map(deadline -> new Alarm(Event.LATE, deadline.at().toString()));
    }

    private String key() {
      return event + " " + occasion;
    }
  }

  private static final Keyspace<Audience> KEYSPACE = Keyspace.of("job-audience", Audience.class);

  private JobNotices() {}

  static void requireUsable(CatalogView catalog, String user, List<String> notifiers) {
    Principal owner = Principal.evenIfDropped(catalog, user);
    notifiers.forEach(name -> catalog.require(NotifierEntry.KEYSPACE, name).requireUsableBy(owner));
  }

  /** A schedule or a running job that names a notifier. */
  public static Optional<String> userOf(CatalogView catalog, String notifier) {
    return Stream.concat(
            catalog.list(Schedule.KEYSPACE).stream()
                .filter(schedule -> schedule.notifiers().contains(notifier))
                .map(Schedule::name),
            running(catalog).stream()
                .map(JobEntry::name)
                .filter(job -> notifiersOf(catalog, job).contains(notifier)))
        .findFirst();
  }

  static List<String> notifiersOf(CatalogView catalog, String job) {
    return catalog.get(KEYSPACE, job).map(Audience::notifiers).orElse(List.of());
  }

  /** The running jobs that have a notifier. */
  static List<JobEntry> running(CatalogView catalog) {
    return catalog.list(KEYSPACE).stream()
        .flatMap(audience -> catalog.get(JobEntry.KEYSPACE, audience.job).stream())
        .filter(JobEntry::isRunning)
        .toList();
  }

  /** A scheduled run may have failed before it began. */
  static void begin(CatalogView catalog, JobEntry run, List<String> notifiers) {
    forget(catalog, run.name());
    if (!notifiers.isEmpty()) {
      catalog.put(KEYSPACE, run.name(), new Audience(run.name(), notifiers, Set.of()));
      failed(catalog, run);
    }
  }

  /** Each failure of a run that is resumed has an epoch of its own. */
  static void failed(CatalogView catalog, JobEntry run) {
    if (run.failure() instanceof Failure failure) {
      notifications(catalog, run, Event.FAILED, failure.state(), String.valueOf(run.epoch()))
          .forEach(each -> each.add(catalog));
      catalog
          .get(KEYSPACE, run.name())
          .ifPresent(
              its ->
                  catalog.put(KEYSPACE, its.job, new Audience(its.job, its.notifiers, Set.of())));
    }
  }

  /** A run may pass its deadline and commit between two looks at it. */
  static void committed(CatalogView catalog, String job) {
    JobEntry run = catalog.require(JobEntry.KEYSPACE, job);
    Alarm.ifLate(run, Instant.now()).ifPresent(late -> raise(catalog, run, late));
    FileSources.quarantined(catalog.require(JobDefinition.KEYSPACE, job).files()).stream()
        .limit(1)
        .flatMap(file -> notifications(catalog, run, Event.QUARANTINED, file.state(), "").stream())
        .forEach(each -> each.add(catalog));
    forget(catalog, job);
  }

  static void forget(CatalogView catalog, String job) {
    catalog.removeAll(KEYSPACE, List.of(job));
  }

  static boolean isNews(CatalogView catalog, JobEntry run, Alarm alarm) {
    return catalog
        .get(KEYSPACE, run.name())
        .filter(audience -> !audience.told.contains(alarm.key()))
        .isPresent();
  }

  static void raise(CatalogView catalog, JobEntry run, Alarm alarm) {
    if (isNews(catalog, run, alarm)) {
      notifications(catalog, run, alarm).forEach(each -> each.add(catalog));
      Audience old = catalog.require(KEYSPACE, run.name());
      // Only the latest of each kind can come again.
      Set<String> told =
          Stream.concat(
                  old.told.stream().filter(key -> !key.startsWith(alarm.event + " ")),
                  Stream.of(alarm.key()))
              .collect(ImmutableSet.toImmutableSet());
      catalog.put(KEYSPACE, run.name(), new Audience(old.job, old.notifiers, told));
    }
  }

  static List<Notification> notifications(CatalogView catalog, JobEntry run, Alarm alarm) {
    return notifications(catalog, run, alarm.event, null, alarm.occasion);
  }

  /**
   * One for each notifier that the run's owner may still use. An heir did not choose them, and is
   * likely to fail for want of other grants, so a job that was handed on keeps them all.
   */
  private static List<Notification> notifications(
      CatalogView catalog, JobEntry run, Event event, @Nullable SqlState state, String occasion) {
    boolean handedOn =
        catalog
            .get(JobDefinition.KEYSPACE, run.name())
            .map(JobDefinition::meanings)
            .map(ResolvedNames::author)
            .isPresent();
    return notifiersOf(catalog, run.name()).stream()
        .flatMap(name -> catalog.get(NotifierEntry.KEYSPACE, name).stream())
        .filter(
            notifier ->
                handedOn || notifier.isUsableBy(Principal.evenIfDropped(catalog, run.user())))
        .map(to -> Notification.of(to.name(), run.name(), run.queryId(), event, state, occasion))
        .toList();
  }
}
