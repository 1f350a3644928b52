package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.activity.BatchSpending;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.audit.PostedRecords;
import dev.lanternfish.engine.batch.BatchBuyers;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.batch.DeadlinePlan;
import dev.lanternfish.net.Peer;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.planner.explain.CallReport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Jobs as the buyers of batches. Their batches spend as if they were one more run. */
public final class JobBatches implements BatchBuyers {
  private static final Duration RECORDS_KEPT = Duration.ofDays(3);

  /** In a record of a user who has been dropped, so that no namesake sees it. */
  private static final long NOBODY = -1;

  private final Supplier<Set<Peer>> liveCoordinators;

  public JobBatches(Supplier<Set<Peer>> liveCoordinators) {
    this.liveCoordinators = liveCoordinators;
  }

  /** A large job has hundreds of batches, which would fill the catalog if they stayed with it. */
  public static void forgetOld(CatalogView catalog) {
    Instant oldest = Instant.now().minus(RECORDS_KEPT);
    for (JobEntry job : catalog.list(JobEntry.KEYSPACE)) {
      if (job.ended() instanceof Instant ended && ended.isBefore(oldest)) {
        BatchOrder.forget(catalog, job.queryId());
      }
    }
  }

  @Override
  public BatchBuyers.Standing standing(CatalogView catalog, BatchOrder order) {
    if (!(job(catalog, order).orElse(null) instanceof JobEntry job)) {
      return BatchBuyers.Standing.DROPPED;
    }
    if (!job.isRunning()) {
      return BatchBuyers.Standing.STOPPED;
    }
    return BatchSpending.room(catalog, payer(catalog, order))
        .filter(
            room ->
                room.overdrawn()
                    || order.models().values().stream().anyMatch(DeadlinePlan::isUnpriced))
        .map(_ -> BatchBuyers.Standing.LIMITED)
        .orElse(BatchBuyers.Standing.RUNNING);
  }

  @Override
  public boolean hasLiveRun(CatalogView catalog, BatchOrder order) {
    return job(catalog, order)
        .filter(
            job -> job.epoch() == order.epoch() && liveCoordinators.get().contains(job.holder()))
        .isPresent();
  }

  @Override
  public Instant deadline(CatalogView catalog, BatchOrder order) {
    return job(catalog, order).map(JobEntry::deadline).map(Deadline::at).orElse(Instant.EPOCH);
  }

  @Override
  public BatchBuyers.Allowance allowance(CatalogView catalog, BatchOrder order, Amount reserved) {
    Amount whole = JobBudget.leftForBatches(catalog, job(catalog, order).orElseThrow());
    Amount free = whole.minus(reserved);
    return BatchSpending.room(catalog, payer(catalog, order))
        .map(
            room ->
                new BatchBuyers.Allowance(
                    whole.costingAtMost(room.whole()), free.costingAtMost(room.free())))
        .orElseGet(() -> new BatchBuyers.Allowance(whole, free));
  }

  @Override
  public void bill(CatalogView catalog, BatchOrder order, String model, CallStats bill) {
    job(catalog, order)
        .ifPresent(job -> catalog.put(JobEntry.KEYSPACE, job.name(), job.billedForBatches(bill)));
    Workload payer = payer(catalog, order);
    long salt =
        payer.user().equals(order.statement().user())
            ? order.statement().models().userSalt()
            : RoleEntry.saltOf(catalog, payer.user());
    BatchSpending.bill(catalog, payer, salt, model, bill);
    if (job(catalog, order).filter(JobEntry::isRunning).isEmpty() && !bill.equals(CallStats.ZERO)) {
      PostedRecords.post(catalog, recordOf(catalog, order, payer.user(), salt, model, bill));
    }
  }

  /** For a bill that no run's record will have. */
  private static AuditRecord recordOf(
      CatalogView catalog, BatchOrder order, String user, long salt, String model, CallStats bill) {
    Optional<JobDefinition> definition =
        job(catalog, order).flatMap(job -> catalog.get(JobDefinition.KEYSPACE, job.name()));
    return new AuditRecord(
            AuditRecord.Event.STATEMENT,
            user,
            salt == RoleEntry.saltOf(catalog, user) ? RoleEntry.idOf(catalog, user) : NOBODY)
        .with(Field.QUERY_ID, order.statement().id())
        .with(Field.JOB, order.job())
        .with(Field.SQL, "-- a batch that was billed after its job's run")
        .with(
            Field.QUERY_TAG,
            definition.map(job -> job.settings().get(Setting.QUERY_TAG)).orElse(null))
        .with(Field.MODELS, List.of(model))
        .with(Field.STATE, QueryInfo.State.FINISHED)
        .with(Field.STARTED_AT, order.surveyedAt())
        .with(Field.ENDED_AT, Instant.now())
        .with(Field.CALLS, bill.calls())
        .with(Field.INPUT_TOKENS, bill.inputTokens())
        .with(Field.OUTPUT_TOKENS, bill.outputTokens())
        .with(Field.COST, bill.cost());
  }

  @Override
  public void reserve(CatalogView catalog, BatchOrder order, Amount reserved) {
    job(catalog, order).ifPresent(job -> JobBudget.reserveForBatches(catalog, job, reserved));
    BatchSpending.reserve(catalog, order.statement().id(), payer(catalog, order), reserved.cost());
  }

  /** Since the order, the job may have been handed on, or its user moved to another group. */
  private static Workload payer(CatalogView catalog, BatchOrder order) {
    Workload ordered = order.statement().workload();
    String user = job(catalog, order).map(JobEntry::user).orElse(ordered.user());
    return ResourceGroup.workloadOf(catalog, user, ordered.job());
  }

  /** What WAIT FOR JOB says of a committed job's deadline. */
  static List<Notice> notices(CatalogView catalog, JobEntry job) {
    if (!(job.deadline() instanceof Deadline deadline)) {
      return List.of();
    }
    List<BatchEntry> batches = BatchEntry.ofJob(catalog, job.queryId());
    List<String> remarks = new ArrayList<>(deadline.remarks());
    batches.stream()
        .filter(batch -> batch.refusal() != null)
        .map(
            batch ->
                "bought calls live that gateway \"%s\" did not answer in a batch: %s"
                    .formatted(batch.gateway(), batch.refusal()))
        .distinct()
        .forEach(remarks::add);
    long twice = mostPaidTwice(catalog, job, batches);
    if (twice > 0) {
      remarks.add(
          "may have paid twice for %d inputs, since a cancel was not confirmed in time: see system.batches"
              .formatted(twice));
    }
    if (job.isLate(Instant.now())) {
      remarks.add(
          "was late: it missed its deadline by "
              + CallReport.duration(
                  Deadline.seconds(Duration.between(deadline.at(), requireNonNull(job.ended())))));
    }
    return remarks.stream()
        .map(remark -> Notice.of("job \"" + job.name() + "\" " + remark))
        .toList();
  }

  /**
   * An input is paid for twice only if an abandoned batch answered it, and the job also bought it
   * live. It does not buy those whose answers come before it reaches them.
   */
  private static long mostPaidTwice(CatalogView catalog, JobEntry job, List<BatchEntry> batches) {
    long answeredLate = 0;
    boolean oneInputACall = true;
    for (BatchEntry batch : batches) {
      if (batch.demand() == BatchEntry.Demand.ABANDONED) {
        boolean known = batch.receipt() != null || batch.hasEnded();
        answeredLate += known ? batch.paidTwice() : batch.file().inputs();
        Model model = batch.order(catalog).model(batch.file());
        oneInputACall &= model.kind() == Model.Kind.CHAT && model.packRows() == 1;
      }
    }
    long liveCalls = job.progress().calls().minus(job.batched()).calls();
    return oneInputACall ? Math.min(answeredLate, liveCalls) : answeredLate;
  }

  /** Empty once it has been dropped, or its schedule has started the next run. */
  public static Optional<JobEntry> job(CatalogView catalog, BatchOrder order) {
    return catalog
        .get(JobEntry.KEYSPACE, order.job())
        .filter(job -> job.queryId().equals(order.statement().id()));
  }
}
