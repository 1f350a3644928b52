package dev.lanternfish.calls.route;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.CentralTable;
import dev.lanternfish.calls.outcomes.CentralTables;
import dev.lanternfish.calls.outcomes.SourcedResult;
import dev.lanternfish.calls.outcomes.StatementOutcomes.Epoch;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.calls.spending.Holdup;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Advance;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One task's calls at one call site, spread over a lane to each owner. */
final class SiteCaller implements CallStream.Client {
  /** How long an interactive statement waits for an owner. A job waits for ever. */
  private static final long PATIENCE = SECONDS.toNanos(10);

  /** Longer than one try of an owner that does not answer. */
  private static final long STALL_FORGOTTEN_AFTER = SECONDS.toNanos(15);

  /** By then the leader has dropped an owner that is dead. */
  private static final long COMPLAIN_AFTER = SECONDS.toNanos(2);

  /** After so many free answers in a row, calls leave their texts behind. */
  private static final int FREE_BEFORE_PEEKING = 1024;

  /** What all of a node's callers use. */
  record Services(
      Loop loop,
      Flusher flusher,
      Inbox inbox,
      OwnerLinks owners,
      Accounts accounts,
      HotAnswers hotAnswers,
      InputReader inputs,
      CentralTables tables) {}

  /** The task that it belongs to. */
  interface Task {
    /** That of the statement's table of outcomes. */
    long epoch();

    @Nullable SqlException failure();

    void fail(SqlException error);
  }

  final OwnerQueues queues = new OwnerQueues();

  private final Services services;
  private final StatementContext statement;
  private final CallSite site;
  private final Task task;
  private final Rounds rounds;

  /** Null if the owners keep the statement's outcomes. */
  private final @Nullable CentralTable table;

  /** Null if its calls must wait for their owners. */
  private final @Nullable Substitutes substitutes;

  private final Runnable retry = this::retryUnrouted;
  private final Runnable review = this::reviewQueues;
  private final HitRate hitRate = new HitRate();
  private final Supplier<Optional<Holdup>> holdup = queues::holdup;
  private final AtomicLong asked = new AtomicLong();
  private final AtomicLong paidAnswers = new AtomicLong();

  /** The calls that have ended, or have a request behind them. */
  private final AtomicLong underWay = new AtomicLong();

  private volatile @Nullable KeyMaker latest;
  private volatile @Nullable SiteTally tally;
  private volatile boolean hasHotAnswers;

  // Only the loop touches the rest.
  private final Map<CallStream.Wire, CallStream> lanes = new LinkedHashMap<>();
  private final @Nullable CallStream[] laneByShard = new CallStream[ShardAssignment.SHARDS];
  private final DecodedAnswers decoded = new DecodedAnswers();
  private int routesVersion;
  private final Set<Peer> lapsedOwners = new HashSet<>();
  private List<PendingCall> unrouted = new ArrayList<>();
  private @Nullable Account account;
  private long freeInARow;
  private boolean reviewDue;
  private @Nullable SiteTally stalledIn;
  private long stalledSince;
  private long lastStalledAt;
  private long gatewaySeenAt;

  SiteCaller(Services services, StatementContext statement, CallSite site, Task task) {
    this.services = services;
    this.statement = statement;
    this.site = site;
    this.task = task;
    rounds = services.owners().roundsOf(statement);
    table =
        Epoch.isCentral(task.epoch())
            ? services.tables().table(statement, task.epoch(), CacheNamespace.of(site.model()))
            : null;
    substitutes =
        Substitutes.areAllowed(statement, site, task.epoch())
            ? new Substitutes(
                services.owners(),
                services.accounts(),
                services.loop(),
                statement,
                site,
                task.epoch(),
                hitRate,
                this)
            : null;
  }

  /** Any thread. The options are nearly always those of the row before. */
  KeyMaker keys(List<Object> arguments) {
    KeyMaker keys = latest;
    if (keys == null || !keys.isFor(arguments)) {
      keys = new KeyMaker(statement, site, List.copyOf(arguments.subList(1, arguments.size())));
      latest = keys;
    }
    return keys;
  }

  /** Any thread. */
  @Nullable Answer hotAnswer(KeyMaker keys, CallKey key) {
    return hasHotAnswers
        ? services.hotAnswers().find(tally, task.epoch(), key, keys.question.size())
        : null;
  }

  /** Any thread. */
  void asked(int calls) {
    asked.addAndGet(calls);
  }

  void ended(int calls, int paid) {
    underWay.addAndGet(calls);
    paidAnswers.addAndGet(paid);
  }

  /** Any thread. */
  void answeredByProxy(int rows) {
    services.loop().execute(() -> liveTally().answeredByProxy(rows));
  }

  /** Any thread. */
  void shortened() {
    services.loop().execute(() -> liveTally().shortened());
  }

  /** Any thread. */
  long unsent() {
    return Math.max(0, asked.get() - underWay.get());
  }

  /** Any thread. */
  long paidAnswers() {
    return paidAnswers.get();
  }

  /** Takes a new call. */
  void ask(PendingCall call) {
    if (table == null || task.failure() != null) {
      route(call);
      return;
    }
    await(
        call,
        table.find(call.outcomeKey()),
        entry -> entry.ifPresentOrElse(first -> repeat(call, first), () -> route(call)));
  }

  /** Goes on with what the table says. If it cannot say, the task fails. */
  private <T> void await(PendingCall call, CompletableFuture<T> reply, Consumer<T> next) {
    reply
        .thenAccept(next)
        .exceptionally(
            failure -> {
              task.fail(SqlException.from(failure));
              route(call);
              return null;
            });
  }

  /** Gives a row the outcome that an earlier one had, and counts it as an owner would. */
  private void repeat(PendingCall call, SourcedResult first) {
    Frame.Source source =
        first.source() == Frame.Source.PAID ? Frame.Source.SHARED : first.source();
    if (!(first.result() instanceof Result.Failure(Answer.Reason reason, _)
        && reason == Answer.Reason.NOT_STORED)) {
      liveTally().answered(source);
    }
    deliver(call, first.result(), source);
  }

  @Override
  public Rounds rounds() {
    return rounds;
  }

  @Override
  public void route(PendingCall call) {
    if (task.failure() instanceof SqlException failure) {
      call.fail(failure);
      return;
    }
    if (knownLane(call.key.shard()) instanceof CallStream lane) {
      lane.add(call);
      reviewQueuesSoon();
      return;
    }
    OwnerLink link = ownerOf(call);
    if (link == null) {
      keepUnrouted(call);
    } else if (substitutes == null || !substitutes.tryTake(call, link)) {
      CallStream lane = lanes.computeIfAbsent(link, _ -> openLane(link));
      laneByShard[call.key.shard()] = lane;
      lane.add(call);
      reviewQueuesSoon();
    }
  }

  /** Null unless the shard's calls go straight to a lane that an earlier one has found. */
  private @Nullable CallStream knownLane(int shard) {
    if (routesVersion != services.owners().routesVersion()) {
      routesVersion = services.owners().routesVersion();
      Arrays.fill(laneByShard, null);
    }
    return substitutes == null ? laneByShard[shard] : null;
  }

  private void reviewQueuesSoon() {
    if (!reviewDue && statement.workload().job()) {
      reviewDue = true;
      services.owners().retryLater(review);
    }
  }

  private void reviewQueues() {
    reviewDue = false;
    Map<Peer, Integer> unsent = new LinkedHashMap<>();
    lanes.values().stream()
        .filter(lane -> lane.queued() > 0)
        .forEach(lane -> unsent.put(lane.wire.owner(), lane.queued()));
    queues.review(unsent, services.owners().ownersOf(site.model().pool()));
    if (queues.holdup().isPresent()) {
      liveTally().watchHoldups(holdup);
    } else if (tally instanceof SiteTally last) {
      last.ignoreHoldups(holdup);
    }
    if (!unsent.isEmpty()) {
      reviewQueuesSoon();
    }
  }

  private CallStream openLane(OwnerLink owner) {
    services.accounts().asks(statement, owner.link.peer());
    if (table != null && statement.models().hedges() && lanes.isEmpty()) {
      // Small scans keep off a late owner too, and it shows only beside others.
      services.owners().ownersOf(site.model().pool()).forEach(services.owners()::watch);
    }
    Advance advance = table == null ? null : services.accounts().advanceFor(statement, site);
    return owner.open(statement, task.epoch(), site, this, false, advance);
  }

  @Override
  public boolean belongs(PendingCall call, CallStream lane) {
    return lane.substitute
        ? requireNonNull(substitutes).mayKeepCalls(lane)
        : ownerOf(call) == lane.wire;
  }

  @Override
  public boolean givesUpOnLookUp(PendingCall call, CallStream lane, int millis) {
    return substitutes != null
        && substitutes.mayTakeHeld(call, lane.wire.owner(), millis, asked.get());
  }

  @Override
  public void late(CallStream lane) {
    if (substitutes != null) {
      substitutes.relieve(lane);
    }
  }

  private @Nullable OwnerLink ownerOf(PendingCall call) {
    return services.owners().linkFor(site.model().pool(), call.key.shard());
  }

  private void keepUnrouted(PendingCall call) {
    if (unrouted.isEmpty()) {
      gatewaySeenAt = services.loop().nanos();
    }
    unrouted.add(call);
    services.owners().retryLater(retry);
  }

  private void retryUnrouted() {
    long seenAt = gatewaySeenAt;
    List<PendingCall> calls = unrouted;
    unrouted = new ArrayList<>();
    calls.stream().filter(call -> !call.ended).forEach(this::route);
    if (unrouted.isEmpty()) {
      return;
    }
    long now = services.loop().nanos();
    Gateway gateway = services.owners().firstGateway(site.model().pool());
    gatewaySeenAt = services.owners().seemsDropped(gateway) ? seenAt : now;
    if (now - gatewaySeenAt >= PATIENCE) {
      String message = "gateway \"%s\" was dropped while in use".formatted(gateway.name());
      task.fail(new SqlException(SqlState.UNDEFINED_OBJECT, message));
    } else if (!services.owners().seemsDropped(gateway)) {
      stall(gateway, "no worker is available to call it");
      if (now - stalledSince >= COMPLAIN_AFTER) {
        // One at a time, or a node that reaches nobody would have every owner replaced at once.
        services.owners().dealtTo(gateway).stream()
            .findFirst()
            .ifPresent(services.owners()::complainOf);
      }
    }
  }

  @Override
  public void lapsed(CallStream lane) {
    if (!lapsedOwners.add(lane.wire.owner())) {
      services.owners().complainOf(lane.wire.owner());
    }
    stall(lane.site.model().gateway(), "the worker that calls it cannot reach the coordinator");
  }

  /** An owner is tried again and again, so the patience counts from the first try that failed. */
  private void stall(Gateway gateway, String cause) {
    long now = services.loop().nanos();
    if (stalledIn == null || now - lastStalledAt > STALL_FORGOTTEN_AFTER) {
      stalledSince = now;
    }
    lastStalledAt = now;
    stalledIn = liveTally();
    stalledIn.stalled(this, gateway.name(), cause);
    if (now - stalledSince >= PATIENCE && !statement.workload().waitsOutOutages()) {
      task.fail(
          new SqlException(
              SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
              "gateway \"%s\" has been unavailable for 10 s: %s".formatted(gateway.name(), cause)));
    }
  }

  private void endStall() {
    if (stalledIn != null) {
      stalledIn.movesOn(this);
      stalledIn = null;
    }
  }

  /** Whatever was sent on the lane is asked again elsewhere. */
  @Override
  public void lost(CallStream lane) {
    (lane.substitute ? requireNonNull(substitutes).lanes() : lanes.values()).remove(lane);
    lane.drain().forEach(this::route);
  }

  @Override
  public boolean isReplaying() {
    return freeInARow >= FREE_BEFORE_PEEKING;
  }

  @Override
  public void returned(PendingCall call) {
    freeInARow = 0;
    call.returned = true;
    route(call);
  }

  @Override
  public void departed(int more) {
    underWay.addAndGet(more);
    if (more > 0) {
      hitRate.departed(more);
      endStall();
    }
  }

  @Override
  public void answered(PendingCall call, Frame.Source source, Result result) {
    endStall();
    hitRate.answered(source);
    if (call.seeksEarlierAnswer()) {
      call.foundEarlier(result);
      route(call);
    } else if (table == null) {
      deliver(call, result, source);
    } else {
      await(
          call,
          table.enter(call.outcomeKey(), new SourcedResult(result, source)),
          first -> deliver(call, first.result(), source));
    }
  }

  /** The result must be the one in the table of outcomes. */
  private void deliver(PendingCall call, Result result, Frame.Source source) {
    boolean paid = source == Frame.Source.PAID;
    freeInARow = paid ? 0 : freeInARow + 1;

    switch (result) {
      case Result.Failure(Answer.Reason reason, String message) ->
          call.answer(new Answer.RowFailure(reason, message), paid);
      case Result.Value(byte[] value) -> {
        Answer answer = decoded.of(call.keys.question.shape(), value);
        HotAnswers hot = services.hotAnswers();
        if (!paid && value.length <= HotAnswers.MAX_VALUE_BYTES && hot.isRepeat(call.key)) {
          hot.keep(liveTally(), task.epoch(), call.key, call.keys.question.size(), answer, source);
          hasHotAnswers = true;
        }
        call.answer(answer, paid);
      }
    }
  }

  /** The answers before it go first, since they may be all that the statement needs. */
  @Override
  public void fail(SqlException error) {
    if (table == null) {
      task.fail(error);
    } else {
      table.afterOffers(() -> task.fail(error));
    }
  }

  void hedgeAll() {
    lanes.values().forEach(CallStream::hedgeAll);
  }

  /** The task has failed. */
  void close() {
    endStall();
    List<PendingCall> calls = unrouted;
    unrouted = new ArrayList<>();
    for (Collection<CallStream> open :
        List.of(
            lanes.values(),
            substitutes == null ? new ArrayList<CallStream>() : substitutes.lanes())) {
      for (CallStream lane : open) {
        lane.wire.close(lane);
        calls.addAll(lane.drain());
      }
      open.clear();
    }
    calls.forEach(this::route);
    if (table != null) {
      table.close();
    }
  }

  private SiteTally liveTally() {
    SiteTally current = tally;
    if (current == null || account == null || account.hasEnded()) {
      account = services.accounts().of(statement);
      current = account.tally(site);
      tally = current;
    }
    return current;
  }
}
