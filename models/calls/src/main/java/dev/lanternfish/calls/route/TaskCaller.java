package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.statement.StatementContext;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One task's calls, at all its sites. */
final class TaskCaller implements ModelCaller, SiteCaller.Task {

  /** Past this much of them, long texts wait on disk. */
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
  public <R> CallPages<R> open(CallSite site, CallPages.Listener<R> listener) {
    SiteCaller caller = callerAt(site);
    return site.attachments()
        ? new AttachmentPages<>(site.model(), caller, this, services, texts, listener)
        : new GroupPages<>(
            caller,
            listener,
            new TextPages<>(caller, services, texts, listener),
            part -> new TextPages<>(caller, services, texts, part));
  }

  private SiteCaller callerAt(CallSite site) {
    return sites.computeIfAbsent(site.id(), _ -> new SiteCaller(services, statement, site, this));
  }

  @Override
  public void answeredByProxy(CallSite site, int rows) {
    callerAt(site).answeredByProxy(rows);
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
  public void hurry() {
    services.loop().execute(() -> sites.values().forEach(SiteCaller::hedgeAll));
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
