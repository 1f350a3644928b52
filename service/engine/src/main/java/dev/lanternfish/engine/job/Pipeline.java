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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The graph that AFTER makes of the schedules in one catalog, and which of its steps are due. No
 * commit sends a signal: all follows from each schedule's latest run, so a crash loses nothing. See
 * journal/pipelines.md.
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
   * A run that starts holds back all below it. So of two ready steps on one path, the one that has
   * waited longer goes first, the upper one in a tie, and a tick goes last. Otherwise a schedule
   * whose runs leave no gap would starve its followers.
   */
  boolean isDue(Schedule step, Instant now) {
    if (step.after() == null) {
      return step.isDueAt(catalog, now)
          && !isRunning(step.name())
          && below(step.name()).noneMatch(this::isReady);
    }
    if (!isReady(step.name())) {
      return false;
    }
    Instant since = readySince(step.name());
    return above(step.name()).filter(this::isReady).allMatch(up -> since.isBefore(readySince(up)))
        && below(step.name())
            .filter(this::isReady)
            .noneMatch(down -> readySince(down).isBefore(since));
  }

  /**
   * Whether it has a new commit of each job that it names, and neither it nor any above it runs.
   */
  private boolean isReady(String name) {
    return ready.computeIfAbsent(
        name,
        _ ->
            step(name).after() instanceof Upstream after
                && !after.paused()
                && after.jobs().stream().allMatch(job -> after.hasNewCommit(job, catalog))
                && !isRunning(name)
                && above(name).noneMatch(this::isRunning));
  }

  private Instant readySince(String name) {
    return step(name).follows().stream()
        .map(job -> requireNonNull(catalog.require(JobEntry.KEYSPACE, job).ended()))
        .max(Comparator.naturalOrder())
        .orElseThrow();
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
    Iterable<String> upperFirst =
        Traverser.<String>forGraph(job -> step(job).follows()).depthFirstPostOrder(lower);
    for (String job : upperFirst) {
      boolean follows =
          step(job).after() instanceof Upstream after
              && !after.paused()
              && after.jobs().stream()
                  .allMatch(
                      up -> commits.getOrDefault(up, false) || after.hasNewCommit(up, catalog));
      commits.putIfAbsent(job, follows || isRunning(job));
    }
    return lower.stream().filter(job -> !commits.getOrDefault(job, false)).sorted().toList();
  }

  /** A failed or cancelled run above a step, which has stopped since the step last began. */
  Optional<JobEntry> stoppedAbove(String name) {
    Instant began = latestRun(name).map(JobEntry::submitted).orElse(Instant.MIN);
    return above(name)
        .flatMap(job -> latestRun(job).stream())
        .filter(run -> run.failure() != null && requireNonNull(run.ended()).isAfter(began))
        .findFirst();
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

  private Schedule step(String name) {
    return requireNonNull(steps.get(name));
  }

  private Optional<JobEntry> latestRun(String name) {
    return catalog.get(JobEntry.KEYSPACE, name);
  }
}
