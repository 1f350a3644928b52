package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.activity.DailyLimits.AHEAD;
import static dev.lanternfish.engine.activity.DailyLimits.LEAST_SHARE;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.spending.DailySpending.Deductions;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.DailyLimits;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Holds all the runs of a job to its budget. A run spends only up to a ceiling that it has written
 * a few seconds ahead, and its successors count that as spent until it reports less. Thread-safe.
 */
final class JobBudget implements DailyLimits.JobLimit {
  /** By epoch, for the runs that have not ended in order, or that lost a node. */
  record Ceilings(Map<Long, Amount> byEpoch) {
    static final Keyspace<Ceilings> KEYSPACE = Keyspace.of("job-ceilings", Ceilings.class);

    static Map<Long, Amount> of(CatalogView catalog, String job) {
      return new TreeMap<>(catalog.get(KEYSPACE, job).map(Ceilings::byEpoch).orElse(Map.of()));
    }
  }

  private static final int RENEWALS_AHEAD = 8;

  private final JobEntry job;
  private final Amount budget;

  /** What the run started with: the budget, less what the other runs were known to have spent. */
  private final Amount own;

  private Amount lost;
  private volatile Amount abandoned = Amount.ZERO;
  private Amount spent = Amount.ZERO;
  private Amount needed = Amount.ZERO;
  private Amount ahead;
  private Amount spentAtRenewal = Amount.ZERO;

  /** What it will soon spend. Quick answers leave too little outstanding to tell by that. */
  private Amount pace = Amount.ZERO;

  /** Lowered before the catalog, and raised after it. */
  private Amount ceiling = Amount.ZERO;

  private Amount recorded = Amount.ZERO;

  JobBudget(JobEntry job, ModelSettings.Budget given, CatalogView catalog) {
    this.job = job;
    budget = new Amount(given.calls(), given.tokens(), given.cost());
    own = limited(budget.minus(spentByOthers(job, Map.of())));
    ahead = leastAhead();
    lost = lostIn(catalog);
  }

  @Override
  public synchronized Deductions deductions(Amount left, Amount outstanding) {
    spent = own.minus(limited(left));
    needed = limited(outstanding);
    ahead = limited(outstanding).times(AHEAD).max(leastAhead()).max(pace);
    ceiling = ceiling.min(spent.plus(ahead.times(2)));
    return new Deductions(lost, own.minus(ceiling).max(lost));
  }

  @Override
  public void abandoned(Amount total) {
    abandoned = limited(total);
  }

  /** The ceiling to write, if the recorded one is far from it. */
  synchronized Optional<Amount> renewal(CatalogView catalog) {
    lost = lostIn(catalog);
    pace = spent.minus(spentAtRenewal).times(RENEWALS_AHEAD).max(share(pace, 0.5));
    Amount floor = spent.equals(spentAtRenewal) ? needed : Amount.ZERO;
    spentAtRenewal = spent;
    ahead = ahead.max(pace);
    Amount most = own.minus(lost).max(Amount.ZERO);
    // A crash must leave half of what is left, unless the run stands still for lack of more.
    Amount wanted = ahead.min(share(most.minus(spent), 0.5));
    Amount target = spent.plus(wanted.max(floor)).min(most);
    Amount least = spent.plus(share(wanted, 0.5).max(floor)).min(most);
    boolean off = !least.fits(ceiling) || !recorded.fits(spent.plus(ahead.times(AHEAD)));
    return off ? Optional.of(target.max(ceiling)) : Optional.empty();
  }

  /** Takes in what the job's batches have spent and given back, before the run spends again. */
  synchronized void recount(CatalogView catalog) {
    lost = lostIn(catalog);
  }

  /** See {@link JobBatches#budgetLeft}. */
  static Amount leftForBatches(CatalogView catalog, JobEntry job) {
    ModelSettings.Budget given =
        catalog.require(JobDefinition.KEYSPACE, job.name()).settings().models().budget();
    Map<Long, Amount> ceilings = Ceilings.of(catalog, job.name());
    ceilings.remove(JobEntry.BATCHES);
    return mostSpent(job, ceilings).values().stream()
        .reduce(new Amount(given.calls(), given.tokens(), given.cost()), Amount::minus);
  }

  static void reserveForBatches(CatalogView catalog, JobEntry job, Amount reserved) {
    if (job.state() != JobEntry.State.COMMITTED) {
      Map<Long, Amount> ceilings = Ceilings.of(catalog, job.name());
      ceilings.put(JobEntry.BATCHES, Amount.of(job.batchedInRuns()).plus(reserved));
      catalog.put(Ceilings.KEYSPACE, job.name(), new Ceilings(ceilings));
    }
  }

  /** Changes nothing once the run has lost the job. */
  void write(CatalogView catalog, Amount renewed) {
    if (job.held(catalog).isPresent()) {
      Map<Long, Amount> ceilings = Ceilings.of(catalog, job.name());
      ceilings.put(job.epoch(), renewed);
      catalog.put(Ceilings.KEYSPACE, job.name(), new Ceilings(ceilings));
    }
  }

  /** Takes the catalog that such a write has committed. */
  synchronized void written(CatalogView catalog) {
    if (job.held(catalog).isPresent()) {
      recorded = Ceilings.of(catalog, job.name()).getOrDefault(job.epoch(), Amount.ZERO);
      ceiling = recorded;
    }
  }

  /** Follows the run's last figures in their commit. What lost nodes held stays counted. */
  void release(CatalogView catalog) {
    Map<Long, Amount> ceilings = Ceilings.of(catalog, job.name());
    if (!(current(catalog).orElse(null) instanceof JobEntry now)
        || now.state() == JobEntry.State.COMMITTED) {
      return;
    }
    if (!abandoned.equals(Amount.ZERO)) {
      CallStats reported = now.spending().getOrDefault(job.epoch(), CallStats.ZERO);
      ceilings.put(job.epoch(), Amount.of(reported).plus(abandoned));
    } else if (ceilings.remove(job.epoch()) == null) {
      return;
    }
    catalog.put(Ceilings.KEYSPACE, job.name(), new Ceilings(ceilings));
  }

  private Optional<JobEntry> current(CatalogView catalog) {
    return catalog
        .get(JobEntry.KEYSPACE, job.name())
        .filter(now -> now.queryId().equals(job.queryId()));
  }

  private Amount lostIn(CatalogView catalog) {
    Amount others = spentByOthers(current(catalog).orElse(job), Ceilings.of(catalog, job.name()));
    return limited(others.minus(spentByOthers(job, Map.of()))).max(Amount.ZERO);
  }

  private Amount spentByOthers(JobEntry entry, Map<Long, Amount> ceilings) {
    Map<Long, Amount> most = mostSpent(entry, ceilings);
    most.remove(job.epoch());
    return most.values().stream().reduce(Amount.ZERO, Amount::plus);
  }

  private static Map<Long, Amount> mostSpent(JobEntry entry, Map<Long, Amount> ceilings) {
    Map<Long, Amount> most = new TreeMap<>(ceilings);
    entry.spending().forEach((epoch, used) -> most.merge(epoch, Amount.of(used), Amount::max));
    return most;
  }

  private Amount leastAhead() {
    return share(limited(budget), LEAST_SHARE);
  }

  private static Amount share(Amount whole, double part) {
    return new Amount(
        (long) (whole.calls() * part), (long) (whole.tokens() * part), whole.cost() * part);
  }

  /** Zero in whatever has no limit. */
  private Amount limited(Amount amount) {
    ModelSettings.Budget none = ModelSettings.Budget.UNLIMITED;
    return new Amount(
        budget.calls() == none.calls() ? 0 : amount.calls(),
        budget.tokens() == none.tokens() ? 0 : amount.tokens(),
        budget.cost() == none.cost() ? 0 : amount.cost());
  }
}
