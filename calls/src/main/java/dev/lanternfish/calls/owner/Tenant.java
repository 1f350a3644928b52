package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.books.Account;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One statement at one owner. */
final class Tenant implements Account.Spender {
  final Account account;

  /** Marks the answers that the statement stores. */
  final long writer;

  final long startedAtMillis = System.currentTimeMillis();
  final Map<CallSite, Site> sites = new HashMap<>();
  private final Owner owner;
  private long bytes;

  Tenant(Owner owner, Account account) {
    this.owner = owner;
    this.account = account;
    writer = Deal.hash(account.statement().id());
  }

  long bytes() {
    return bytes;
  }

  void hold(long change) {
    bytes += change;
    owner.hold(change);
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
    owner.forget(this);
  }
}
