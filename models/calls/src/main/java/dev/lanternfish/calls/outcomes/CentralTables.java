package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tables of outcomes that a coordinator keeps whole, for its statements of few calls. Askers
 * make the entries, and owners keep none. So no worker's loss ends such a table's one epoch, and
 * two workers may be asked about one call. It lives on the loop.
 */
public final class CentralTables {
  private final Rpc rpc;
  private final Membership membership;
  private final Loop loop;
  private final Flusher flusher;
  private final HomeResources resources;
  private final Map<Long, Kept> byEpoch = new ConcurrentHashMap<>();

  /** Registers its handlers. */
  public CentralTables(
      Rpc rpc,
      Membership membership,
      Loop loop,
      Flusher flusher,
      OutcomeStorage storage,
      Spool spool) {
    this.rpc = rpc;
    this.membership = membership;
    this.loop = loop;
    this.flusher = flusher;
    resources = new HomeResources(loop, storage, spool);
    rpc.handle(
        Messages.ENTER_CENTRALLY,
        (_, entries) -> completedFuture(entries).thenComposeAsync(this::enterAll, loop));
  }

  /** Starts a statement's table on this node. Any thread. */
  public StatementOutcomes open() {
    var table = new Kept();
    byEpoch.put(table.epoch.id(), table);
    return table;
  }

  /** One asker's way to a model's part of the table that has this epoch. Any thread. */
  public CentralTable table(StatementContext statement, long epoch, CacheNamespace namespace) {
    var id = new Messages.TableId(statement.coordinator(), epoch, namespace);
    var keeper =
        new CentralTable.Keeper() {
          @Override
          public boolean isLocal() {
            return id.coordinator().equals(rpc.self().name());
          }

          @Override
          public CompletableFuture<@Nullable Outcome> enter(Messages.Offer offer) {
            return CentralTables.this.enter(id, offer);
          }

          @Override
          public CompletableFuture<Messages.Winners> send(List<Messages.Offer> offers) {
            var entries = new Messages.Entries(id, offers);
            return Messages.callByName(
                rpc, membership, id.coordinator(), Messages.ENTER_CENTRALLY, entries);
          }
        };
    return new CentralTable(keeper, loop, flusher);
  }

  /** Completes with the table's outcome, if that is not the offer's. */
  private CompletableFuture<@Nullable Outcome> enter(Messages.TableId id, Messages.Offer offer) {
    return byEpoch.get(id.epoch()) instanceof Kept table
        ? table.home(id.namespace().id()).enter(offer)
        : failedFuture(new EpochEnded());
  }

  private CompletableFuture<Messages.Winners> enterAll(Messages.Entries entries) {
    var winners = entries.offers().stream().map(offer -> enter(entries.table(), offer)).toList();
    return CompletableFuture.allOf(winners.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                new Messages.Winners(winners.stream().map(CompletableFuture::join).toList(), true));
  }

  private final class Kept implements StatementOutcomes {
    final Epoch epoch = Epoch.central(loop.random());
    private final Map<Long, OutcomeShardHost> byNamespace = new HashMap<>();

    OutcomeShardHost home(long namespace) {
      return byNamespace.computeIfAbsent(
          namespace,
          _ -> {
            String prefix = OutcomeStorage.prefix(null, namespace, epoch.id());
            return new OutcomeShardHost(
                new Messages.HomeId(epoch.id(), rpc.self(), 0, namespace, prefix, 0),
                resources,
                () -> CompletableFuture.completedFuture(null));
          });
    }

    @Override
    public void continueFrom(String folder, List<OutcomeSeries> earlier) {
      throw new IllegalStateException("a job's outcomes must outlive its coordinator");
    }

    @Override
    public Epoch epoch() {
      return epoch;
    }

    /** The table lasts as long as its statement can, so nothing needs saving. */
    @Override
    public CompletableFuture<Long> save() {
      return completedFuture(epoch.id());
    }

    @Override
    public List<OutcomeSeries> saved() {
      return List.of();
    }

    @Override
    public void close() {
      byEpoch.remove(epoch.id());
      loop.execute(
          () -> {
            for (OutcomeShardHost home : byNamespace.values()) {
              home.close();
              resources.storage().deleteIfTemporary(home.saved());
            }
            byNamespace.clear();
          });
    }
  }
}
