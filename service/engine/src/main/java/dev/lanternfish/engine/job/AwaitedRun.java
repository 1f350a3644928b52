package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The run of a schedule that WAIT FOR JOB means: the one to which the runs above it were leading
 * when the wait began. It follows them down the pipeline, so later ticks do not prolong the wait.
 */
final class AwaitedRun {
  private final String name;

  /** For each step, the query id of its latest run when the steps above it had ended. */
  private final Map<String, Optional<String>> earlier = new HashMap<>();

  /** The same for the run that follows those, or for the latest one if none is coming. */
  private final Map<String, Optional<String>> chosen = new HashMap<>();

  private final Set<String> ended = new HashSet<>();

  /** A run above that was seen to fail, which a later one may since have replaced. */
  private Optional<JobEntry> failed = Optional.empty();

  AwaitedRun(String name) {
    this.name = name;
  }

  /**
   * Whether that run has yet to begin. Each catalog must be newer than the last, and have the
   * schedule.
   *
   * @throws SqlException if no run will come
   */
  boolean isToCome(CatalogView catalog) {
    var pipeline = new Pipeline(catalog);
    if (pipeline.step(name).isPaused()) {
      if (pipeline.latestRun(name).isEmpty()) {
        throw new SqlException(
            SqlState.QUERY_CANCELED, "job \"" + name + "\" was paused before its first run");
      }
      return false;
    }
    pipeline.upperFirst(List.of(name)).forEach(step -> advance(catalog, pipeline, step));
    if (!chosen.containsKey(name)) {
      return true;
    }
    if (Objects.equals(chosen.get(name), earlier.get(name))) {
      refuseIfHeld(pipeline);
    }
    if (pipeline.latestRun(name).isPresent()) {
      return false;
    }
    // Its first run follows later ones above.
    earlier.clear();
    chosen.clear();
    ended.clear();
    failed = Optional.empty();
    return true;
  }

  private void advance(CatalogView catalog, Pipeline pipeline, String step) {
    if (ended.contains(step) || !ended.containsAll(pipeline.step(step).follows())) {
      return;
    }
    Optional<String> latest = pipeline.latestRun(step).map(JobEntry::queryId);
    if (!chosen.containsKey(step)
        && earlier.computeIfAbsent(step, _ -> latest).equals(latest)
        && pipeline.hasCommitsToFollow(step)
        && pipeline.stoppedAbove(step).isEmpty()) {
      return;
    }
    if (!chosen.computeIfAbsent(step, _ -> latest).equals(latest) || !pipeline.isRunning(step)) {
      ended.add(step);
      if (failed.isEmpty() && !step.equals(name)) {
        failed =
            chosen
                .getOrDefault(step, latest)
                .flatMap(id -> catalog.get(Schedule.RUNS, Keyspace.path(step, id)))
                .or(() -> pipeline.latestRun(step))
                .filter(run -> run.failure() != null);
      }
    }
  }

  /** A run that was started by hand below a failure can still be waited for. */
  private void refuseIfHeld(Pipeline pipeline) {
    if (pipeline.stoppedAbove(name).or(() -> failed).orElse(null) instanceof JobEntry stopped
        && (pipeline.hasCommitsToFollow(name)
            || pipeline
                .latestRun(name)
                .filter(run -> !requireNonNull(stopped.ended()).isAfter(run.submitted()))
                .isEmpty())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "job \"%s\" did not run, since job \"%s\" %s"
              .formatted(name, stopped.name(), Pipeline.end(stopped)));
    }
  }
}
