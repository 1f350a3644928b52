package dev.lanternfish.calls.batch;

import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.batch.BatchException;
import dev.lanternfish.gateway.batch.RemoteBatch;
import dev.lanternfish.net.Method;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One step of one batch, which a coordinator has a worker take. All but SEND may be repeated.
 *
 * @param tag names this try at creating the batch
 * @param triedAt when that try began
 * @param remote the batch as it was last seen
 * @param knownIds for FIND, the provider's ids of the cluster's other batches
 * @param keepAnswers false once the model's answers have been cleared
 */
public record BatchTask(
    Step step,
    Purchase purchase,
    Gateway gateway,
    BatchFile file,
    String tag,
    Instant triedAt,
    @Nullable RemoteBatch remote,
    Set<String> knownIds,
    boolean keepAnswers) {
  public static final Method<BatchTask, Report> RUN =
      new Method<>("batches.run", BatchTask.class, Report.class, Duration.ofHours(1));

  /** Asks the coordinator whether the try with this tag may go on. No answer means no. */
  public static final Method<String, Boolean> MAY_SEND =
      new Method<>("batches.may-send", String.class, Boolean.class, Duration.ofMillis(1500));

  public enum Step {
    SEND,
    FIND,
    POLL,
    /** Polls too. */
    CANCEL,
    COLLECT,
    DELETE
  }

  /**
   * Who buys a batch's answers, and of which model.
   *
   * @param model as seen by the batch's route
   * @param surveyedAt when the search for stored answers began
   * @param readBy when the job may come to read them
   */
  public record Purchase(
      StatementContext statement, Model model, Instant surveyedAt, Instant readBy) {}

  /**
   * @param answers how many inputs have an outcome
   * @param unread how many inputs are in the bill by an estimate, since their results never came
   */
  public record Receipt(CallStats bill, int answers, int unread) {
    static final Receipt EMPTY = new Receipt(CallStats.ZERO, 0, 0);

    /** Each costs the mean of the requests that were read, or else its prompt and whole cap. */
    Receipt withUnread(int requests, BatchFile file, Model model) {
      long known = bill.calls() > 0 ? bill.calls() : file.requests();
      long input = requests * (bill.calls() > 0 ? bill.inputTokens() : file.inputTokens()) / known;
      long output = requests * (bill.calls() > 0 ? bill.outputTokens() : file.outputCaps()) / known;
      double cost =
          model.gateway().priceShare(Tier.BATCH)
              * model.prices().forPrompt(input / Math.max(1, requests)).cost(input, 0, output);
      return new Receipt(
          bill.plus(new CallStats(requests, 0, 0, 0, 0, input, output, cost)),
          answers,
          (int) ((long) requests * file.inputs() / file.requests()));
    }
  }

  /**
   * How a step has ended. It has a fault and a cause, or else whatever the step gives. A step that
   * misses a batch or some of its results also has the receipt that holds if they stay missing.
   */
  public record Report(
      @Nullable RemoteBatch batch,
      @Nullable Receipt receipt,
      BatchException.@Nullable Kind fault,
      @Nullable String cause) {
    static Report of(@Nullable RemoteBatch batch) {
      return new Report(batch, null, null, null);
    }

    public static Report failed(BatchException.Kind fault, @Nullable String cause) {
      return new Report(null, null, fault, cause);
    }
  }
}
