package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.books.Account;
import dev.lanternfish.calls.books.Amount;
import dev.lanternfish.calls.books.Tally;
import dev.lanternfish.cluster.Permits;
import dev.lanternfish.gateway.http.Exchange;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.http.Target;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Usage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One HTTP request. It sees to its permit and its payer's books, however it ends. */
final class Attempt implements Exchange.Listener {
  final Request request;
  final Site payer;
  private final Prompt.Decoder decoder;
  final long sentAt = System.nanoTime();
  private final Permits.Permit permit;
  private final Amount reserved;
  private final Outcomes outcomes;
  private final GatewayMeters meters;
  private @Nullable Exchange exchange;
  private boolean undecidedHedge;
  private boolean arrived;
  private boolean ended;

  Attempt(
      Request request,
      Site payer,
      Permits.Permit permit,
      Amount reserved,
      Outcomes outcomes,
      GatewayMeters meters,
      Prompt.Decoder decoder) {
    this.request = request;
    this.payer = payer;
    this.permit = permit;
    this.reserved = reserved;
    this.outcomes = outcomes;
    this.meters = meters;
    this.decoder = decoder;
  }

  void send(GatewayClient client, Target target, Post post) {
    Tally.Purpose purpose = request.nextPurpose();
    undecidedHedge = purpose == Tally.Purpose.HEDGE;
    payer.tally.sent(purpose);
    payer.tenant.account.allowance().reserve(reserved);
    meters.sent(purpose);
    request.add(this);
    exchange = client.send(target, post, this);
  }

  /** Another attempt has answered first, or has had to be sent. */
  void outrun() {
    if (undecidedHedge) {
      undecidedHedge = false;
      payer.tally.hedgeLost();
    }
  }

  /** Many gateways bill a request that is abandoned, so the budget counts its prompt. */
  void abort() {
    outrun();
    if (exchange != null) {
      exchange.abort();
    }
    end(request.inputTokens(), 0);
  }

  @Override
  public void arrived() {
    arrived = true;
    if (ended) {
      permit.finished();
    } else {
      permit.delivered();
    }
  }

  @Override
  public void replied(Reply reply) {
    Outcome outcome = decoder.decode(reply);
    long nanos = System.nanoTime() - sentAt;
    Usage usage = outcome.usage();
    payer.tally.billed(usage.inputTokens(), usage.outputTokens());
    if (outcome instanceof Outcome.Throttled) {
      permit.refused();
      meters.throttled();
    } else if (outcome instanceof Outcome.Answered && !request.isProbe()) {
      payer.tally.took(nanos);
      meters.answered(nanos, usage);
      if (undecidedHedge) {
        payer.tally.hedgeWon();
      }
    }
    end(usage.inputTokens(), usage.outputTokens());
    outcomes.handle(this, outcome);
  }

  @Override
  public void failed(String cause) {
    end(request.inputTokens(), 0);
    outcomes.handle(this, new Outcome.Transient(cause));
  }

  @Override
  public void turnedAway() {
    end(0, 0);
    outcomes.handle(this, new Outcome.Throttled(Duration.ZERO, ""));
  }

  /**
   * A stream can be reset while its bytes are still on their way, and the permit waits for them.
   */
  private void end(long inputTokens, long outputTokens) {
    ended = true;
    if (arrived) {
      permit.finished();
    }
    meters.ended();
    Account account = payer.tenant.account;
    double cost = payer.model.cost(inputTokens, outputTokens);
    account.allowance().settle(reserved, inputTokens + outputTokens, cost);
    if (account.allowance().isStuck()) {
      account.reportSoon();
    }
  }
}
