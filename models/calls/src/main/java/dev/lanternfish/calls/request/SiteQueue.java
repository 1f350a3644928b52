package dev.lanternfish.calls.request;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.send.Request;
import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.send.Source;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call site of one statement at one owner: its calls, and the requests that it has open. */
public final class SiteQueue {
  /** How long a batch that is not full waits for more inputs. */
  private static final long GROUP_LINGER = MILLISECONDS.toNanos(20);

  /** How long an open request may take to prove that the model works, at least. */
  private static final long PROOF_PATIENCE = SECONDS.toNanos(1);

  private static final long CACHE_PATIENCE = SECONDS.toNanos(5);
  private static final long OUTAGE_NOTICE_EVERY = SECONDS.toNanos(5);
  private static final long PACE_WHILE_SHUT_OUT = SECONDS.toNanos(1);

  private static final int MOST_SECOND_LOOKS_AT_ONCE = 64;

  private static final Result.Failure OVER_THE_TOKEN_LIMIT =
      new Result.Failure(
          Answer.Reason.INPUT_TOO_LONG, "the input is longer than the gateway's tokens_per_minute");

  private static final Result.Failure OVER_MAX_INPUT_BYTES =
      new Result.Failure(
          Answer.Reason.INPUT_TOO_LONG, "the input is longer than the model's max_input_bytes");

  /** What the queue needs of the statement's other parts. */
  public interface Host {
    /** Whether its open requests are all that the statement waits for here. */
    boolean hasRunDry(long now);

    /** False while a new answer could not be kept. */
    boolean mayBuy();

    /** Finds out whether the question has been answered before, for any statement. */
    void findEarlierAnswers(Prompt prompt, Consumer<Boolean> found);

    /** Finds out whether it had answers at a time when a row that failed could leave no mark. */
    void mayHaveUnmarkedFailures(Prompt prompt, Consumer<Boolean> found);

    /** The gateway is down, so the site's calls should go to the model's fallback. */
    void failOver();

    /** The gateway is down and has no fallback, but may itself be one. */
    void tellOfOutage();

    void fail(SqlException error);
  }

  private final Loop loop;
  private final Account account;
  private final Model model;
  private final SiteTally tally;
  private final Sender sender;
  private final RemoteModel.Habits habits;
  private final RefusalRun refusals;
  private final Host host;
  private final Calls calls = new Calls();
  private final Chain<CallGroup> open = new Chain<>();
  private final Evidence evidence = new Evidence(0);
  private final FailedRows failedRows = new FailedRows(calls, evidence, this::attributionChanged);
  private final Requests requests = new Requests();
  private final TokenUse tokens;
  private final Monitor monitor;
  private final FailureAttribution attribution;
  private final Stragglers stragglers;
  private final CheckedPacks packs;
  private final Packer packer;
  private final Replies replies;
  private final Probes probes;
  private long lastSentAt = Long.MIN_VALUE / 2;
  private long firstSentAt;
  private long nextOutageNoticeAt;
  private int openProbes;
  private int replacing;
  private boolean hasStoredValues;
  private boolean closed;

  public SiteQueue(
      Loop loop, Account account, CallSite site, Sender sender, RemoteModel remote, Host host) {
    this.loop = loop;
    this.account = account;
    this.sender = sender;
    this.host = host;
    model = site.model();
    tally = account.tally(site);
    habits = remote.habits(site.function());
    refusals = remote.refusals;
    tokens = new TokenUse(model, habits);
    monitor = new Monitor(account.statement().id(), model.gateway(), sender, evidence, calls);
    attribution =
        new FailureAttribution(
            loop, calls, evidence, monitor, failedRows, host::fail, this::attributionChanged);
    stragglers = new Stragglers(tally);
    packs = new CheckedPacks(site, remote, account, loop.random());
    packer = new Packer(model, remote, tokens, packs, account, sender, requests);
    probes = new Probes(model, remote, packer, loop.random());
    replies =
        new Replies(
            tally,
            remote,
            habits,
            tokens,
            packs,
            failedRows,
            monitor,
            attribution,
            () -> sender.standDown(requests));
    tally.usuallyTakes(habits.usualNanos());
    tally.watch(this::health);
    sender.add(requests);
  }

  public Prompt prompt(Question question) {
    return probes.promptOf(question);
  }

  /** The call had a stored answer. */
  public void foundValue(Call call) {
    hasStoredValues = true;
    probes.hasAnswer(call.prompt);
  }

  /** How many calls wait to be sent. */
  public int backlog() {
    return calls.queued.size();
  }

  /** At most how many requests need a budget now. */
  public int demand() {
    return backlog() + (isProbeDue(loop.nanos()) ? 1 : 0);
  }

  /** Takes a call that has no stored answer. */
  public void submit(Call call, long now) {
    checkState(call.state == Call.State.NEW && !closed, "a call was submitted out of turn");
    if (call.lookingAgain) {
      call.lookingAgain = false;
      calls.retry(call);
      sender.offer(requests);
      return;
    }
    if (model.maxInputBytes() > 0 && call.textBytes() > model.maxInputBytes()) {
      noteAsked(call, now);
      failedRows.fail(call, OVER_MAX_INPUT_BYTES);
      return;
    }
    call.queuedAt = now;
    calls.move(call, call.isUnderWay() ? Call.State.SENT : Call.State.QUEUED);
    // A longer queue is in the fair queue already, or waits for something that the tick retries.
    if (backlog() == 1 || backlog() == packer.groupLimit()) {
      sender.offer(requests);
    }
  }

  /** A request for the call's input has left, so the call waits for that. */
  public void follow(Call call) {
    if (call.state == Call.State.QUEUED) {
      calls.move(call, Call.State.SENT);
    }
  }

  /** The last request for the call's input has ended, and left the call without a result. */
  public void retry(Call call) {
    if (call.state == Call.State.SENT) {
      stragglers.due.remove(call);
      calls.retry(call);
      sender.offer(requests);
    }
  }

  /** Its input has a reply, so no hedge is due. */
  public void replied(Call call) {
    stragglers.due.remove(call);
  }

  public void hurry(Call call) {
    stragglers.hurry(call);
  }

  /**
   * Whether the call is a straggler that its shard's new owner may ask about again. That uses up a
   * hedge, which this node may have no permit left to send.
   */
  public boolean tryHedgeElsewhere(Call call) {
    boolean granted = tally.hedgesLeft() > replacing && stragglers.due.remove(call);
    if (granted) {
      tally.useHedge();
    }
    return granted;
  }

  /** The call has its result, or nobody wants it. */
  public void remove(Call call) {
    calls.move(call, Call.State.DONE);
    attribution.forget(call);
    stragglers.forget(call);
    endReplacement(call);
  }

  /** The ledger has spoken, or the lease has become valid. */
  public void resume() {
    monitor.doubt(tally.isInDoubt(), this::mayBeSpared);
    passOnFailures();
    offer(loop.nanos());
  }

  private void mayBeSpared(Consumer<Boolean> found) {
    if (failedRows.hasBoughtValues()) {
      found.accept(true);
    } else {
      host.mayHaveUnmarkedFailures(probes.sitePrompt(), found);
    }
  }

  /** A job may end with these rows, and its ledger must then know the site's standing. */
  private void passOnFailures() {
    if (!calls.failed.isEmpty()
        && (!account.statement().job() || monitor.knowsStanding(this::findEarlierAnswers))) {
      failedRows.heard(tally.failedRowsHeard());
    }
  }

  private void findEarlierAnswers(Consumer<Boolean> found) {
    host.findEarlierAnswers(probes.sitePrompt(), found);
  }

  /**
   * Hangs up on its requests, except those in which {@code heirs} finds a site with an interest.
   */
  public void close(Function<Call, @Nullable SiteQueue> heirs) {
    closed = true;
    sender.remove(requests);
    calls.all().forEach(Call::abandoned);
    for (CallGroup group : List.copyOf(open)) {
      SiteQueue heir =
          group.calls.stream().map(heirs).filter(Objects::nonNull).findFirst().orElse(null);
      if (heir == null) {
        group.abort();
      } else {
        open.unlink(group);
        heir.open.add(group);
        group.passTo(heir.requests, heir.account, heir.tally);
      }
    }
    checkState(open.isEmpty() && calls.all().isEmpty(), "a closed site still has calls");
  }

  private Health health() {
    long now = loop.nanos();
    Health health = monitor.health(failedRows, now);
    return closed || isFailingOver(now) ? health.retired() : health;
  }

  private boolean isFailingOver(long now) {
    return model.fallback() != null && hasOutage(now);
  }

  private boolean hasOutage(long now) {
    return monitor.trouble(now) instanceof Health.Trouble trouble
        && trouble.kind() == Health.Kind.OUTAGE;
  }

  private void attributionChanged() {
    if (!calls.failed.isEmpty() && backlog() == 0) {
      account.reportSoon();
    }
    offer(loop.nanos());
  }

  private void offer(long now) {
    if (!closed && (backlog() > 0 || !stragglers.due.isEmpty() || isProbeDue(now))) {
      sender.offer(requests);
    }
  }

  /** A probe goes when no row can show that the model works, and none that is open soon will. */
  private boolean isProbeDue(long now) {
    Evidence.Suspect suspect = attribution.awaitingProof();
    boolean proof = attribution.needsControl(now) && (backlog() == 0 || monitor.isTooHeavy());
    // Calls that have gone to the fallback come back only once a probe is answered.
    boolean recovery =
        (calls.anyWaiting() && (monitor.breaker.isOpen() || monitor.isThrottled(now)))
            || isFailingOver(now);
    if (!(proof || recovery || monitor.awaitsValue()) || !monitor.breaker.mayProbe(now)) {
      return false;
    }
    long since = suspect == null ? Long.MIN_VALUE : suspect.failedAt() + Evidence.PERIOD;
    if (open.isEmpty() || now < since) {
      return now >= since;
    }
    CallGroup last = open.getLast();
    long patience = Math.max(PROOF_PATIENCE, 2 * habits.usualNanos()) << Math.min(openProbes, 5);
    boolean mayProve = last.sentAt >= since && (last.isProbe() || proof);
    return !mayProve || now - last.sentAt > patience;
  }

  private void hedge(long now) {
    boolean dry = host.hasRunDry(now);
    stragglers.find(dry ? calls.sent : List.of(), now);
    List<CallGroup> slow =
        backlog() > 0 && sender.isShortOfSlots() ? stragglers.replaceable(open, now) : List.of();
    int wanted = Math.ceilDiv(stragglers.due.size(), packer.groupLimit()) + slow.size() + replacing;
    tally.wantHedges(wanted);
    if (wanted > tally.hedgesLeft()) {
      account.reportSoon();
    }
    for (CallGroup group : slow) {
      if (replacing < tally.hedgesLeft()) {
        replacing++;
        group.calls.getFirst().replacing = true;
        group.calls.forEach(call -> call.hedges++);
        group.abort();
      }
    }
  }

  private void endReplacement(Call call) {
    if (call.replacing) {
      call.replacing = false;
      replacing--;
    }
  }

  private @Nullable CallGroup nextUnbought(long now, long heaviest) {
    for (int tries = 0; tries < MOST_SECOND_LOOKS_AT_ONCE; tries++) {
      CallGroup group = nextRows(now, heaviest);
      if (group == null || group.calls.stream().noneMatch(SiteQueue::needsSecondLook)) {
        return group;
      }
      for (Call call : group.calls) {
        if (needsSecondLook(call)) {
          calls.move(call, Call.State.NEW);
          call.lookingAgain = true;
          call.lookUpAgain();
        }
      }
    }
    return null;
  }

  private static boolean needsSecondLook(Call call) {
    return call.isOvertaken() && call.state == Call.State.QUEUED;
  }

  private @Nullable CallGroup nextRows(long now, long heaviest) {
    if (!stragglers.due.isEmpty() && tally.hedgesLeft() > replacing) {
      CallGroup hedge = packer.pack(stragglers.due, SiteTally.Purpose.HEDGE, heaviest);
      if (sender.weight(hedge.load()) <= heaviest) {
        return hedge;
      }
    }
    if (backlog() == 0) {
      monitor.fits();
      return null;
    }
    Call first = calls.queued.getFirst();
    if (backlog() < packer.groupLimit()
        && first.askedIn == null
        && now - first.queuedAt < GROUP_LINGER) {
      return null;
    }
    if (packs.holdsBack(first, calls.sent.size(), backlog()) || awaitsPromptCache(first, now)) {
      return null;
    }
    CallGroup group = packer.pack(calls.queued, purposeOf(first), heaviest);
    long weight = sender.weight(group.load());
    if (weight > heaviest && isOverWholeLimit(group)) {
      noteAsked(first, now);
      failedRows.fail(first, OVER_THE_TOKEN_LIMIT);
      return null;
    }
    if (weight > heaviest) {
      monitor.tooHeavy(weight);
      calls.move(first, Call.State.QUEUED);
      return null;
    }
    monitor.fits();
    return group;
  }

  /** Requests that leave before the first reply would each pay to write the provider's cache. */
  private boolean awaitsPromptCache(Call next, long now) {
    return !tokens.hasSamples()
        && !open.isEmpty()
        && now - firstSentAt < CACHE_PATIENCE
        && next.prompt.gainsFromCache();
  }

  /** Whether the text alone passes a minute's tokens, where the site's other rows have answers. */
  private boolean isOverWholeLimit(CallGroup group) {
    long limit = model.gateway().quota().tokensPerMinute();
    return limit != Quota.NONE
        && group.load().nominalInput() > limit
        && (hasStoredValues || failedRows.hasBoughtValues());
  }

  private void noteAsked(Call call, long now) {
    if (call.askedIn == null) {
      call.askedIn = evidence.periodOf(now);
      evidence.asked(call.askedIn);
      stragglers.askedFirstAt(now);
    }
  }

  private SiteTally.Purpose purposeOf(Call first) {
    if (first.askedIn == null) {
      return SiteTally.Purpose.FIRST;
    }
    return first.replacing && tally.hedgesLeft() > 0
        ? SiteTally.Purpose.HEDGE
        : SiteTally.Purpose.RETRY;
  }

  /** The site as its sender and its requests see it. */
  private final class Requests implements Source, CallGroup.Listener {
    @Override
    public Account account() {
      return account;
    }

    @Override
    public SiteTally tally() {
      return tally;
    }

    @Override
    public boolean knowsDensity() {
      return tokens.hasSamples();
    }

    @Override
    public int waiting() {
      return Math.ceilDiv(backlog() + stragglers.due.size(), packer.groupLimit());
    }

    @Override
    public boolean isShutOut(long now) {
      return refusals.isShut(now);
    }

    @Override
    public @Nullable Request next(long now, long heaviest) {
      if (now - lastSentAt < PACE_WHILE_SHUT_OUT && isShutOut(now)) {
        return null;
      }
      if (isProbeDue(now)) {
        int bytes = monitor.breaker.isOpen() ? 0 : attribution.controlBytes(now);
        CallGroup probe = probes.next(bytes, monitor.awaitsValue());
        if (sender.weight(probe.load()) <= heaviest) {
          return probe;
        }
      }
      boolean paused = monitor.breaker.isOpen() || tally.isInDoubt() || !host.mayBuy();
      return paused ? null : nextUnbought(now, heaviest);
    }

    @Override
    public void tick(long now) {
      attribution.tick(now);
      if (calls.anyWaiting() && isFailingOver(now)) {
        host.failOver();
      } else if (now >= nextOutageNoticeAt && calls.anyWaiting() && hasOutage(now)) {
        nextOutageNoticeAt = now + OUTAGE_NOTICE_EVERY;
        host.tellOfOutage();
      }
      passOnFailures();
      hedge(now);
      offer(now);
    }

    @Override
    public void fail(SqlException error) {
      host.fail(error);
    }

    @Override
    public void sent(CallGroup group, long now) {
      Evidence.Period period = evidence.periodOf(now);
      group.number(monitor.breaker.send(), period);
      open.add(group);
      firstSentAt = group.number == 1 ? now : firstSentAt;
      lastSentAt = now;
      refusals.sent();
      attribution.sent(group, now);
      openProbes += group.isProbe() ? 1 : 0;
      for (Call call : group.calls) {
        endReplacement(call);
        if (call.state == Call.State.SENT) {
          call.hedges++;
          stragglers.due.remove(call);
        }
        noteAsked(call, now);
      }
    }

    @Override
    public void ended(CallGroup group, Outcome outcome, long now) {
      boolean answered = outcome instanceof Outcome.Answered;
      if (outcome instanceof Outcome.Throttled) {
        refusals.refused(now);
      } else {
        refusals.taken(group.sentAt);
      }
      // A replacement has no rival to beat, only the time after which it would straggle too.
      closeOut(group, answered && now - group.sentAt < tally.hedgeAfterNanos());
      if (group.isInherited()) {
        Replies.inherited(group, outcome);
      } else {
        probes.ended(group, outcome);
        replies.ended(group, outcome, now);
      }
    }

    @Override
    public void lost(CallGroup group, String cause, long now) {
      closeOut(group, false);
      if (!group.isInherited()) {
        replies.lost(group, cause, now);
      }
    }

    @Override
    public void aborted(CallGroup group) {
      closeOut(group, false);
    }

    private void closeOut(CallGroup group, boolean won) {
      open.unlink(group);
      openProbes -= group.isProbe() ? 1 : 0;
      if (group.purpose() == SiteTally.Purpose.HEDGE && !group.isInherited()) {
        tally.hedgeEnded(won);
      }
    }
  }
}
