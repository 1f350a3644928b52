package dev.lanternfish.calls.route;

import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.CentralTables;
import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Parts;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.List;

/** A node's asking side. What it holds is bounded by the operators that ask. */
public final class Router {
  private final SiteCaller.Services services;
  private final Spool spool;

  public Router(
      Rpc rpc,
      Membership membership,
      Accounts accounts,
      Loop loop,
      Flusher flusher,
      Parts parts,
      Spool spool,
      InputReader inputs,
      CentralTables tables) {
    this.spool = spool;
    OwnerLinks owners = new OwnerLinks(rpc, membership, loop, flusher, parts);
    services =
        new SiteCaller.Services(
            loop, flusher, new Inbox(loop), owners, accounts, new HotAnswers(), inputs, tables);
  }

  /** Any thread. */
  public ModelCaller caller(StatementContext statement, long epoch) {
    return new TaskCaller(services, statement, epoch, spool);
  }

  /**
   * For a node that is stopping. An owner hedges a job's stragglers only when it has nothing else
   * to send, so this node's tasks would wait for them for as long as it may drain. Any thread.
   */
  public void hurry() {
    services.loop().execute(services.owners()::hurry);
  }

  /** Has a worker pinged for a while. Any thread. */
  public void watch(Peer worker) {
    services.loop().execute(() -> services.owners().watch(worker));
  }

  /** Whether a worker that is watched answers far later than the others. Any thread. */
  public boolean isLate(Peer worker) {
    return services.owners().isLate(worker);
  }

  /** The listener runs on the loop, whenever another worker is found late. Any thread. */
  public void onLate(Runnable listener) {
    services.owners().onLate(listener);
  }

  public void receive(Link from, List<Frame> frames) {
    services.owners().receive(from, frames);
  }

  public void assignmentsChanged() {
    services.owners().assignmentsChanged();
  }
}
