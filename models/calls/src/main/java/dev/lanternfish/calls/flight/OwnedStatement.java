package dev.lanternfish.calls.flight;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.Homes;
import dev.lanternfish.calls.request.Fusion;
import dev.lanternfish.calls.request.QueueHost;
import dev.lanternfish.calls.request.RemoteModel;
import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.send.Senders;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Holdup;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One statement at one owner, for as long as its account lasts. */
final class OwnedStatement implements Account.Spender {
  /** An empty queue that is fed more often than this only means that the scan is slow. */
  private static final long DRY_AFTER = MILLISECONDS.toNanos(200);

  /** What all of an owner's statements use. */
  record Services(
      Loop loop,
      Flusher flusher,
      AnswerStore storage,
      VectorSpaces vectorSpaces,
      Homes homes,
      Shortfalls shortfalls,
      Senders senders,
      InputReader inputs,
      Membership membership,
      Function<Model, RemoteModel> remoteModels) {
    AnswerServices answers() {
      return new AnswerServices(loop, flusher, storage, vectorSpaces, homes);
    }
  }

  private final Services services;
  private final Account account;
  private final CallBudget.Share share;
  private final Rounds rounds;
  private final Runnable onEnd;
  private final Map<CallSite, OwnedSite> sites = new LinkedHashMap<>();
  private final Map<Model, StatementAnswers> answers = new LinkedHashMap<>();
  private final Map<Model, Fusion> fusions = new HashMap<>();
  private final Set<InboundLane> lanes = new LinkedHashSet<>();
  private @Nullable SqlException failure;
  private long fedAt;

  OwnedStatement(Services services, Account account, CallBudget.Share share, Runnable onEnd) {
    this.services = services;
    this.account = account;
    this.share = share;
    this.onEnd = onEnd;
    rounds = new Rounds(services.flusher(), account.statement().workload().job());
    fedAt = services.loop().nanos();
    share.onDrained(() -> answers.values().forEach(each -> services.flusher().soon(each.searches)));
  }

  /** Gives the lane its site, or tells it that the statement has failed. */
  void attach(InboundLane lane) {
    if (failure != null) {
      lane.fail(failure);
    } else {
      lanes.add(lane);
      lane.attach(sites.computeIfAbsent(lane.callSite, this::open));
    }
  }

  void forget(InboundLane lane) {
    lanes.remove(lane);
  }

  void poolsChanged() {
    sites.forEach(
        (site, owned) -> owned.queue().use(services.membership().routes(site.model().pool())));
  }

  private OwnedSite open(CallSite site) {
    StatementAnswers stored =
        answers.computeIfAbsent(
            site.model(),
            model -> new StatementAnswers(services.answers(), account.statement(), share, model));
    report(site, Holdup.Kind.LOADING, stored::isLoading);
    report(site, Holdup.Kind.STALLING, services.membership()::isStalling);
    Precedent precedent = new Precedent();
    var queue =
        new SiteQueue(
            services.loop(),
            account,
            site,
            services.membership().routes(site.model().pool()),
            services.senders(),
            services.inputs(),
            services.remoteModels(),
            fusions.computeIfAbsent(site.model(), _ -> new Fusion(services.loop())),
            new SiteHost(site, stored, precedent));
    return new OwnedSite(
        queue,
        account.tally(site),
        stored,
        new SearchPages(stored, services.flusher()),
        precedent,
        account.statement().models().deferral().survey() instanceof Deferral.Survey survey
                && survey.routes().containsKey(site.id())
            ? new SiteSurvey(services.shortfalls(), survey, site, queue)
            : null,
        share,
        rounds,
        account.statement().models().cache() != ModelSettings.Cache.OFF,
        now -> fedAt = now,
        this::fail);
  }

  private void report(CallSite site, Holdup.Kind kind, BooleanSupplier applies) {
    var holdup = Optional.of(new Holdup(kind, services.membership().self().name()));
    account.tally(site).watchHoldups(() -> holdup.filter(_ -> applies.getAsBoolean()));
  }

  @Override
  public long demand() {
    return sites.values().stream().mapToLong(site -> site.queue().demand()).sum();
  }

  @Override
  public void resume() {
    sites.values().forEach(site -> site.queue().resume());
  }

  @Override
  public void fail(SqlException error) {
    if (failure == null) {
      failure = error;
      for (InboundLane lane : lanes) {
        lane.fail(error);
        lane.detach();
      }
      lanes.clear();
    }
  }

  /** Requests that another live statement shares go on. */
  @Override
  public void end() {
    lanes.forEach(InboundLane::detach);
    lanes.clear();
    answers.values().forEach(StatementAnswers::close);
    sites.values().forEach(site -> site.queue().close(InFlightCall::heirOf));
    onEnd.run();
  }

  private final class SiteHost implements QueueHost {
    private final CallSite site;
    private final StatementAnswers stored;
    private final Precedent precedent;

    SiteHost(CallSite site, StatementAnswers stored, Precedent precedent) {
      this.site = site;
      this.stored = stored;
      this.precedent = precedent;
    }

    @Override
    public boolean hasRunDry(long now) {
      return now - fedAt > DRY_AFTER
          && sites.values().stream().allMatch(each -> each.queue().backlog() == 0);
    }

    @Override
    public boolean mayBuy() {
      return services.storage().hasRoom() && !share.isBackedUp();
    }

    @Override
    public void findEarlierAnswers(Prompt prompt, Consumer<Boolean> found) {
      if (precedent.exists()) {
        found.accept(true);
      } else {
        new QuestionMarks(stored.own).findEarlierAnswers(prompt.question(), ownedShards(), found);
      }
    }

    @Override
    public void mayHaveUnmarkedFailures(Prompt prompt, Consumer<Boolean> found) {
      new QuestionMarks(stored.own).findOnlyUnmarkedRuns(prompt.question(), ownedShards(), found);
    }

    private int[] ownedShards() {
      Peer self = services.membership().self().peer();
      Optional<ShardAssignment> assignment =
          CacheNamespace.of(site.model()).assignment(services.membership());
      return IntStream.range(0, ShardAssignment.SHARDS)
          .filter(shard -> assignment.isPresent() && assignment.get().owner(shard).equals(self))
          .toArray();
    }

    @Override
    public void fail(SqlException error) {
      OwnedStatement.this.fail(error);
    }
  }
}
