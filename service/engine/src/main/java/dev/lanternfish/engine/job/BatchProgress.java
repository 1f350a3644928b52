package dev.lanternfish.engine.job;

import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.engine.batch.Rounds.Round;
import dev.lanternfish.planner.explain.SiteEstimate;

/**
 * The share of a plan's answers that its batches have given. The planner's estimates only weigh the
 * rounds: a round's own inputs have been counted, and repeats or stored answers may make them few.
 */
final class BatchProgress {
  private final DeadlinePlan plan;
  private double earlierRounds;
  private double thisRound;

  BatchProgress(DeadlinePlan plan) {
    this.plan = plan;
  }

  void begin(Round round) {
    earlierRounds += thisRound;
    double all = plan.estimates().stream().mapToDouble(SiteEstimate::calls).sum();
    double own =
        plan.estimates().stream()
            .filter(each -> round.routes().containsKey(each.site().id()))
            .mapToDouble(SiteEstimate::calls)
            .sum();
    thisRound = all > 0 ? own / all : 1.0 / plan.rounds().size();
  }

  /** Given the figures of the present round. */
  double with(long answers, long inputs) {
    return earlierRounds + thisRound * answers / Math.max(1, inputs);
  }
}
