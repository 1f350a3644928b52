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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One task's asks. Checking and hashing happen on the task's threads, and the rest on the loop. */
final class Caller implements ModelCaller {
  private static final int MAX_TEXT_BYTES = 16 << 20;
  private static final int MAX_OPTIONS = 1000;
  private static final int MAX_OPTION_CHARACTERS = 1 << 20;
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
    List<String> options = options(arguments);
    if (options == null) {
      return invalid(
          "%s needs 1 to %d labels, fields or instructions, none of them NULL and 1 MB in all"
              .formatted(site.function().sqlName(), MAX_OPTIONS));
    }
    Inquiry inquiry = inquiries.computeIfAbsent(site.id(), _ -> new Inquiry(this, site));
    Question question = inquiry.question(options);
    if (site.function() == ModelFunction.AGGREGATE) {
      return GroupReduction.start(
          (List<?>) arguments.getFirst(), text -> ask(inquiry, question, text, sample));
    }
    return ask(inquiry, question, (Slice) arguments.getFirst(), sample);
  }

  private CompletableFuture<Answer> ask(
      Inquiry inquiry, Question question, Slice text, long sample) {
    if (text.length() > MAX_TEXT_BYTES) {
      return completedFuture(
          new Answer.RowFailure(Answer.Reason.INPUT_TOO_LONG, "the input is longer than 16 MB"));
    }
    if (text.length() == 0 && inquiry.site.function() == ModelFunction.EMBED) {
      return invalid("an empty text has no embedding");
    }
    return inquiry.ask(question, text, sample);
  }

  /** Null if they could not make a request. */
  private static @Nullable List<String> options(List<Object> arguments) {
    if (arguments.size() == 1) {
      return List.of();
    }
    List<?> given = arguments.get(1) instanceof List<?> array ? array : arguments.subList(1, 2);
    List<String> options = new ArrayList<>(given.size());
    long characters = 0;
    for (Object element : given) {
      if (!(element instanceof String option)) {
        return null;
      }
      options.add(option);
      characters += option.length();
    }
    boolean fits = options.size() <= MAX_OPTIONS && characters <= MAX_OPTION_CHARACTERS;
    return fits && !options.isEmpty() ? options : null;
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
