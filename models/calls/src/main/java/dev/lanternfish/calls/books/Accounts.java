package dev.lanternfish.calls.books;

import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.net.Rpc;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A node's accounts, reported to each coordinator in one batch. Confined to the loop. */
public final class Accounts {
  private static final long REPORT_MILLIS = 200;

  /** A lease can end just before the coordinator comes for the final figures. */
  private static final long KEEP_RETIRED_SECONDS = 5;

  private final Rpc rpc;
  private final Cluster cluster;
  private final EventLoop loop;
  private final Map<StatementContext, Account> live = new HashMap<>();
  private final Set<Account> unsettled = new HashSet<>();
  private final Set<String> awaited = new HashSet<>();
  private final Set<String> urgent = new HashSet<>();
  private long sequence;

  public Accounts(Rpc rpc, Cluster cluster, EventLoop loop) {
    this.rpc = rpc;
    this.cluster = cluster;
    this.loop = loop;
    rpc.handle(
        Reports.SETTLE,
        (peer, statement) ->
            CompletableFuture.supplyAsync(() -> settle(peer.name(), statement), loop));
    loop.scheduleWithFixedDelay(this::reportAll, 0, REPORT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The statement's live account, which is opened if there is none. */
  public Account of(StatementContext statement) {
    Account account =
        live.computeIfAbsent(statement, _ -> new Account(statement, this, cluster.leases(), loop));
    unsettled.add(account);
    return account;
  }

  /** Gives up every lease, as the node stops. */
  public void close() {
    List.copyOf(live.values()).forEach(this::retire);
  }

  void retire(Account account) {
    if (live.remove(account.statement(), account)) {
      account.end();
      loop.schedule(() -> unsettled.remove(account), KEEP_RETIRED_SECONDS, TimeUnit.SECONDS);
    }
  }

  private Reports settle(String coordinator, String statement) {
    List<Reports.Report> reports = new ArrayList<>();
    for (Account account : accountsOf(coordinator)) {
      if (account.statement().id().equals(statement)) {
        retire(account);
        unsettled.remove(account);
        reports.add(account.report());
      }
    }
    return new Reports(++sequence, reports);
  }

  void reportSoon(String coordinator) {
    if (urgent.add(coordinator)) {
      loop.execute(() -> report(coordinator));
    }
  }

  private void reportAll() {
    unsettled.stream()
        .map(account -> account.statement().coordinator())
        .distinct()
        .toList()
        .forEach(this::report);
  }

  /** One batch is open at a time, so a grant always answers the latest claim. */
  private void report(String coordinator) {
    if (awaited.contains(coordinator)) {
      return;
    }
    urgent.remove(coordinator);
    Optional<Member> member = cluster.membership().member(coordinator);
    if (member.isEmpty()) {
      return;
    }
    Map<Account, Reports.Report> sent = new HashMap<>();
    for (Account account : accountsOf(coordinator)) {
      Reports.Report report = account.report();
      if (account.isNews(report)) {
        sent.put(account, report);
      }
    }
    if (sent.isEmpty()) {
      return;
    }
    awaited.add(coordinator);
    rpc.call(
            member.get().peer(),
            Reports.REPORT,
            new Reports(++sequence, List.copyOf(sent.values())))
        .whenCompleteAsync(
            (grants, failure) -> {
              awaited.remove(coordinator);
              if (failure == null) {
                apply(sent, grants);
              }
              if (urgent.contains(coordinator)) {
                report(coordinator);
              }
            },
            loop);
  }

  private void apply(Map<Account, Reports.Report> sent, Reports.Grants grants) {
    sent.forEach(
        (account, report) -> {
          Reports.Grant grant = grants.byAccount().get(account.id);
          if (grant != null) {
            account.granted(report, grant);
          } else if (account.hasEnded()) {
            unsettled.remove(account);
          }
        });
  }

  private List<Account> accountsOf(String coordinator) {
    return unsettled.stream()
        .filter(account -> account.statement().coordinator().equals(coordinator))
        .toList();
  }
}
