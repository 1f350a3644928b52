package dev.lanternfish.engine.job;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this coordinator's runs in step with the catalog: it runs exactly the jobs that name it as
 * their holder. It also takes over the jobs whose holders no longer claim them.
 */
public final class Jobs {
  /**
   * How often {@link #watchHolders} must be called, and {@link #reconcile} while it {@link
   * #hasOwnWork}.
   */
  public static final Duration INTERVAL = Duration.ofMillis(300);

  /**
   * A holder that has not known for this long that its catalog is the newest may have missed a
   * cancel, and pauses.
   */
  private static final Duration FRESHNESS = Duration.ofMillis(2500);

  private static final Duration PROBE_PAUSE = Duration.ofSeconds(1);

  static final int MAX_RUNNING = 1000;

  /** All commits wait while an edit is made, so one that is due for every job is made in parts. */
  private static final int JOBS_IN_A_COMMIT = 200;

  private static final Duration STOP_WAIT = Duration.ofSeconds(2);

  /** Long enough for nearly all replies, and for the next run to reach the rows of the rest. */
  private static final Duration RUN_OUT = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
  static final Method<Boolean, JobEntry[]> CLAIMS =
      new Method<>("jobs.claims", Boolean.class, JobEntry[].class, Coordinators.TIMEOUT);
  static final Method<Boolean, JobEntry[]> RUNNING =
      new Method<>("jobs.running", Boolean.class, JobEntry[].class, Coordinators.TIMEOUT);
  private static final Method<Boolean, JobEntry[]> CANCELS =
      new Method<>("jobs.cancels", Boolean.class, JobEntry[].class, Coordinators.TIMEOUT);
  static final Method<String, Boolean> CHANGED =
      new Method<>("jobs.changed", String.class, Boolean.class, Duration.ofSeconds(5));

  /** The runs that still held their jobs in the newest catalog at some time. */
  private record Vouched(long nanos, Set<String> runs) {}

  private final Services services;
  private final Map<String, JobRun> runs = new ConcurrentHashMap<>();
  private final QueryCancels cancels;
  private final ProgressSaver saver = new ProgressSaver(this::saveProgress);
  private final Takeovers takeovers = new Takeovers(System::nanoTime);
  private volatile long confirmedNanos = System.nanoTime() - FRESHNESS.toNanos();
  private volatile Vouched vouched = new Vouched(confirmedNanos, Set.of());

  /** When it last heard of a change that it could not read. */
  private volatile long doubtedNanos = confirmedNanos;

  private long listedVersion = -1;
  private List<JobEntry> running = List.of();
  private volatile boolean closed;

  public Jobs(Services services) {
    this.services = services;
    cancels = new QueryCancels(services.catalog());
    services.audit().spareRuns(JobEntry::liveRuns);
    services.admission().keepPlacesFor(this::underWay, this::savePlaces);
    services.tracker().onCancel(cancels::note);
    services.coordinators().answer(CLAIMS, _ -> reachesStore() ? running() : new JobEntry[0]);
    services.coordinators().answer(RUNNING, _ -> shown());
    services.coordinators().answer(CANCELS, _ -> cancels.unrecorded());
    services.coordinators().answer(CHANGED, this::applyChange);
  }

  /** Reads the catalog, stops the runs that lost their jobs, and starts those that are missing. */
  public void reconcile() {
    long asked = System.nanoTime();
    services.catalog().snapshot();
    apply();
    confirmedNanos = asked;
    cancels.record();
  }

  /** Acts on the newest catalog that this coordinator has. */
  public synchronized void apply() {
    List<JobEntry> held = runningJobs().stream().filter(this::isOurs).toList();
    Map<String, JobEntry> byName = Maps.uniqueIndex(held, JobEntry::name);
    for (JobRun run : runs.values()) {
      if (!(byName.get(run.job().name()) instanceof JobEntry job && job.isHeldBy(run.job()))) {
        run.stop(JobEntry.superseded());
        if (!closed || !goesOn(run.job())) {
          run.abortCalls();
        }
        if (!run.isAlive()) {
          runs.remove(run.job().name());
        }
      }
    }
    if (!closed) {
      held.forEach(this::ensureRunning);
    }
  }

  private boolean goesOn(JobEntry job) {
    return runningJobs().stream().anyMatch(now -> now.queryId().equals(job.queryId()));
  }

  /** Whether it has a job to run, or a cancel to record. */
  public boolean hasOwnWork() {
    return !runs.isEmpty()
        || cancels.unrecorded().length > 0
        || runningJobs().stream().anyMatch(this::isOurs);
  }

  /** On any coordinator. */
  public boolean anyIsRunning() {
    return !runningJobs().isEmpty();
  }

  /** Whether a {@link #reconcile} that began in the last while has ended. */
  public boolean wasReconciledWithin(Duration time) {
    return System.nanoTime() - confirmedNanos < time.toNanos();
  }

  /** Whether runs will soon pause, since the store has been slow to answer. */
  public boolean awaitsConfirmation() {
    return !runs.isEmpty() && !wasReconciledWithin(INTERVAL.multipliedBy(2));
  }

  /**
   * Keeps the calls going while the store does not answer.
   *
   * @param newest no coordinator had a later one when it was asked, and its revocations are
   *     enforced
   */
  public synchronized void confirmBy(CatalogSnapshot newest, long askedNanos) {
    apply();
    if (askedNanos - vouched.nanos() > 0) {
      var catalog = new CatalogView(newest);
      vouched =
          new Vouched(
              askedNanos,
              runs.values().stream()
                  .map(JobRun::job)
                  .filter(job -> job.held(catalog).isPresent())
                  .map(JobEntry::run)
                  .collect(Collectors.toSet()));
    }
  }

  /** Asks other holders about their jobs, and takes over those that are no longer claimed. */
  public void watchHolders() {
    Coordinators coordinators = services.coordinators();
    List<JobEntry> others = runningJobs().stream().filter(job -> !isOurs(job)).toList();
    others.stream().map(JobEntry::holder).distinct().forEach(this::askForClaims);
    if (anyIsRunning()) {
      Sets.difference(coordinators.peers(), Set.of(coordinators.self()))
          .forEach(
              peer ->
                  coordinators
                      .ask(peer, CANCELS, true)
                      .thenAccept(theirs -> theirs.ifPresent(cancels::adopt)));
    }
    // While the store is down nobody claims a job, and that is no holder's fault. To a
    // coordinator that is cut off, every holder seems dead.
    if (closed || !wasReconciledWithin(FRESHNESS) || !reachesStore() || coordinators.isCutOff()) {
      takeovers.excuseLiveHolders();
      return;
    }
    List<JobEntry> due =
        takeovers.due(others, new Takeovers.View(coordinators.isLeader(), coordinators.peers()));
    if (!due.isEmpty()) {
      takeOver(due);
    }
  }

  /** Saves the figures of the running jobs, for the coordinator that may have to take them over. */
  public void saveProgress() {
    editEach(liveRuns(), JobRun::saveProgress);
  }

  private <T> void editEach(List<T> jobs, BiConsumer<T, CatalogView> edit) {
    for (List<T> some : Lists.partition(jobs, JOBS_IN_A_COMMIT)) {
      Edit all = catalog -> some.forEach(job -> edit.accept(job, catalog));
      services.catalog().commit(all::changeOf);
    }
  }

  /** Keeps the recorded ceilings of the jobs with budgets a few seconds ahead of their spending. */
  public void renewBudgets() {
    var cached = new CatalogView(services.catalog().cached());
    Map<JobBudget, Amount> due = new HashMap<>();
    liveRuns()
        .forEach(
            run ->
                run.budget().renewal(cached).ifPresent(ceiling -> due.put(run.budget(), ceiling)));
    if (!due.isEmpty()) {
      Edit renew = catalog -> due.forEach((budget, ceiling) -> budget.write(catalog, ceiling));
      var committed = new CatalogView(services.catalog().commit(renew::changeOf));
      due.keySet().forEach(budget -> budget.written(committed));
    }
  }

  public void deleteUnusedFilesSoon() {
    JobFiles.deleteUnusedSoon(services);
  }

  public void deleteUnusedFiles() {
    JobFiles.deleteUnused(services);
  }

  /** Stops this coordinator's runs, and leaves their jobs to be taken over. */
  public void close() {
    runs.values().forEach(JobRun::abortCalls);
    stopRuns();
  }

  /** Waits for those whose open requests are not left to run out. */
  private void stopRuns() {
    synchronized (this) {
      closed = true;
    }
    runs.values().forEach(run -> run.stopForSuccessor(RUN_OUT));
    runs.values().stream()
        .filter(run -> !run.isRunningOut())
        .forEach(run -> run.awaitEnd(STOP_WAIT));
  }

  /**
   * Runs no more jobs here, and gives those that it holds to another coordinator. The runs stop
   * first. Returns whether their open requests have had their time too.
   */
  public boolean handOver(Peer successor) {
    stopRuns();
    List<JobEntry> held = runningJobs().stream().filter(this::isOurs).toList();
    if (held.isEmpty()) {
      return runs.values().stream().noneMatch(JobRun::isRunningOut);
    }
    cancels.record();
    editEach(held, (job, catalog) -> move(catalog, lastReport(job), successor));
    LOG.info("Handed {} jobs over to {}", held.size(), successor);
    announce(held.getFirst().runningOn(successor));
    return false;
  }

  /** A run that has ended has saved its figures itself. */
  private JobEntry lastReport(JobEntry job) {
    return runs.get(job.name()) instanceof JobRun run && run.isAlive() && job.isHeldBy(run.job())
        ? run.report()
        : job;
  }

  /** The jobs that the user may see, with their holders' latest figures. */
  public static List<JobEntry> list(StatementScope scope, JobReports shown) {
    Services services = scope.services();
    List<JobEntry> reports =
        services.coordinators().askAll(RUNNING, true).stream().flatMap(Arrays::stream).toList();
    List<JobEntry> stored = JobEntry.allRuns(new CatalogView(services.catalog().cached())).toList();
    Principal viewer = scope.sessionUser();
    return shown.update(stored, reports).stream()
        .filter(job -> viewer.oversees(job.user()))
        .toList();
  }

  public static String sql(StatementScope scope, JobEntry job) {
    var catalog = new CatalogView(scope.services().catalog().cached());
    return FormerStatement.of(catalog, job)
        .or(() -> catalog.get(JobDefinition.KEYSPACE, job.name()).map(JobDefinition::sql))
        .orElse("");
  }

  void requireRoom() {
    if (runningJobs().size() >= MAX_RUNNING) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "at most " + MAX_RUNNING + " jobs can run at once");
    }
  }

  /** The latest figures that this coordinator has heard. */
  Progress progress(JobEntry job) {
    JobRun run = runs.get(job.name());
    return run != null && job.isHeldBy(run.job()) ? run.progress() : takeovers.progress(job);
  }

  /**
   * Has a job's holder act on a committed change now. If it cannot read the change, or does not
   * answer in time, its hold is no longer fresh, so its spending stops with its leases.
   */
  void announce(JobEntry job) {
    services.coordinators().ask(job.holder(), CHANGED, job.name()).join();
  }

  private boolean applyChange(String name) {
    JobRun before = runs.get(name);
    long told = System.nanoTime();
    try {
      reconcile();
    } catch (SqlException e) {
      doubtedNanos = told;
      throw e;
    }
    if (before != null && runningJobs().stream().noneMatch(job -> job.isHeldBy(before.job()))) {
      before.awaitEnd(STOP_WAIT);
    }
    return true;
  }

  /** A new run waits for the last one to end, since they share a statement id. */
  private void ensureRunning(JobEntry job) {
    JobRun last = runs.get(job.name());
    if (last != null && last.isAlive()) {
      return;
    }
    var catalog = new CatalogView(services.catalog().cached());
    // The last run may have ended the job since it was listed.
    if (job.held(catalog).isPresent() && !cancels.isCancelled(job, catalog)) {
      runs.put(
          job.name(),
          new JobRun(
              services,
              last != null && job.isHeldBy(last.job()) ? job.updatedBy(last.report()) : job,
              catalog.require(JobDefinition.KEYSPACE, job.name()),
              () -> isFresh(job)));
    }
  }

  private void takeOver(List<JobEntry> jobs) {
    jobs.forEach(
        job ->
            LOG.info("Taking over job {} ({}) from {}", job.name(), job.queryId(), job.holder()));
    Peer self = services.coordinators().self();
    editEach(jobs, (seen, catalog) -> move(catalog, seen, self));
    reconcile();
  }

  /** Starts the job's next epoch on that holder, unless the one that was seen has ended. */
  private static void move(CatalogView catalog, JobEntry seen, Peer holder) {
    seen.held(catalog)
        .map(now -> now.updatedBy(seen).runningOn(holder))
        .ifPresent(moved -> catalog.put(JobEntry.KEYSPACE, moved.name(), moved));
  }

  private void askForClaims(Peer holder) {
    long asked = System.nanoTime();
    services
        .coordinators()
        .ask(holder, CLAIMS, true)
        .thenAccept(
            claims -> {
              if (claims.isPresent()) {
                takeovers.answered(holder, List.of(claims.get()));
              } else if (System.nanoTime() - asked < INTERVAL.toNanos()) {
                takeovers.refused(holder);
              }
            });
  }

  List<JobRun> liveRuns() {
    return runs.values().stream().filter(JobRun::isAlive).toList();
  }

  private JobEntry[] running() {
    return liveRuns().stream().map(JobRun::report).toArray(JobEntry[]::new);
  }

  private JobEntry[] shown() {
    if (liveRuns().isEmpty() || !reachesStore() || !saver.saveRecent()) {
      return running();
    }
    var catalog = new CatalogView(services.catalog().cached());
    return liveRuns().stream()
        .map(
            run ->
                run.job()
                    .held(catalog)
                    .map(saved -> saved.withNewsOf(run.progress()))
                    .orElseGet(run::report))
        .toArray(JobEntry[]::new);
  }

  private boolean isFresh(JobEntry job) {
    Vouched last = vouched;
    return !closed
        && (isRecent(confirmedNanos)
            || (isRecent(last.nanos()) && last.runs().contains(job.run())));
  }

  private boolean isRecent(long knownNanos) {
    return knownNanos - doubtedNanos > 0 && System.nanoTime() - knownNanos < FRESHNESS.toNanos();
  }

  /**
   * A store that answers slowly is slow for the others too, so it is no reason to give up a job.
   */
  private boolean reachesStore() {
    return services.catalog().reachedStoreWithin(FRESHNESS);
  }

  /**
   * A follower reads the catalog through its leader, so it learns only here that it can run jobs.
   */
  public void probeStore() {
    if (anyIsRunning() && !services.catalog().reachedStoreWithin(PROBE_PAUSE)) {
      try {
        services.catalog().checkStore();
      } catch (SqlException e) {
        LOG.debug("this coordinator claims no job while it cannot reach the store", e);
      }
    }
  }

  private boolean isOurs(JobEntry job) {
    return job.holder().equals(services.coordinators().self());
  }

  /** The leader must know of a job's place before the job's coordinator can be lost with it. */
  private void savePlaces() {
    try {
      saveProgress();
      Coordinators coordinators = services.coordinators();
      coordinators.leader().ifPresent(leader -> coordinators.ask(leader, CHANGED, "").join());
    } catch (SqlException e) {
      LOG.debug("a job's place will be saved with its progress", e);
    }
  }

  /** The running jobs whose saved progress shows that they were given a place, by query id. */
  private Map<String, Workload> underWay() {
    var catalog = new CatalogView(services.catalog().cached());
    Map<String, Workload> jobs = new HashMap<>();
    for (JobEntry job : runningJobs()) {
      if (job.progress().placed()) {
        jobs.put(job.queryId(), ResourceGroup.workloadOf(catalog, job.user(), true));
      }
    }
    return jobs;
  }

  synchronized List<JobEntry> runningJobs() {
    CatalogSnapshot latest = services.catalog().cached();
    if (latest.version() != listedVersion) {
      running =
          new CatalogView(latest)
              .list(JobEntry.KEYSPACE).stream().filter(JobEntry::isRunning).toList();
      listedVersion = latest.version();
    }
    return running;
  }
}
