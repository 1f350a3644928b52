package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Tier;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides what happens to each request, whichever protocol brought it. */
final class ModelService implements AutoCloseable {
  private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Logins logins = new Logins();
  private final PromptCache cache = new PromptCache();
  private volatile Behavior behavior;
  private volatile ArrivalLedger ledger = new ArrivalLedger();
  private final BatchEndpoints batches =
      new BatchEndpoints(new BatchQueue(() -> ledger, cache), logins);

  ModelService(Behavior behavior) {
    this.behavior = behavior;
  }

  static boolean happens(double share) {
    return share > 0 && ThreadLocalRandom.current().nextDouble() < share;
  }

  Behavior behavior() {
    return behavior;
  }

  void handle(Exchange exchange, byte[] body) {
    switch (exchange.path) {
      case ModelRequest.CHAT,
          ModelRequest.EMBEDDINGS,
          ModelRequest.MESSAGES,
          ModelRequest.TRANSCRIPTIONS ->
          new Call(exchange, body).begin();
      case "/oauth/token" -> {
        ledger.tokenRequested();
        exchange.send(logins.issue(exchange, body, behavior));
      }
      case "/stats" -> exchange.send(ledger.report());
      case "/reset" -> {
        ArrivalLedger old = ledger;
        ledger = new ArrivalLedger();
        exchange.send(old.report());
      }
      case "/config" -> exchange.send(configure(body));
      case String _ when BatchRequest.isOne(exchange) ->
          batches.handle(new BatchRequest(exchange, body, behavior));
      default -> exchange.send(Refusal.NOT_FOUND.reply(Gateway.Api.OPENAI, behavior, ""));
    }
  }

  @Override
  public void close() {
    batches.close();
  }

  private synchronized Reply configure(byte[] body) {
    try {
      if (body.length > 0) {
        behavior =
            behavior.with(Json.MAPPER.readValue(body, new TypeReference<Map<String, Object>>() {}));
      }
      return Reply.json(behavior.describe());
    } catch (IOException | IllegalArgumentException e) {
      return Refusal.BAD_REQUEST.reply(
          Gateway.Api.OPENAI, behavior, String.valueOf(e.getMessage()));
    }
  }

  /** One request to a model, under the behavior and ledger in force when it came. */
  private final class Call {
    private final Exchange exchange;
    private final Behavior rules = behavior;
    private final ArrivalLedger record = ledger;
    private final ModelRequest request;
    private final Question question;

    Call(Exchange exchange, byte[] body) {
      this.exchange = exchange;
      request =
          new ModelRequest(
              exchange.path, exchange.header("content-type"), body, Tier.STANDARD, rules, cache);
      question = request.question;
    }

    void begin() {
      Refusal denial = logins.check(exchange, request.api, rules);
      Refusal refusal = denial == Refusal.NONE ? request.refusal : denial;
      if (!record.arrive(exchange, question, rules)) {
        record.refused(question);
        exchange.send(request.refuse(Refusal.RATE_LIMIT));
      } else if (refusal != Refusal.NONE) {
        fail(refusal);
      } else {
        finishAfter(
            latencyNanos() + flexNanos() + question.outputTokens * rules.perOutputToken.toNanos());
      }
    }

    private long flexNanos() {
      return question.tier == Tier.FLEX
          ? (long)
              (rules.flexDelay.toNanos()
                  * Math.exp(rules.sigma * ThreadLocalRandom.current().nextGaussian()))
          : 0;
    }

    private long latencyNanos() {
      if (question.markers.contains(Marker.SLOWROW)) {
        return rules.tailMax.toNanos();
      }
      ThreadLocalRandom random = ThreadLocalRandom.current();
      return happens(rules.tailShare)
          ? rules.tailMin.toNanos()
              + (long) (random.nextDouble() * rules.tailMax.minus(rules.tailMin).toNanos())
          : (long) (rules.median.toNanos() * Math.exp(rules.sigma * random.nextGaussian()));
    }

    private void finishAfter(long nanos) {
      Future<?> timer = exchange.thread.schedule(this::finish, nanos, TimeUnit.NANOSECONDS);
      exchange.onAbandoned =
          () -> {
            timer.cancel(false);
            record.abandoned(question);
          };
    }

    private void finish() {
      if (behavior.stalled) {
        finishAfter(STALL_CHECK_NANOS);
      } else if (question.markers.contains(Marker.BROKENROW) || happens(rules.share500)) {
        fail(Refusal.SERVER_ERROR);
      } else if (happens(rules.shareReset)) {
        record.failed(question, "reset");
        exchange.reset();
      } else if (happens(rules.shareMalformed)) {
        record.failed(question, "malformed");
        exchange.send(Reply.ok(Arrays.copyOf(request.answer(), request.answer().length / 2)));
      } else {
        record.answered(question, rules);
        cache.answered(question);
        exchange.send(Reply.ok(request.answer()));
      }
    }

    private void fail(Refusal refusal) {
      record.failed(question, refusal.label());
      exchange.send(request.refuse(refusal));
    }
  }
}
