package dev.lanternfish.calls;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.asker.Asker;
import dev.lanternfish.calls.books.Accounts;
import dev.lanternfish.calls.books.Ledgers;
import dev.lanternfish.calls.owner.Owner;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.net.Link;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.ObjectStore;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's model calls. A row's request goes from the {@link Asker} on the row's node to the {@link
 * Owner} of its hash's shard, and the {@link Ledgers} on its coordinator count what it costs. One
 * event loop runs the asker, the owner and all their connections, so none of them takes a lock.
 */
public final class CallService implements ModelCalls, AutoCloseable {
  private static final Method<Shelf, Void> ERASE =
      new Method<>("calls.erase", Shelf.class, Void.class, Duration.ofSeconds(10));

  /**
   * @param directory for a worker's answers
   * @param queueBytes of the heap, for the calls that a worker owns
   * @param answerMemoryBytes of native memory, for the answers on disk
   * @param environment where the gateways' keys are found
   */
  public record Config(
      Path directory,
      long queueBytes,
      long answerMemoryBytes,
      long answerDiskBytes,
      Map<String, String> environment) {
    public static final long DEFAULT_ANSWER_DISK_BYTES = 16L << 30;

    @Override
    public String toString() {
      return "calls in " + directory;
    }
  }

  private final Rpc rpc;
  private final Cluster cluster;
  private final ObjectStore store;
  private final Transport transport = new Transport("calls", 1);
  private final EventLoop loop = transport.group().next();
  private final Accounts accounts;
  private final Ledgers ledgers;
  private final Asker asker;

  /** Only a worker has these. */
  private final @Nullable AnswerStore answers;

  private final @Nullable Owner owner;

  /** Registers its handlers, so it must be made before the node joins the cluster. */
  public CallService(Rpc rpc, Cluster cluster, ObjectStore store, Config config) {
    this.rpc = rpc;
    this.cluster = cluster;
    this.store = store;
    Flusher flusher = new Flusher(loop);
    accounts = new Accounts(rpc, cluster, loop);
    ledgers = new Ledgers(rpc, cluster.membership());
    asker = new Asker(rpc, cluster.membership(), accounts, loop, flusher);
    if (cluster.membership().self().role() == Member.Role.WORKER) {
      long uploadBytes = config.queueBytes() / 4;
      var limits =
          new AnswerStore.Limits(config.answerMemoryBytes(), uploadBytes, config.answerDiskBytes());
      AnswerStore kept =
          new AnswerStore(
              config.directory(), limits, store, loop, flusher, rpc, cluster.membership());
      answers = kept;
      owner =
          new Owner(
              transport,
              cluster,
              accounts,
              kept,
              flusher,
              config.environment(),
              config.queueBytes() - uploadBytes);
      rpc.handle(
          ERASE,
          (_, shelf) ->
              CompletableFuture.supplyAsync(() -> kept.erase(shelf), loop)
                  .thenCompose(Function.identity()));
    } else {
      answers = null;
      owner = null;
    }
    rpc.receive(Frames.TOPIC, new Inbound(), loop);
    cluster.membership().onChange(_ -> onLoop(this::dealsChanged));
  }

  @Override
  public ModelCaller caller(StatementContext statement) {
    return asker.caller(statement);
  }

  @Override
  public StatementCalls open(StatementContext statement, long maxHedgesPerSite) {
    return ledgers.open(statement, maxHedgesPerSite);
  }

  @Override
  public void limitUsers(ToDoubleFunction<String> ceilings) {
    ledgers.limitUsers(ceilings);
  }

  @Override
  public double costSoFar(String user) {
    return ledgers.costSoFar(user);
  }

  @Override
  public void erase(Model retired) {
    Shelf shelf = Shelf.of(retired);
    AnswerStore.retire(store, shelf, () -> eraseOnWorkers(shelf));
  }

  /** A worker that misses this learns of it from the store. */
  private void eraseOnWorkers(Shelf shelf) {
    CompletableFuture.allOf(
            cluster.membership().members().stream()
                .filter(member -> member.role() == Member.Role.WORKER)
                .map(worker -> rpc.call(worker.peer(), ERASE, shelf))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null)
        .join();
  }

  @Override
  public long callsInFlight() {
    return owner == null ? 0 : owner.callsInFlight();
  }

  @Override
  public long bufferedBytes() {
    return owner == null ? 0 : owner.bufferedBytes();
  }

  private void dealsChanged() {
    asker.dealsChanged();
    if (answers != null) {
      answers.dealsChanged();
    }
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is stopping, and its peers will ask elsewhere.
    }
  }

  @Override
  public void close() {
    onLoop(accounts::close);
    transport.close();
    if (answers != null) {
      answers.close();
    }
  }

  /** A message's frames all go one way: askers open the links, and owners answer on them. */
  private final class Inbound implements Rpc.Receiver {
    @Override
    public void onMessage(Link link, ByteBuf message) {
      List<Frame> frames = Frames.read(message);
      if (frames.getFirst() instanceof Frame.ToAsker) {
        asker.receive(link, frames);
      } else if (owner instanceof Owner receiver) {
        receiver.receive(link, frames);
      }
    }

    @Override
    public void onClosed(Link link) {
      if (owner instanceof Owner receiver) {
        receiver.closed(link);
      }
    }
  }
}
