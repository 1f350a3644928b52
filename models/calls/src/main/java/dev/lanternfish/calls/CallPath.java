package dev.lanternfish.calls;

import dev.lanternfish.calls.flight.Owner;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.CentralTables;
import dev.lanternfish.calls.route.Router;
import dev.lanternfish.calls.spending.Accounts;
import dev.lanternfish.calls.spending.Ledgers;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Parts;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.core.Spool;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Rpc;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's part of the way from a row to a gateway. A call goes from the {@link Router} on the
 * row's node to the {@link Owner} of its key's shard, and the {@link Ledgers} on its coordinator
 * count what it costs. One loop runs the router, the owner and all their connections, so none of
 * them takes a lock. It opens no socket and reads no clock itself, so it can be simulated whole.
 */
public final class CallPath implements Rpc.Receiver {
  public final Accounts accounts;
  public final Ledgers ledgers;
  public final Router router;

  /** Only a worker has one. */
  public final @Nullable Owner owner;

  private final Parts parts;

  public CallPath(
      Rpc rpc,
      Cluster cluster,
      Loop loop,
      Flusher flusher,
      Spool spool,
      InputReader inputs,
      CentralTables tables,
      Owner.@Nullable Resources worker) {
    ledgers = new Ledgers(rpc, cluster, loop::nanos);
    accounts = new Accounts(rpc, cluster, loop, ledgers);
    parts = new Parts(loop, spool);
    router =
        new Router(
            rpc, cluster.membership(), accounts, loop, flusher, parts, spool, inputs, tables);
    owner =
        worker == null ? null : new Owner(loop, flusher, parts, cluster, accounts, inputs, worker);
  }

  public void assignmentsChanged() {
    router.assignmentsChanged();
    if (owner != null) {
      owner.assignmentsChanged();
    }
  }

  /** A message's frames all go one way: routers open the links, and owners answer on them. */
  @Override
  public void onMessage(Link link, ByteBuf message) {
    List<Frame> frames = parts.read(link, message);
    if (frames.isEmpty()) {
      return;
    }
    if (frames.getFirst() instanceof Frame.ToAsker) {
      router.receive(link, frames);
    } else if (owner != null) {
      owner.receive(link, frames);
    }
  }

  @Override
  public void onClosed(Link link) {
    parts.closed(link);
    if (owner != null) {
      owner.closed(link);
    }
  }
}
