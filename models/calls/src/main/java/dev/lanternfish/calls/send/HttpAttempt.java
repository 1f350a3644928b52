package dev.lanternfish.calls.send;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.spending.Bill;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.http.Exchange;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP request. However it ends, its permit is returned and it is billed once. */
final class HttpAttempt implements Exchange.Listener, Request.Handle {
  /** What a reply tells the cluster about its rate. */
  enum RateSign {
    NONE,
    SLOW_DOWN,
    SHUT_OUT
  }

  /** The gateway's side of the story. */
  interface Observer {
    long nanos();

    Quota.TokenCounting tokenCounting();

    RateSign replied(Request request, int status, Outcome outcome, long sentAt, long now);

    void unanswered();

    void ended();
  }

  private record Payer(Account account, SiteTally site) {}

  /** What a payer was charged as it left the open request. */
  private record Advance(Account account, Bill bill) {}

  private final Request request;
  private final Permits.Permit permit;
  private final Amount reserved;
  private final Prompt.Decoder decoder;
  private final Observer observer;
  private final long sentAt;
  private @Nullable Payer payer;
  private @Nullable Advance advance;

  /** The statement for which a request that is not budgeted was sent. */
  private @Nullable Account sponsor;

  private Runnable hangUp = () -> {};

  /** Null unless another thread has parsed its reply. */
  private Prompt.@Nullable Parsed parsed;

  private boolean arrived;

  /** Whether this node may have ended it, so that the gateway has yet to hear of that. */
  private boolean hungUp;

  /** Whether the gateway may have counted it without saying how. */
  private boolean unanswered = true;

  private boolean ended;

  HttpAttempt(
      Request request,
      Permits.Permit permit,
      Amount reserved,
      Prompt.Decoder decoder,
      Observer observer,
      long now) {
    this.request = request;
    this.permit = permit;
    this.reserved = reserved;
    this.decoder = decoder;
    this.observer = observer;
    sentAt = now;
  }

  void send(Account account, SiteTally site, Transmitter transmitter, Post post) {
    if (request.isBudgeted()) {
      account.send(site, request.purpose(), reserved);
      payer = new Payer(account, site);
    } else {
      sponsor = account;
    }
    request.sent(this, sentAt);
    hangUp = transmitter.send(post, request.isIsolated(), this);
  }

  /** An heir whose budget is short pays nothing, and the old payer gets the likely bill now. */
  @Override
  public void passTo(Account heir, SiteTally site) {
    if (payer == null) {
      return;
    }
    if (heir.covers(reserved)) {
      heir.reserve(site, reserved);
      pay(Bill.NOTHING);
      payer = new Payer(heir, site);
    } else {
      advance = new Advance(payer.account(), request.load().unread(model()));
      pay(advance.bill());
    }
  }

  @Override
  public void abort() {
    pay(request.load().unread(model()));
    hangUp.run();
  }

  @Override
  public void released() {
    hungUp = true;
    end(Bill.NOTHING);
  }

  @Override
  public void arrived() {
    arrived = true;
    if (ended) {
      finishPermit();
    } else {
      permit.delivered();
    }
  }

  @Override
  public Runnable readingOf(Reply reply) {
    Consumer<List<Result>> check = request.packCheck();
    return () -> {
      Prompt.Parsed read = decoder.parse(reply);
      check.accept(read.pack());
      parsed = read;
    };
  }

  @Override
  public void replied(Reply reply) {
    unanswered = false;
    Outcome outcome = parsed == null ? decoder.decode(reply) : parsed.outcome().get();
    parsed = null;
    long now = observer.nanos();
    TokenUsage usage = request.load().plausible(outcome.usage());
    // A success that cannot be read may have filled its cap.
    if (reply.status() != 200 || usage.inputTokens() > 0) {
      permit.produced(usage.outputTokens());
    }
    RateSign sign = observer.replied(request, reply.status(), outcome, sentAt, now);
    if (sign == RateSign.SLOW_DOWN) {
      permit.refused();
    } else if (sign == RateSign.SHUT_OUT) {
      permit.shutOut();
    } else if (usage.reported()) {
      Quota.TokenCounting rule = observer.tokenCounting();
      permit.settle(request.load().counted(rule, usage));
    }
    if (payer != null && usage.inputTokens() + usage.outputTokens() > 0) {
      payer.site().replied(usage.outputTokens() - request.load().cap());
    }
    end(
        new Bill(
            usage.inputTokens(), usage.cachedTokens(), usage.outputTokens(), usage.cost(model())));
    request.ended(outcome, now);
  }

  @Override
  public void failed(String cause) {
    hungUp = true;
    observer.unanswered();
    end(request.load().unread(model()));
    request.ended(new Outcome.Transient(cause), observer.nanos());
  }

  @Override
  public void lost(String cause) {
    observer.unanswered();
    end(request.load().unread(model()));
    request.lost(cause, observer.nanos());
  }

  @Override
  public void turnedAway() {
    unanswered = false;
    end(Bill.NOTHING);
    request.ended(new Outcome.Throttled(Duration.ZERO, "", TokenUsage.NONE), observer.nanos());
  }

  /**
   * A stream can be reset while its bytes are still on their way, and the permit waits for them.
   */
  private void end(Bill bill) {
    checkState(!ended, "a request ended twice");
    ended = true;
    if (arrived) {
      finishPermit();
    }
    observer.ended();
    pay(bill);
  }

  /** A reply that has no usage counts the tokens that were likely. */
  private void finishPermit() {
    long tokens = request.load().weight(observer.tokenCounting());
    if (unanswered) {
      permit.keepSpare();
    }
    if (hungUp) {
      permit.hungUp(tokens);
    } else {
      permit.settle(tokens);
    }
  }

  private void pay(Bill bill) {
    if (payer != null) {
      payer.account().settle(payer.site(), reserved, bill);
      payer = null;
    } else if (advance != null) {
      advance.account().correct(model(), advance.bill(), bill);
      advance = null;
    } else if (sponsor != null) {
      sponsor.addToDay(model(), bill);
      sponsor = null;
    }
  }

  private Model model() {
    return request.prompt().model();
  }
}
