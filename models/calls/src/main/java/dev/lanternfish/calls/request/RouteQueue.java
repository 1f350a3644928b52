package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lanternfish.calls.send.Request;
import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.send.Source;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call site's requests through one gateway of its model's pool. A call that it has sent stays
 * with it for retries, so a row's failures are compared only with that gateway's other replies.
 */
final class RouteQueue
    implements Source,
        Replies.Listener,
        Call.Way,
        ProbeTiming.Route,
        RouteRequests.Route,
        RowChoice.Route,
        SecondOpinions.Route {
  /** The gap between requests that only find out whether the gateway is back. */
  private static final long SLOW_PACE = SECONDS.toNanos(1);

  enum Role {
    MAIN,
    FALLBACK,
    /** It has left the pool, and only awaits its open requests. */
    DROPPED
  }

  final Model model;
  final Calls calls = new Calls();
  final Probes probes;
  final BilledFailures billedFailures = new BilledFailures();
  final SecondOpinions<RouteQueue> secondOpinions;

  // RouteChoice sets these three.
  Role role = Role.MAIN;
  boolean inUse;
  double price;

  private final SharedSite site;
  private final Siblings<RouteQueue> siblings;
  private final RouteRequests requests;
  private final RouteRequests.Parts parts;
  private final Sender sender;
  private final RemoteModel remote;
  private final RemoteModel.Habits habits;
  private final Chain<CallGroup> open = new Chain<>();
  private final Evidence evidence = new Evidence(0);
  private final TokenUse tokens;
  private final Monitor monitor;
  private final FailureAttribution attribution;
  private final CheckedPacks packs;
  private final FusedRequests fused;
  private final Packer packer;
  private final SightProof sight;
  private final ProbeTiming<RouteQueue> probeTiming;
  private final RowChoice<RouteQueue> rows;
  private final NameCheck names;
  private final CutCheck cuts;
  private final Replies replies;
  private final FlexBackoff flexBackoff = new FlexBackoff();
  private long lastSentAt = Long.MIN_VALUE / 2;

  private boolean flexIsOver;

  /**
   * @param model as seen by this route
   */
  RouteQueue(
      SharedSite site,
      Siblings<RouteQueue> siblings,
      Model model,
      Sender sender,
      RemoteModel remote,
      Fusion fusion,
      Runnable onChange) {
    this.site = site;
    this.siblings = siblings;
    this.model = model;
    this.sender = sender;
    this.remote = remote;
    secondOpinions = new SecondOpinions<>(this, siblings, site, billedFailures);
    requests = new RouteRequests(this, site, remote);
    habits = remote.habits(site.callSite());
    tokens = new TokenUse(model, habits);
    monitor = new Monitor(model.gateway(), sender, evidence, this::modelReplied, this::rowsWait);
    attribution =
        new FailureAttribution(
            site.loop(), calls, evidence, monitor, site.failedRows(), site.host()::fail, onChange);
    packs = new CheckedPacks(site, remote);
    fused = new FusedRequests(site, fusion, model, remote, tokens, requests);
    packer =
        new Packer(
            model,
            remote,
            tokens,
            packs,
            site.account(),
            sender,
            site.attachments(),
            fused,
            requests);
    sight = new SightProof(model, remote, packer, sender, site);
    probes = new Probes(model, remote, packer, site.loop().random());
    names = new NameCheck(model, remote.servedName(model), site.loop());
    cuts = new CutCheck(site.loop(), monitor);
    probeTiming =
        new ProbeTiming<>(
            this,
            siblings,
            open,
            monitor,
            attribution,
            billedFailures,
            names,
            habits,
            site.standing());
    rows =
        new RowChoice<>(this, siblings, open, site, calls, packer, packs, tokens, monitor, sender);
    replies =
        new Replies(
            site.tally(),
            remote,
            habits,
            tokens,
            packs,
            site.failedRows(),
            site.standing(),
            monitor,
            attribution,
            this);
    parts =
        new RouteRequests.Parts(
            open,
            calls,
            evidence,
            monitor,
            attribution,
            fused,
            sight,
            probes,
            probeTiming,
            rows,
            names,
            cuts,
            replies,
            billedFailures,
            flexBackoff);
    site.tally().usuallyTakes(habits.usualNanos());
    sender.add(this);
  }

  String gateway() {
    return model.gateway().name();
  }

  int groupLimit() {
    return packer.groupLimit();
  }

  /** Has probes find the name in the gateway's replies. Says whether that is still awaited. */
  boolean awaitsName(long now) {
    return inUse && model.hasBatches() && names.awaitsName(now);
  }

  /** Says whether it has a reply for the call, which an earlier statement paid for. */
  boolean claims(Call call, long now) {
    boolean claimed = inUse && names.claims(call, now);
    if (claimed) {
      wake();
    }
    return claimed;
  }

  Stream<String> learnedName() {
    return Stream.ofNullable(remote.servedName(model).learned(model));
  }

  RequestForm form(Question question) {
    return packs
        .form(probes.promptOf(question), groupLimit(), packer.mostBytes())
        .within(cuts.contextTokens());
  }

  Health.@Nullable Trouble trouble(long now) {
    return monitor.trouble(now);
  }

  /** Why a row waits that no other route can take either. */
  Health.@Nullable Trouble troubleOfWaitingRow(long now) {
    if (flexBackoff.isBackingOff() && usesFlex() && rowsWait()) {
      return new Health.Trouble(
          Health.Kind.THROTTLED, gateway(), "its flex tier has no capacity", 0);
    }
    if (!attribution.heldForLength().isEmpty() && trouble(now) instanceof Health.Trouble outage) {
      return outage;
    }
    if (calls.anyWaiting() && monitor.turnsRowsAway() instanceof Health.Trouble wait) {
      return wait;
    }
    // Of the lightest kind, since a slow answer is no outage.
    if (!open.isEmpty() && remote.silence.isWorthTelling(habits.usualNanos(), now)) {
      return new Health.Trouble(
          Health.Kind.THROTTLED, gateway(), "it takes requests and has answered none lately", 0);
    }
    return backlog() == 0 ? null : monitor.heavyRow();
  }

  boolean works(long now) {
    return trouble(now) == null
        && !isShutOut(now)
        && !failsEveryRow()
        && !remote.silence.hasLasted(habits.usualNanos(), now);
  }

  /** Whether it replies, but has no value even for a probe that can be answered. */
  boolean failsEveryRow() {
    return billedFailures.failsProbes() && siblings.anyHasAnsweredProbe();
  }

  boolean isFull(long now) {
    return sender.isFullFor(model) || monitor.breaker.isOpen() || isShutOut(now);
  }

  boolean isHeldUp(long since) {
    return sender.isWaiting() || lastSentAt < since;
  }

  /** How long its answers take, or zero if none has been timed. */
  long usualNanos() {
    return habits.usualNanos();
  }

  QuotaUse quotaUse(long now) {
    return sender.quotaUse(now);
  }

  Bottleneck pace() {
    return sender.pace();
  }

  boolean isIdle() {
    return open.isEmpty() && !calls.anyWaiting() && billedFailures.isEmpty();
  }

  /** The open requests that are worth hanging up on, since others wait for their slots. */
  List<CallGroup> replaceable(long now) {
    return backlog() > 0 && sender.isShortOfSlots()
        ? site.stragglers().replaceable(open, now)
        : List.of();
  }

  /** Takes a call that another route cannot send. */
  @Override
  public void take(Call call) {
    adopt(call);
    calls.retry(call);
  }

  @Override
  public void forget(Call call) {
    attribution.forget(call);
    billedFailures.forget(call);
  }

  @Override
  public boolean holdsForAnother(Call call) {
    return billedFailures.holds(call);
  }

  /** A call has joined a queue. */
  @Override
  public void wake() {
    if (inUse) {
      sender.offer(this);
    }
  }

  void offer(long now) {
    if ((inUse && (backlog() > 0 || !site.stragglers().due.isEmpty())) || isProbeDue(now)) {
      sender.offer(this);
    }
  }

  /**
   * Hangs up on its requests, except those in which {@code heirs} finds a site with an interest.
   */
  void close(Function<Call, @Nullable RouteQueue> heirs) {
    // It may still have a turn in the fair queue.
    inUse = false;
    role = Role.DROPPED;
    sender.remove(this);
    names.abortHeld();
    cuts.abortHeld();
    for (CallGroup group : List.copyOf(open)) {
      RouteQueue heir =
          group.parts.stream().map(heirs).filter(Objects::nonNull).findFirst().orElse(null);
      if (heir == null) {
        group.abort();
      } else {
        open.unlink(group);
        heir.open.add(group);
        group.passTo(heir.requests, heir.account(), heir.tally());
      }
    }
  }

  /**
   * Shards stay while another gateway works, since moving them would cost that one's quota too.
   * They move if rows need this one's opinion.
   */
  @Override
  public void standDown() {
    if (siblings.anyHeld() || !siblings.anotherWorks(this, site.loop().nanos())) {
      sender.standDown(this);
    }
  }

  @Override
  public void billedFailure(Call call, Result.Failure failure) {
    secondOpinions.judge(call, gateway(), failure);
  }

  @Override
  public void gotValue(Call call) {
    if (call.unconfirmed != null) {
      siblings.overturned(call.unconfirmed);
    }
    if (call.flexTriesLeft == 0) {
      flexBackoff.standardDidBetter(site.loop().nanos());
    }
  }

  @Override
  public boolean isAvailable() {
    return inUse && works(site.loop().nanos());
  }

  boolean isPassedOverForFailingEveryRow() {
    return !inUse && failsEveryRow();
  }

  /** By its quota of requests, and in whole seconds, so that the price decides among the quick. */
  @Override
  public long secondsForOneMore() {
    return (long) ((calls.queued.size() + 1) * TokenLoad.requestShare(model.gateway().quota()));
  }

  /** The replies of a route that rows avoid must not hide an outage of the others. */
  private void modelReplied() {
    if (!isPassedOverForFailingEveryRow()) {
      site.standing().replied();
    }
  }

  @Override
  public void probed(CallGroup probe, boolean gotValue) {
    if (!isPassedOverForFailingEveryRow()) {
      site.standing().probed(probe, gotValue);
    }
  }

  @Override
  public void adopt(Call call) {
    if (call.route != null && call.route != this) {
      call.route.forget(call);
      call.suspect = null;
      call.lostConnections = 0;
      call.crowdedOut = false;
    }
    call.route = this;
    call.prompt = promptOf(call);
  }

  @Override
  public Prompt promptOf(Call call) {
    return call.prompt.model() == model ? call.prompt : probes.promptOf(call.prompt.question());
  }

  @Override
  public int backlog() {
    return calls.queued.size() + (inUse ? site.calls().queued.size() : 0);
  }

  @Override
  public boolean rowsWait() {
    return calls.anyWaiting() || (inUse && site.calls().anyWaiting());
  }

  /** Its own retries, or else the shared calls if it may take the first. */
  @Override
  public Chain<Call> nextQueue(long now) {
    Chain<Call> shared = site.calls().queued;
    return inUse
            && calls.queued.isEmpty()
            && !shared.isEmpty()
            && siblings.mayTake(this, now - shared.getFirst().queuedAt, now)
        ? shared
        : calls.queued;
  }

  /** Whether it is down, and the site's rows wait at other routes, which may be down too. */
  @Override
  public boolean couldRelieveAnother(long now) {
    return role != Role.DROPPED
        && now - lastSentAt >= SLOW_PACE
        && !(inUse && rowsWait())
        && !works(now)
        && siblings.anyRowsWait();
  }

  boolean isProbeDue(long now) {
    if (sight.unproven(now) == null) {
      return cuts.isProbeDue(now) || probeTiming.isDue(now);
    }
    // Until the proof, every probe is one of sight. An answer to another would hide its outage.
    boolean rowsAwaitProof = inUse && backlog() > 0 && monitor.breaker.mayProbe(now);
    return sight.mayProbe(now) && (rowsAwaitProof || probeTiming.isDue(now));
  }

  @Override
  public boolean isInUse() {
    return inUse;
  }

  @Override
  public Account account() {
    return site.account();
  }

  @Override
  public SiteTally tally() {
    return site.tally();
  }

  @Override
  public boolean knowsDensity() {
    return tokens.hasSamples();
  }

  @Override
  public int waiting() {
    return Math.ceilDiv(backlog() + site.stragglers().due.size(), groupLimit());
  }

  @Override
  public boolean isShutOut(long now) {
    return remote.refusals.isShut(now);
  }

  @Override
  public @Nullable Request next(long now, long heaviest) {
    if (now - lastSentAt < SLOW_PACE && isShutOut(now)) {
      return null;
    }
    if (sight.unproven(now) instanceof Medium medium) {
      return isProbeDue(now) ? probeOfSight(medium, heaviest) : null;
    }
    boolean flex = usesFlex() && !flexBackoff.isGivenUp(now);
    if (cuts.isProbeDue(now)) {
      CallGroup probe = cuts.probe(probes);
      if (sender.weight(probe.load()) <= heaviest) {
        return probe;
      }
    }
    if (probeTiming.isDue(now)) {
      boolean isShort = monitor.breaker.isOpen() || names.probesWanted() > 0;
      int bytes = isShort ? 0 : attribution.controlBytes(now);
      CallGroup probe = probes.next(bytes, site.standing().awaitsValue());
      names.exemptFromBudget(probe);
      if (sender.weight(probe.load()) <= heaviest) {
        return probe;
      }
    }
    boolean paused =
        !inUse || monitor.breaker.isOpen() || tally().isInDoubt() || !site.host().mayBuy();
    CallGroup group = paused || (flex && flexBackoff.holds(now)) ? null : rows.next(now, heaviest);
    if (group != null) {
      group.flex = flex && group.calls.stream().allMatch(call -> call.flexTriesLeft > 0);
    }
    return group;
  }

  private @Nullable CallGroup probeOfSight(Medium medium, long heaviest) {
    CallGroup probe = sight.probe(medium);
    long weight = sender.weight(probe.load());
    if (weight > heaviest) {
      monitor.tooHeavy(weight);
      return null;
    }
    monitor.fits();
    return probe;
  }

  private boolean usesFlex() {
    return model.hasFlexTier() && site.loop().epochMillis() < flexUntilMillis();
  }

  private long flexUntilMillis() {
    return account().statement().models().deferral().flexUntilMillis();
  }

  /** Gives up the calls that another route should send. */
  void tick(long now) {
    if (model.hasFlexTier() && !flexIsOver && flexUntilMillis() > 0 && !usesFlex()) {
      flexIsOver = true;
      open.stream().filter(CallGroup::isFlex).toList().forEach(CallGroup::abort);
    }
    secondOpinions.tick();
    names.releaseIfDecided();
    attribution.heldForLength().forEach(call -> siblings.passOn(call, this));
    if (!inUse) {
      names.abortHeld();
      cuts.abortHeld();
      for (Call call :
          ImmutableList.copyOf(Iterables.concat(calls.queued, calls.resting)).reverse()) {
        if (role != Role.MAIN || !attribution.holdsForLength(call)) {
          forget(call);
          call.suspect = null;
          if (call.unconfirmed == null) {
            site.calls().retry(call);
          } else {
            secondOpinions.hold(call);
          }
        }
      }
    }
    attribution.tick(now);
  }

  @Override
  public void fail(SqlException error) {
    site.host().fail(error);
  }

  @Override
  public RouteRequests.Parts parts() {
    return parts;
  }

  @Override
  public void sent(long now) {
    lastSentAt = now;
  }
}
