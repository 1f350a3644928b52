package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The manual's rules for pipelines, done the plain way: each commit leaves a token with each
 * follower, and a run takes them all. A statement's method returns its SQLSTATE, or {@link #OK}.
 */
final class PipelineModel {
  static final String OK = "ok";

  private static final int NEVER = Integer.MAX_VALUE;

  static final class Step {
    /** Empty if it has ticks. */
    List<String> after = List.of();

    final Set<String> tokens = new HashSet<>();

    /** The steps above that have begun a run while it waited, with how many they had begun then. */
    final Map<String, Integer> gaveWayTo = new TreeMap<>();

    int runs;
    boolean paused;
    int statement;
    int lastPolledYear = -1;
    JobEntry.@Nullable State state;
    int runsStatement;
  }

  final Map<String, Step> steps = new TreeMap<>();
  int year;
  int unsentNotices;

  Step step(String name) {
    return requireNonNull(steps.get(name), name);
  }

  boolean isRunning(String name) {
    return step(name).state == JobEntry.State.RUNNING;
  }

  private boolean hasStopped(String name) {
    return step(name).state == JobEntry.State.FAILED
        || step(name).state == JobEntry.State.CANCELLED;
  }

  private boolean follows(String lower, String upper) {
    return step(lower).after.stream().anyMatch(job -> job.equals(upper) || follows(job, upper));
  }

  private boolean isOwed(String name) {
    Step step = step(name);
    return !step.after.isEmpty()
        && !step.paused
        && !isRunning(name)
        && step.tokens.containsAll(step.after)
        && above(name).noneMatch(this::hasStopped);
  }

  private boolean isReady(String name) {
    return isOwed(name)
        && above(name)
            .filter(this::isRunning)
            .allMatch(job -> step(name).gaveWayTo.getOrDefault(job, NEVER) < step(job).runs);
  }

  private Stream<String> above(String name) {
    return steps.keySet().stream().filter(job -> follows(name, job));
  }

  /** After a failure, the steps below wait for a new commit, as if they had never waited. */
  private void noteBelow(String name) {
    for (String lower : steps.keySet().stream().filter(job -> follows(job, name)).toList()) {
      if (hasStopped(name)) {
        step(lower).tokens.remove(name);
        step(lower).gaveWayTo.clear();
      } else if (isOwed(lower)) {
        step(lower).gaveWayTo.putIfAbsent(name, step(name).runs + 1);
      }
    }
  }

  boolean mayStart(String name) {
    Step step = step(name);
    return step.after.isEmpty()
        ? !step.paused && !isRunning(name) && step.lastPolledYear != year
        : isReady(name);
  }

  void start(String name) {
    Step step = step(name);
    noteBelow(name);
    step.runs++;
    step.gaveWayTo.clear();
    step.state = JobEntry.State.RUNNING;
    step.runsStatement = step.statement;
    step.tokens.clear();
  }

  void commit(String name) {
    step(name).state = JobEntry.State.COMMITTED;
    steps.values().stream()
        .filter(step -> step.after.contains(name))
        .forEach(step -> step.tokens.add(name));
  }

  void fail(String name) {
    step(name).state = JobEntry.State.FAILED;
    unsentNotices++;
  }

  String submit(String name, List<String> after, int statement) {
    String verdict = after.contains(name) ? "42P17" : OK;
    if (verdict.equals(OK)) {
      var step = new Step();
      step.after = after;
      step.statement = statement;
      steps.put(name, step);
    }
    return verdict;
  }

  String follow(String name, List<String> after) {
    if (after.stream().anyMatch(job -> job.equals(name) || follows(job, name))) {
      return "42P17";
    }
    step(name).after = after;
    step(name).tokens.retainAll(after);
    step(name).gaveWayTo.clear();
    return OK;
  }

  String replaceStatement(String name, int statement) {
    step(name).statement = statement;
    return OK;
  }

  String run(String name) {
    if (steps.keySet().stream()
        .filter(job -> job.equals(name) || follows(job, name))
        .anyMatch(job -> isRunning(job) || isReady(job))) {
      return "55006";
    }
    step(name).paused = false;
    start(name);
    return OK;
  }

  String cancel(String name) {
    step(name).paused = true;
    step(name).gaveWayTo.clear();
    if (isRunning(name)) {
      step(name).state = JobEntry.State.CANCELLED;
    }
    return OK;
  }

  String resume(String name) {
    Step step = step(name);
    if (hasStopped(name) && step.runsStatement == step.statement) {
      noteBelow(name);
      step.state = JobEntry.State.RUNNING;
    } else if (!step.paused) {
      return step.state == null ? "42704" : "55000";
    }
    step.paused = false;
    return OK;
  }

  String drop(String name) {
    if (steps.keySet().stream().anyMatch(job -> follows(job, name))) {
      return "2BP01";
    }
    if (isRunning(name)) {
      return "55000";
    }
    steps.remove(name);
    steps.values().forEach(step -> step.gaveWayTo.replace(name, 0));
    return OK;
  }
}
