package dev.lanternfish.gateway.openai;

import dev.lanternfish.core.SqlException;
import java.time.Duration;
import java.util.List;

/** What a reply means for the inputs of its request. */
public sealed interface Outcome {
  /** The tokens that the gateway bills for the request. */
  default Usage usage() {
    return Usage.NONE;
  }

  record Usage(long inputTokens, long outputTokens) {
    static final Usage NONE = new Usage(0, 0);
  }

  /** One result for each input, in the inputs' order. */
  record Answered(List<Result> results, Usage usage) implements Outcome {}

  /** A packed reply that cannot be trusted: each row must be asked about alone. */
  record BadPack(Usage usage) implements Outcome {}

  /** At least one input can never be answered. */
  record BadInput(Result.Failure failure) implements Outcome {}

  /** The gateway takes fewer inputs in a request. */
  record TooManyInputs() implements Outcome {}

  /** A refusal that does not say whether the input or the whole kind of request is wrong. */
  record Unexplained(SqlException error) implements Outcome {}

  /** Every request like this one will fail. */
  record Fatal(SqlException error) implements Outcome {}

  /** The model wants its output cap as {@code max_completion_tokens}. */
  record WrongCapField() implements Outcome {}

  /** A rate limit, which delays the inputs and costs them no attempt. */
  record Throttled(Duration retryAfter) implements Outcome {}

  /** A 429 "Request too large", which is sometimes a rate limit and sometimes permanent. */
  record Oversized(Duration retryAfter) implements Outcome {}

  /** Worth another attempt. */
  record Transient(String cause, Duration retryAfter, Usage usage) implements Outcome {
    public Transient(String cause) {
      this(cause, Duration.ZERO, Usage.NONE);
    }
  }
}
