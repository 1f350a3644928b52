package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Model;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a reply says. Who is to blame for a failure is for the caller to prove. */
public sealed interface Outcome {
  /** What the reply bills. An error may bill too. */
  TokenUsage usage();

  /**
   * The gateway's own words, with anything like a key masked. They can quote a row, so only those
   * in reply to a probe may be shown.
   */
  default String detail() {
    return "";
  }

  /**
   * @param results one for each input, in the inputs' order
   * @param undercount null unless its inputs have failed only for the reply's count of tokens
   */
  record Answered(
      List<Result> results, TokenUsage usage, Signature signature, @Nullable Undercount undercount)
      implements Outcome {
    public Answered(List<Result> results, TokenUsage usage, Signature signature) {
      this(results, usage, signature, null);
    }

    public Answered with(List<Result> others, TokenUsage billed) {
      return new Answered(others, billed, signature);
    }

    /** What it says, given that the server's context holds at least so many tokens. */
    public Answered within(long contextTokens) {
      return undercount != null && undercount.leastTokens() <= contextTokens
          ? with(undercount.ifWhole(), usage)
          : this;
    }

    /** A reply that echoes its route's own name for the model does not say which model that is. */
    public String servedBy(Model asked) {
      boolean hasOwnName = !asked.remoteName().equals(asked.pool().baseName());
      return hasOwnName && signature.name().equals(asked.remoteName()) ? "" : signature.name();
    }
  }

  /**
   * A chat reply counted too few tokens for its text. The server has either cut the text, or left
   * out a start that it had cached.
   *
   * @param leastTokens the server has read the text whole if its context holds so many
   * @param ifWhole what the reply then says
   */
  record Undercount(long leastTokens, List<Result> ifWhole) {
    /** No chat model's context holds fewer tokens. */
    public static final int SMALLEST_CONTEXT = 500;
  }

  /**
   * It has the form of an answer, but is not known to be the model's whole answer. That may be the
   * gateway's doing or the input's.
   *
   * @param failure a whole sentence, for a row or a statement that gets nothing else
   * @param byAnotherModel whether a model has answered under a name that is not declared
   */
  record Unusable(Result.Failure failure, boolean byAnotherModel, TokenUsage usage)
      implements Outcome {}

  /** A reply about several rows that cannot be trusted: each row must be asked about alone. */
  record BadPack(TokenUsage usage) implements Outcome {}

  /**
   * The gateway says that an input is too long or is filtered.
   *
   * @param mayBeCrowded whether the open requests may have filled one context together
   */
  record BadInput(Result.Failure failure, boolean mayBeCrowded, TokenUsage usage)
      implements Outcome {}

  /** The gateway takes fewer inputs in a request: {@code most}, or 0 if it does not say. */
  record TooManyInputs(int most, TokenUsage usage) implements Outcome {}

  /** A refusal that does not say whether the input or the whole kind of request is wrong. */
  record Unexplained(SqlException error, String detail, TokenUsage usage) implements Outcome {}

  /**
   * The gateway says that every request like this one will fail.
   *
   * @param unpaid whether that is for want of credit
   */
  record Fatal(SqlException error, String detail, boolean unpaid, TokenUsage usage)
      implements Outcome {}

  /**
   * The provider has learned something of the model's dialect: encode the request again. This costs
   * the inputs no attempt, and happens to a request only a few times.
   */
  record Reworded(TokenUsage usage) implements Outcome {}

  /** A rate limit, which delays the inputs and costs them no attempt. */
  record Throttled(Duration retryAfter, String detail, TokenUsage usage) implements Outcome {}

  /** A 429 "Request too large", which is sometimes a rate limit and sometimes permanent. */
  record Oversized(Duration retryAfter, TokenUsage usage) implements Outcome {}

  /**
   * Worth another attempt.
   *
   * @param overloaded whether it may be a limiter's way to say "slower"
   */
  record Transient(
      String cause, Duration retryAfter, boolean overloaded, TokenUsage usage, String detail)
      implements Outcome {
    public Transient(String cause) {
      this(cause, TokenUsage.NONE);
    }

    public Transient(String cause, TokenUsage usage) {
      this(cause, Duration.ZERO, false, usage, "");
    }
  }
}
