package dev.lanternfish.calls.spending;

import dev.lanternfish.core.model.CallStats;

/** A quantity of each thing that a statement can have a budget for. */
public record Amount(long calls, long tokens, double cost) {
  public static final Amount ZERO = new Amount(0, 0, 0);

  public static Amount of(CallStats used) {
    return new Amount(used.calls(), used.inputTokens() + used.outputTokens(), used.cost());
  }

  public Amount plus(Amount other) {
    return new Amount(calls + other.calls, tokens + other.tokens, cost + other.cost);
  }

  public Amount minus(Amount other) {
    return new Amount(calls - other.calls, tokens - other.tokens, cost - other.cost);
  }

  public Amount times(long factor) {
    return new Amount(calls * factor, tokens * factor, cost * factor);
  }

  public Amount min(Amount other) {
    return new Amount(
        Math.min(calls, other.calls), Math.min(tokens, other.tokens), Math.min(cost, other.cost));
  }

  public Amount costingAtMost(double limit) {
    return new Amount(calls, tokens, Math.min(cost, limit));
  }

  public Amount max(Amount other) {
    return new Amount(
        Math.max(calls, other.calls), Math.max(tokens, other.tokens), Math.max(cost, other.cost));
  }

  public boolean fits(Amount limit) {
    return calls <= limit.calls && tokens <= limit.tokens && cost <= limit.cost;
  }
}
