package dev.lanternfish.calls.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.statement.StatementContext;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One task's calls. Checking and hashing happen on the task's threads, and the rest on the loop.
 */
final class TaskCaller implements ModelCaller, SiteCaller.Task {
  private static final int MAX_TEXT_BYTES = 16 << 20;

  /** Past this, long texts wait on disk. */
  private static final int TEXT_BYTES_IN_MEMORY = 4 << 20;

  private final SiteCaller.Services services;
  private final StatementContext statement;
  private final long epoch;
  private final Texts texts;
  private final Map<Integer, SiteCaller> sites = new ConcurrentHashMap<>();
  private volatile @Nullable SqlException failure;

  TaskCaller(SiteCaller.Services services, StatementContext statement, long epoch, Spool spool) {
    this.epoch = epoch;
    this.services = services;
    this.statement = statement;
    texts = new Texts(spool, TEXT_BYTES_IN_MEMORY);
  }

  @Override
  public CompletableFuture<Answer> ask(CallSite site, List<Object> given, long rowNumber) {
    List<Object> arguments = site.withoutRowKey(given);
    long draw = site.keyedByRow() ? Double.doubleToLongBits((Double) given.getLast()) : rowNumber;
    SiteCaller caller = callerAt(site);
    try {
      KeyMaker keys = caller.keys(arguments.subList(1, arguments.size()));
      Function<Slice, CompletableFuture<Answer>> ask = part -> ask(caller, keys, part, draw);
      if (site.function() == ModelFunction.AGGREGATE) {
        return GroupReduction.start((List<?>) arguments.getFirst(), ask);
      }
      Slice text = (Slice) arguments.getFirst();
      return keys.question.splits()
          ? GroupReduction.start(List.of(text.toStringUtf8()), ask)
          : ask(caller, keys, text, draw);
    } catch (SqlException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static CompletableFuture<Answer> ask(
      SiteCaller caller, KeyMaker keys, Slice text, long draw) {
    if (text.length() > MAX_TEXT_BYTES) {
      return completedFuture(
          new Answer.RowFailure(Answer.Reason.INPUT_TOO_LONG, "the input is longer than 16 MB"));
    }
    if (text.length() == 0 && keys.question.function() == ModelFunction.EMBED) {
      return completedFuture(
          new Answer.RowFailure(Answer.Reason.INVALID_INPUT, "an empty text has no embedding"));
    }
    return caller.ask(keys, text, draw);
  }

  private SiteCaller callerAt(CallSite site) {
    return sites.computeIfAbsent(
        site.id(), _ -> new SiteCaller(services, statement, site, this, texts));
  }

  @Override
  public void answeredByProxy(CallSite site, int rows) {
    callerAt(site).answeredByProxy(rows);
  }

  @Override
  public void hedge(CompletableFuture<Answer> asked) {
    if (asked instanceof PendingCall call) {
      services
          .loop()
          .execute(
              () -> {
                if (!call.urgent && call.place != null) {
                  call.place.hedge(call);
                }
                call.urgent = true;
              });
    }
  }

  @Override
  public long unsent(CallSite site) {
    return sites.get(site.id()) instanceof SiteCaller caller ? caller.unsent() : 0;
  }

  @Override
  public long overflow(CallSite site) {
    return sites.get(site.id()) instanceof SiteCaller caller ? caller.queues.overflow() : 0;
  }

  @Override
  public long heldBytes() {
    return texts.memoryBytes();
  }

  @Override
  public long paidAnswers(CallSite site) {
    return sites.get(site.id()) instanceof SiteCaller caller ? caller.paidAnswers() : 0;
  }

  @Override
  public void close() {
    services
        .loop()
        .execute(() -> fail(new SqlException(SqlState.QUERY_CANCELED, "the task has ended")));
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public @Nullable SqlException failure() {
    return failure;
  }

  /** Fails every call, now and from now on. */
  @Override
  public void fail(SqlException error) {
    if (failure == null) {
      failure = error;
      sites.values().forEach(SiteCaller::close);
    }
  }
}
