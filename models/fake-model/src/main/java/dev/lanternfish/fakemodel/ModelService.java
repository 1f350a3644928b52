package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides what happens to each request, whichever protocol brought it. */
final class ModelService {
  private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private volatile Behavior behavior;
  private volatile ArrivalLedger ledger = new ArrivalLedger();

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
      case "/v1/chat/completions", "/v1/embeddings" -> new Call(exchange).begin(body);
      case "/stats" -> exchange.send(ledger.report());
      case "/reset" -> {
        ArrivalLedger old = ledger;
        ledger = new ArrivalLedger();
        exchange.send(old.report());
      }
      case "/config" -> exchange.send(configure(body));
      default -> exchange.send(Refusal.NOT_FOUND.reply(behavior));
    }
  }

  private synchronized Reply configure(byte[] body) {
    try {
      if (body.length > 0) {
        behavior =
            behavior.with(Json.MAPPER.readValue(body, new TypeReference<Map<String, Object>>() {}));
      }
      return Reply.json(behavior.describe());
    } catch (IOException | IllegalArgumentException e) {
      return Refusal.BAD_REQUEST.reply(behavior, String.valueOf(e.getMessage()));
    }
  }

  /** One request to a model, under the behavior and ledger in force when it came. */
  private final class Call {
    private final Exchange exchange;
    private final Behavior rules = behavior;
    private final ArrivalLedger record = ledger;
    private final Question question = new Question();
    private byte[] answer = new byte[0];
    private String detail = "";

    Call(Exchange exchange) {
      this.exchange = exchange;
    }

    void begin(byte[] body) {
      Refusal refusal = read(body);
      if (!record.arrive(exchange, question, rules)) {
        record.refused(question);
        exchange.send(Refusal.RATE_LIMIT.reply(rules));
      } else if (refusal != Refusal.NONE) {
        fail(refusal);
      } else {
        finishAfter(latencyNanos() + question.outputTokens * rules.perOutputToken.toNanos());
      }
    }

    private Refusal read(byte[] body) {
      try {
        JsonNode request = Json.MAPPER.readTree(body);
        ObjectNode reply =
            exchange.path.endsWith("embeddings")
                ? EmbeddingsEndpoint.answer(request, question, rules)
                : ChatEndpoint.answer(request, question, rules);
        if (!rules.omitUsage) {
          reply
              .putObject("usage")
              .put("prompt_tokens", question.inputTokens)
              .put("completion_tokens", question.outputTokens)
              .put("total_tokens", question.inputTokens + question.outputTokens);
        }
        answer = Json.write(reply);
        if (request.has(rules.rejectParameter)) {
          detail = "'" + rules.rejectParameter + "' is not supported with this model";
          return Refusal.UNSUPPORTED_PARAMETER;
        }
        return refusal();
      } catch (IOException | IllegalArgumentException e) {
        detail = String.valueOf(e.getMessage());
        return Refusal.BAD_REQUEST;
      }
    }

    private Refusal refusal() {
      if (!rules.apiKey.isEmpty() && !exchange.authorization.equals("Bearer " + rules.apiKey)) {
        return Refusal.UNAUTHORIZED;
      } else if (rules.failWith != Refusal.NONE) {
        return rules.failWith;
      } else if (question.markers.contains(Marker.POISON)
          || question.longestInputTokens + (rules.capTakesContext ? question.outputCap : 0)
              > rules.contextTokens) {
        return Refusal.CONTEXT_LENGTH;
      } else if (question.markers.contains(Marker.BLOCKEDROW)) {
        return Refusal.CONTENT_FILTER;
      } else if (question.markers.contains(Marker.HUGEROW)) {
        return Refusal.TOO_LARGE;
      } else if (question.markers.contains(Marker.NORETRYROW)) {
        return Refusal.NO_RETRY;
      }
      return happens(rules.share429) ? Refusal.RATE_LIMIT : Refusal.NONE;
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
        exchange.send(Reply.ok(Arrays.copyOf(answer, answer.length / 2)));
      } else {
        record.answered(question, rules);
        exchange.send(Reply.ok(answer));
      }
    }

    private void fail(Refusal refusal) {
      record.failed(question, refusal.label());
      exchange.send(refusal.reply(rules, detail));
    }
  }
}
