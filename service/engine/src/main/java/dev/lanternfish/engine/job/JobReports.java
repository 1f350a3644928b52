package dev.lanternfish.engine.job;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * The figures that this coordinator has last shown of each job that it has seen running. While the
 * store takes no writes they are newer than the saved ones, and must outlast their holder.
 * Thread-safe.
 */
public final class JobReports {
  private final Map<String, JobEntry> shown = new HashMap<>();

  /** The stored jobs, with the figures that their holders report now or last did. */
  synchronized List<JobEntry> update(List<JobEntry> stored, List<JobEntry> reports) {
    Map<String, JobEntry> live =
        reports.stream()
            .collect(
                Collectors.toMap(
                    JobEntry::queryId,
                    report -> report,
                    BinaryOperator.maxBy(Comparator.comparingLong(JobEntry::epoch))));
    List<JobEntry> jobs =
        stored.stream()
            .map(
                job ->
                    job.isRunning()
                        ? job.updatedBy(live.getOrDefault(job.queryId(), lastKnown(job)))
                        : job)
            .map(this::noLessThanShown)
            .toList();
    Set<String> followed = Set.copyOf(shown.keySet());
    shown.clear();
    jobs.stream()
        .filter(job -> job.isRunning() || followed.contains(job.queryId()))
        .forEach(job -> shown.put(job.queryId(), job));
    return jobs;
  }

  /** A new holder may have begun from older figures. */
  private JobEntry noLessThanShown(JobEntry job) {
    return shown.get(job.queryId()) instanceof JobEntry last ? job.atLeast(last) : job;
  }

  private JobEntry lastKnown(JobEntry saved) {
    return shown.get(saved.queryId()) instanceof JobEntry last
            && last.isHeldBy(saved)
            && (last.progress().fraction() > saved.progress().fraction()
                || last.progress().calls().calls() > saved.progress().calls().calls())
        ? last
        : saved;
  }
}
