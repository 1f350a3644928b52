package dev.lanternfish.calls.asker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One task's asks. Checking and hashing happen on the task's threads, and the rest on the loop. */
final class Caller implements ModelCaller {
  private static final int MAX_TEXT_BYTES = 16 << 20;
  private static final double SMOOTHING = 1.0 / 64;

  final Asker asker;
  final StatementContext statement;
  private final Map<Integer, Inquiry> inquiries = new ConcurrentHashMap<>();
  private volatile @Nullable SqlException failure;
  private volatile double queueMillis;

  Caller(Asker asker, StatementContext statement) {
    this.asker = asker;
    this.statement = statement;
  }

  @Override
  public CompletableFuture<Answer> ask(CallSite site, List<Object> arguments, long sample) {
    Inquiry inquiry = inquiries.computeIfAbsent(site.id(), _ -> new Inquiry(this, site));
    KeyMaker question;
    try {
      question = inquiry.question(List.copyOf(arguments.subList(1, arguments.size())));
    } catch (SqlException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (site.function() == ModelFunction.AGGREGATE) {
      return GroupReduction.start(
          (List<?>) arguments.getFirst(), text -> ask(inquiry, question, text, sample));
    }
    return ask(inquiry, question, (Slice) arguments.getFirst(), sample);
  }

  private CompletableFuture<Answer> ask(
      Inquiry inquiry, KeyMaker question, Slice text, long sample) {
    if (text.length() > MAX_TEXT_BYTES) {
      return completedFuture(
          new Answer.RowFailure(Answer.Reason.INPUT_TOO_LONG, "the input is longer than 16 MB"));
    }
    if (text.length() == 0 && inquiry.site.function() == ModelFunction.EMBED) {
      return invalid("an empty text has no embedding");
    }
    return inquiry.ask(question, text, sample);
  }

  private static CompletableFuture<Answer> invalid(String message) {
    return completedFuture(new Answer.RowFailure(Answer.Reason.INVALID_INPUT, message));
  }

  @Override
  public long paidAnswers(CallSite site) {
    Inquiry inquiry = inquiries.get(site.id());
    return inquiry == null ? 0 : inquiry.paidAnswers.get();
  }

  @Override
  public long queueMillis() {
    return Math.round(queueMillis);
  }

  @Override
  public void close() {
    asker.loop.execute(() -> fail(new SqlException(SqlState.QUERY_CANCELED, "the task has ended")));
  }

  void waited(int millis) {
    queueMillis += (millis - queueMillis) * SMOOTHING;
  }

  @Nullable SqlException failure() {
    return failure;
  }

  /** Fails every ask, now and from now on. */
  void fail(SqlException error) {
    if (failure == null) {
      failure = error;
      inquiries.values().forEach(inquiry -> inquiry.fail(error));
    }
  }
}
