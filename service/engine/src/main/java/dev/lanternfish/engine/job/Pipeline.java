package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import dev.lanternfish.catalog.CatalogView;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The graph that AFTER makes of the schedules in one catalog, and which of its steps are due. No
 * commit sends a signal: all follows from each schedule's latest run and from what each start has
 * noted, so a crash loses nothing. See journal/pipelines.md.
 */
final class Pipeline {
  private final CatalogView catalog;
  private final Map<String, Schedule> steps = new HashMap<>();
  private final ListMultimap<String, String> followers = ArrayListMultimap.create();
  private final Map<String, Boolean> ready = new HashMap<>();

  Pipeline(CatalogView catalog) {
    this.catalog = catalog;
    for (Schedule step : catalog.list(Schedule.KEYSPACE)) {
      steps.put(step.name(), step);
      step.follows().forEach(job -> followers.put(job, step.name()));
    }
  }

  /**
   * A tick waits for the followers that can start. A follower waits for the steps above it, but
   * gives way to each only once, so that runs which leave no gap starve no step.
   */
  boolean isDue(Schedule step, Instant now) {
    String name = step.name();
    return step.after() == null
        ? step.isDueAt(catalog, now) && !isRunning(name) && below(name).noneMatch(this::isReady)
        : isReady(name) && awaitedAbove(name).noneMatch(this::isReady);
  }

  /** Whether it is owed a run, and no job that it waits for is running. */
  private boolean isReady(String name) {
    return ready.computeIfAbsent(
        name, _ -> isOwedARun(name) && awaitedAbove(name).noneMatch(this::isRunning));
  }

  private boolean isOwedARun(String name) {
    return hasCommitsToFollow(name) && !isRunning(name) && stoppedAbove(name).isEmpty();
  }

  /** Whether it is not paused, and has a new commit of each job that it names. */
  boolean hasCommitsToFollow(String name) {
    return step(name).after() instanceof Upstream after
        && !after.paused()
        && after.jobs().stream().allMatch(job -> after.hasNewCommit(job, catalog));
  }

  private Stream<String> awaitedAbove(String name) {
    Upstream after = requireNonNull(step(name).after());
    return above(name).filter(job -> after.waitsFor(job, catalog));
  }

  /** Tells the steps below of a run that is about to start or be resumed, in the same edit. */
  void noteStartOf(JobEntry run) {
    String name = run.name();
    for (String lower : below(name).toList()) {
      Upstream before = requireNonNull(step(lower).after());
      Upstream after =
          hasStopped(name) ? before.afterFailureOf(name) : before.keepingCommitOf(name, catalog);
      if (isOwedARun(lower)) {
        after = after.givingWayTo(run);
      }
      if (!after.equals(before)) {
        step(lower).following(after).put(catalog);
      }
    }
  }

  private boolean hasStopped(String name) {
    return latestRun(name).map(JobEntry::failure).isPresent();
  }

  boolean isRunning(String name) {
    return latestRun(name).filter(JobEntry::isRunning).isPresent();
  }

  /** A step that is running or about to: this one, or one below it. */
  Optional<String> busyFrom(String name) {
    return Stream.concat(Stream.of(name), below(name)).filter(this::isBusy).findFirst();
  }

  /** The same, for this step and those above it. */
  Optional<String> busyUpTo(String name) {
    return Stream.concat(Stream.of(name), above(name)).filter(this::isBusy).findFirst();
  }

  private boolean isBusy(String name) {
    return isRunning(name) || isReady(name);
  }

  /** The steps below one that a run of it would not lead to, if no other job were started. */
  List<String> leftOutBelow(String name) {
    List<String> lower = below(name).toList();
    Map<String, Boolean> commits = new HashMap<>(Map.of(name, true));
    Set<String> held = new HashSet<>();
    for (String job : upperFirst(lower)) {
      boolean isHeld = step(job).follows().stream().anyMatch(held::contains);
      boolean follows =
          step(job).after() instanceof Upstream after
              && !after.paused()
              && after.jobs().stream()
                  .allMatch(
                      up -> commits.getOrDefault(up, false) || after.hasNewCommit(up, catalog));
      commits.putIfAbsent(job, (follows && !isHeld) || isRunning(job));
      if (isHeld || (!commits.getOrDefault(job, false) && hasStopped(job))) {
        held.add(job);
      }
    }
    return lower.stream().filter(job -> !commits.getOrDefault(job, false)).sorted().toList();
  }

  /** Some steps and all above them, each after those that it follows. */
  Iterable<String> upperFirst(List<String> names) {
    return Traverser.<String>forGraph(job -> step(job).follows()).depthFirstPostOrder(names);
  }

  /** Of the steps above whose latest run has failed or was cancelled, the last such run to end. */
  Optional<JobEntry> stoppedAbove(String name) {
    return above(name)
        .flatMap(job -> latestRun(job).stream())
        .filter(run -> run.failure() != null)
        .max(Comparator.comparing(run -> requireNonNull(run.ended())));
  }

  /** Why a follower does not start. Empty if it is paused, running or about to run. */
  Optional<String> waitingFor(Schedule step) {
    if (!(step.after() instanceof Upstream after) || after.paused() || isBusy(step.name())) {
      return Optional.empty();
    }
    return busyUpTo(step.name())
        .map("\"%s\", which is running"::formatted)
        .or(() -> stoppedAbove(step.name()).map(run -> "\"" + run.name() + "\", which " + end(run)))
        .or(
            () ->
                Optional.of(
                    after.jobs().stream()
                        .filter(job -> !after.hasNewCommit(job, catalog))
                        .collect(Collectors.joining("\", \"", "the next commit of \"", "\""))));
  }

  static String end(JobEntry stopped) {
    return stopped.state() == JobEntry.State.FAILED ? "has failed" : "was cancelled";
  }

  List<String> followersOf(String name) {
    return followers.get(name);
  }

  /** All that follow a step, at any distance. */
  Stream<String> below(String name) {
    return reach(name, followers::get);
  }

  private Stream<String> above(String name) {
    return reach(name, job -> step(job).follows());
  }

  private static Stream<String> reach(String name, SuccessorsFunction<String> next) {
    return Streams.stream(Traverser.forGraph(next).breadthFirst(name)).skip(1);
  }

  Schedule step(String name) {
    return requireNonNull(steps.get(name));
  }

  Optional<JobEntry> latestRun(String name) {
    return catalog.get(JobEntry.KEYSPACE, name);
  }
}
