package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.books.Account;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One statement at one owner. */
final class Tenant implements Account.Spender {
  /** An empty queue that is fed more often than this only means that the scan is slow. */
  private static final long DRY_AFTER = TimeUnit.MILLISECONDS.toNanos(200);

  final Account account;

  /** Marks the answers that the statement stores. */
  final long writer;

  final long startedAtMillis = System.currentTimeMillis();
  final Map<CallSite, Site> sites = new HashMap<>();
  private final Owner owner;
  private long bytes;
  private long peeks;
  private long fedAt = System.nanoTime();

  Tenant(Owner owner, Account account) {
    this.owner = owner;
    this.account = account;
    writer = Deal.hash(account.statement().id());
  }

  void fed(long time) {
    if (time - fedAt > 0) {
      fedAt = time;
    }
  }

  boolean hasRunDry(long now) {
    return now - fedAt > DRY_AFTER && backlog() == 0;
  }

  long bytes() {
    return bytes;
  }

  void hold(long change) {
    bytes += change;
    owner.hold(change);
  }

  void startPeek() {
    peeks++;
    hold(Peek.BYTES);
  }

  /** False if the statement has ended meanwhile, and its memory was given back then. */
  boolean endPeek() {
    if (account.hasEnded()) {
      return false;
    }
    peeks--;
    hold(-Peek.BYTES);
    return true;
  }

  @Override
  public long backlog() {
    long backlog = 0;
    for (Site site : sites.values()) {
      backlog += site.backlog();
    }
    return backlog;
  }

  @Override
  public void resume() {
    sites.values().forEach(Site::offer);
  }

  @Override
  public void fail(SqlException error) {
    sites.values().forEach(site -> site.fail(error));
  }

  @Override
  public void end() {
    List.copyOf(sites.values()).forEach(Site::end);
    sites.clear();
    hold(-peeks * Peek.BYTES);
    owner.forget(this);
  }
}
