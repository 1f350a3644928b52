package dev.lanternfish.calls.request;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.send.Senders;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.Health;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call site of one statement at one owner. Its calls wait in one queue, from which a {@link
 * RouteQueue} for each of the model's gateways takes them.
 */
public final class SiteQueue {
  private static final Result.Failure OVER_MAX_INPUT_BYTES =
      new Result.Failure(
          Answer.Reason.INPUT_TOO_LONG, "the input is longer than the model's max_input_bytes");

  /**
   * With more calls than this at one owner, a query waits for the quota rather than for replies.
   */
  private static final int FEW_CALLS = 1000;

  private final SharedSite site;
  private final Loop loop;
  private final Account account;
  private final SiteTally tally;
  private final Senders senders;
  private final Function<Model, RemoteModel> remotes;
  private final Fusion fusion;
  private final QueueHost host;
  private final Calls calls = new Calls();
  private final Standing standing;
  private final FailedRows failedRows;
  private final Stragglers stragglers;
  private final AuditReserve reserve;
  private final RouteChoice routes;
  private final SiteAttachments attachments;
  private final LongConsumer tick = this::tick;
  private @Nullable Question question;
  private boolean closed;

  public SiteQueue(
      Loop loop,
      Account account,
      CallSite callSite,
      List<Route> pool,
      Senders senders,
      InputReader inputs,
      Function<Model, RemoteModel> remotes,
      Fusion fusion,
      QueueHost host) {
    this.loop = loop;
    this.account = account;
    this.senders = senders;
    this.remotes = remotes;
    this.host = host;
    tally = account.tally(callSite);
    standing = new Standing(account.statement().id());
    failedRows = new FailedRows(calls, standing.run, this::attributionChanged);
    stragglers = new Stragglers(tally);
    reserve = new AuditReserve(calls, stragglers, callSite.packingTolerance());
    routes = new RouteChoice(tally, this::isSmall);
    attachments = new SiteAttachments(callSite, inputs, loop, new Reads());
    site =
        new SharedSite(
            callSite,
            loop,
            account,
            tally,
            host,
            calls,
            standing,
            failedRows,
            stragglers,
            reserve,
            attachments);
    this.fusion = fusion;
    use(pool);
    tally.watch(this::health, this::quotaUse);
    senders.startTicking(tick);
  }

  private boolean isSmall() {
    return !account.statement().workload().job() && tally.calls() + backlog() <= FEW_CALLS;
  }

  /** Sends on these routes from now on. Requests that are open on others run to their end. */
  public void use(List<Route> pool) {
    attachments.use(pool);
    routes.follow(pool, this::open, loop.nanos());
  }

  private RouteQueue open(Route route) {
    Model model = site.callSite().model().via(route);
    var opened =
        new RouteQueue(
            site,
            routes,
            model,
            senders.of(route.gateway()),
            remotes.apply(model),
            fusion,
            this::attributionChanged);
    if (question != null) {
      opened.probes.promptOf(question);
    }
    return opened;
  }

  public Prompt prompt(Question question) {
    this.question = question;
    return routes.all().stream().map(route -> route.probes.promptOf(question)).toList().getFirst();
  }

  /** Null if the gateway has left the pool. */
  public @Nullable RequestForm formOn(String gateway, Question asked) {
    return routes.through(gateway) instanceof RouteQueue route ? route.form(asked) : null;
  }

  /** Whether batches must wait for probes to show what a gateway calls the model. */
  public boolean awaitsNames() {
    long now = loop.nanos();
    List<RouteQueue> unknown =
        routes.all().stream().filter(route -> route.awaitsName(now)).toList();
    unknown.forEach(route -> route.offer(now));
    return !unknown.isEmpty();
  }

  /** The undeclared names that probes have shown the model to have. */
  public List<String> learnedNames() {
    return routes.all().stream().flatMap(RouteQueue::learnedName).distinct().toList();
  }

  private Prompt sitePrompt() {
    return routes.all().getFirst().probes.sitePrompt();
  }

  /** A call had a stored answer. */
  public void foundValue(Question asked, Frame.Source source) {
    if (source == Frame.Source.CACHED) {
      failedRows.valueFound();
    } else {
      failedRows.valueBought();
    }
    for (RouteQueue route : routes.all()) {
      route.probes.hasAnswer(asked);
    }
  }

  /** How many calls wait to be sent. */
  public int backlog() {
    int queued = calls.queued.size();
    for (RouteQueue route : routes.all()) {
      queued += route.calls.queued.size();
    }
    return queued;
  }

  /** At most how many requests need a budget now. */
  public int demand() {
    return backlog()
        + (int) routes.all().stream().filter(route -> route.isProbeDue(loop.nanos())).count();
  }

  /** Takes note of a call that is about to be looked up, if it may share a request. */
  public void expect(Call call, Supplier<byte[]> text) {
    if (site.callSite().company() > 0) {
      fusion.add(call, site, () -> routes.all().forEach(RouteQueue::wake), text.get());
    }
  }

  /** Says whether a call that must be bought waits for others about its text, until it hears. */
  public boolean awaitsCompany(Call call, Runnable proceed) {
    return site.callSite().company() > 0 && fusion.holds(call, proceed);
  }

  /** Takes a call that has no stored answer. */
  public void submit(Call call, long now) {
    checkState(call.state == Call.State.NEW && !closed, "a call was submitted out of turn");
    if (call.lookingAgain) {
      call.lookingAgain = false;
      if (call.unconfirmed instanceof Call.Unconfirmed first) {
        routes.all().getFirst().secondOpinions.judge(call, first.gateway(), first.failure());
      } else {
        calls.retry(call);
      }
      routes.all().forEach(RouteQueue::wake);
      return;
    }
    if (attachments.admit(call) instanceof Result.Failure unusable) {
      failUnsent(call, unusable, now);
      return;
    }
    int mostBytes = site.callSite().model().maxInputBytes();
    if (mostBytes > 0 && call.textBytes() > mostBytes) {
      failUnsent(call, OVER_MAX_INPUT_BYTES, now);
      return;
    }
    call.queuedAt = now;
    calls.move(call, call.isUnderWay() ? Call.State.SENT : Call.State.QUEUED);
    if (call.state == Call.State.QUEUED
        && account.statement().models().cache() != ModelSettings.Cache.OFF) {
      for (RouteQueue route : routes.all()) {
        if (route.claims(call, now)) {
          return;
        }
      }
    }
    // A longer queue is in the fair queue already, or waits for something that the tick retries.
    int backlog = backlog();
    for (RouteQueue route : routes.all()) {
      if (backlog == 1 || backlog == route.groupLimit()) {
        route.wake();
      }
    }
  }

  /** Takes a call that a batch has failed, and billed. It is judged as a live failure is. */
  public void submitFailed(
      Call call, String gateway, Result.Failure failure, boolean allFailed, long now) {
    site.noteAsked(call, now);
    RouteQueue route = routes.all().getFirst();
    if (allFailed && routes.secondOpinions(gateway).isEmpty()) {
      route.secondOpinions.askLiveUnlessItFailedBefore(call, failure);
    } else {
      route.secondOpinions.judge(call, gateway, failure);
    }
  }

  private void failUnsent(Call call, Result.Failure failure, long now) {
    site.noteAsked(call, now);
    failedRows.fail(call, failure);
  }

  private final class Reads implements SiteAttachments.Listener {
    @Override
    public void ready() {
      offer(loop.nanos());
    }

    @Override
    public void unsendable(Call call, Result.Failure failure) {
      failUnsent(call, failure, loop.nanos());
    }

    @Override
    public void failed(SqlException error) {
      host.fail(error);
    }
  }

  /** A request for the call's input has left, so the call waits for that. */
  public void follow(Call call) {
    if (call.state == Call.State.QUEUED) {
      placeOf(call).move(call, Call.State.SENT);
    }
  }

  /** The last request for the call's input has ended, and left the call without a result. */
  public void retry(Call call) {
    if (call.state == Call.State.SENT) {
      stragglers.due.remove(call);
      placeOf(call).retry(call);
      routes.all().forEach(RouteQueue::wake);
    }
  }

  /** Its input has a reply, so no hedge is due. */
  public void replied(Call call) {
    stragglers.due.remove(call);
  }

  /**
   * A job's queue can be a minute long at an owner that is behind, so there the call goes first.
   */
  public void hurry(Call call) {
    stragglers.hurry(call);
    if (call.state == Call.State.QUEUED && account.statement().workload().job()) {
      placeOf(call).putFirst(call);
    }
  }

  /**
   * Whether the call is a straggler that its shard's new owner may ask about again. That uses up a
   * hedge, which this node may have no permit left to send.
   */
  public boolean tryHedgeElsewhere(Call call) {
    boolean granted = stragglers.hasHedgeLeft() && stragglers.due.remove(call);
    if (granted) {
      tally.useHedge();
    }
    return granted;
  }

  /** The call has its result, or nobody wants it. */
  public void remove(Call call) {
    calls.move(call, Call.State.DONE);
    if (call.route != null) {
      call.route.forget(call);
    }
    stragglers.forget(call);
    reserve.forget(call);
    attachments.release(call);
    if (site.callSite().company() > 0) {
      fusion.remove(call);
    }
  }

  /** The ledger has spoken, or the lease has become valid. */
  public void resume() {
    standing.doubt(tally.isInDoubt(), this::mayBeSpared);
    passOnFailures();
    offer(loop.nanos());
  }

  private void mayBeSpared(Consumer<Boolean> found) {
    if (failedRows.hasBoughtValues()) {
      found.accept(true);
    } else {
      host.mayHaveUnmarkedFailures(sitePrompt(), found);
    }
  }

  /** A job may end with these rows, and its ledger must then know the site's standing. */
  private void passOnFailures() {
    if (!calls.failed.isEmpty()
        && (!account.statement().workload().job()
            || standing.knowsStanding(this::findEarlierAnswers))) {
      failedRows.heard(tally.failedRowsHeard());
    }
  }

  private void findEarlierAnswers(Consumer<Boolean> found) {
    host.findEarlierAnswers(sitePrompt(), found);
  }

  /**
   * Hangs up on its requests, except those in which {@code heirs} finds a site with an interest.
   */
  public void close(Function<Call, @Nullable SiteQueue> heirs) {
    closed = true;
    senders.stopTicking(tick);
    reserve.close();
    allCalls().flatMap(each -> each.all().stream()).toList().forEach(Call::abandoned);
    for (RouteQueue route : routes.all()) {
      route.close(
          call -> heirs.apply(call) instanceof SiteQueue heir ? heir.routeLike(route) : null);
    }
    checkState(
        routes.all().stream().allMatch(RouteQueue::isIdle) && calls.all().isEmpty(),
        "a closed site still has calls");
  }

  private RouteQueue routeLike(RouteQueue other) {
    return requireNonNullElse(routes.through(other.gateway()), routes.all().getFirst());
  }

  private Calls placeOf(Call call) {
    return call.route instanceof RouteQueue route && route.calls.holds(call) ? route.calls : calls;
  }

  private Stream<Calls> allCalls() {
    return Stream.concat(routes.all().stream().map(route -> route.calls), Stream.of(calls));
  }

  private boolean isWaiting() {
    return allCalls().anyMatch(Calls::anyWaiting) || routes.anyRowsWait() || standing.awaitsValue();
  }

  private QuotaUse quotaUse() {
    return isWaiting() && !closed ? routes.quotaUse(loop.nanos()) : QuotaUse.NONE;
  }

  private Health health() {
    Health health =
        isWaiting()
            ? standing.health(failedRows, routes.pace(), routes.trouble(loop.nanos()))
            : standing.health(failedRows, Bottleneck.NO_CALLS, null);
    return closed ? health.retired() : health;
  }

  private void attributionChanged() {
    if (!calls.failed.isEmpty() && backlog() == 0) {
      account.reportSoon();
    }
    offer(loop.nanos());
  }

  private void offer(long now) {
    if (!closed) {
      routes.all().forEach(route -> route.offer(now));
    }
  }

  private void tick(long now) {
    if (routes.all().size() > 1) {
      routes.review(now);
    }
    routes.all().forEach(route -> route.tick(now));
    reserve.review();
    passOnFailures();
    hedge(now);
    attachments.tick(now);
    offer(now);
  }

  private void hedge(long now) {
    stragglers.find(
        host.hasRunDry(now) ? allCalls().flatMap(each -> each.sent.stream()).toList() : List.of(),
        now);
    List<CallGroup> slow = new ArrayList<>();
    routes.all().forEach(route -> slow.addAll(route.replaceable(now)));
    int wanted = stragglers.hedgesWanted(routes.all().getFirst().groupLimit()) + slow.size();
    tally.wantHedges(wanted);
    if (wanted > tally.hedgesLeft()) {
      account.reportSoon();
    }
    for (CallGroup group : slow) {
      if (stragglers.hasHedgeLeft()) {
        stragglers.replace(group);
      }
    }
  }
}
