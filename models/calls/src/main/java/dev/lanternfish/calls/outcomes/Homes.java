package dev.lanternfish.calls.outcomes;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.statement.StatementContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A worker's part in all statements' tables of outcomes. It keeps them until their coordinator says
 * that they have ended, so they outlast a lapse of a statement's lease. It lives on the loop.
 */
public final class Homes {
  private static final long SWEEP_EVERY = SECONDS.toNanos(1);
  private static final long DRAIN_CHECK_EVERY = MILLISECONDS.toNanos(100);

  /** Counted in sweeps and not by the clock, so that a pause of this worker costs no table. */
  private static final int SILENT_SWEEPS_ALLOWED = 10;

  private final HomeServices services;
  private final Map<String, OfCoordinator> byCoordinator = new HashMap<>();

  /** Registers its handlers. */
  public Homes(AnswerStore.Node node, AnswerStore answers, OutcomeStorage storage, Spool spool) {
    Loop loop = node.loop();
    services =
        new HomeServices(
            loop,
            node.flusher(),
            node.rpc(),
            node.detours(),
            node.membership(),
            answers,
            new HomeResources(loop, storage, spool));
    node.detours()
        .handle(
            Messages.ENTER,
            (_, entries) ->
                completedFuture(entries.table())
                    .thenComposeAsync(id -> table(id).enterFor(entries.offers()), loop));
    node.rpc()
        .handle(
            Messages.SAVE,
            (_, request) -> completedFuture(request).thenComposeAsync(this::save, loop));
    loop.repeat(
        () -> List.copyOf(byCoordinator.values()).forEach(OfCoordinator::sweep), SWEEP_EVERY);
  }

  /**
   * @param epoch that of the task which asks
   */
  public OutcomeTable table(StatementContext statement, long epoch, CacheNamespace namespace) {
    return table(new Messages.TableId(statement.coordinator(), epoch, namespace));
  }

  private OutcomeTable table(Messages.TableId id) {
    OfCoordinator owner = of(id.coordinator());
    return owner.tables.computeIfAbsent(
        id, _ -> new OutcomeTable(id, owner.life, services, owner::take));
  }

  private CompletableFuture<Messages.Saved> save(Messages.Save request) {
    OfCoordinator owner = of(request.home().coordinator().name());
    return owner.life == request.home().life()
        ? owner.home(request.home()).save(request)
        : completedFuture(new Messages.Saved(null, 0));
  }

  private OfCoordinator of(String coordinator) {
    return byCoordinator.computeIfAbsent(coordinator, OfCoordinator::new);
  }

  /** Completes once this worker is the home of no shard, so that it can stop. Any thread. */
  public CompletableFuture<Void> handedOver() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    services.loop().execute(() -> completeIfVacant(done));
    return done;
  }

  private void completeIfVacant(CompletableFuture<Void> done) {
    boolean vacant = allHomes().allMatch(OutcomeShardHost::isVacant);
    // The pause also lets the reply to the last hand-over leave.
    services
        .loop()
        .schedule(
            vacant ? () -> done.complete(null) : () -> completeIfVacant(done), DRAIN_CHECK_EVERY);
  }

  private Stream<OutcomeShardHost> allHomes() {
    return byCoordinator.values().stream().flatMap(each -> each.homes.values().stream());
  }

  public boolean isEmpty() {
    return byCoordinator.isEmpty();
  }

  private final class OfCoordinator {
    final long life = services.loop().random().nextLong();
    final Map<Messages.TableId, OutcomeTable> tables = new LinkedHashMap<>();
    final Map<Long, OutcomeShardHost> homes = new LinkedHashMap<>();
    private final String name;
    private int silentSweeps;

    OfCoordinator(String name) {
      this.name = name;
    }

    OutcomeShardHost home(Messages.HomeId id) {
      return homes.computeIfAbsent(
          id.id(),
          _ ->
              new OutcomeShardHost(
                  id, services.resources(), services.answers()::irreplaceableUploaded));
    }

    OutcomeShardHost take(Messages.Own grant) {
      OutcomeShardHost home = home(grant.home());
      home.take(grant, allHomes());
      return home;
    }

    void sweep() {
      if (silentSweeps++ >= SILENT_SWEEPS_ALLOWED || (tables.isEmpty() && homes.isEmpty())) {
        byCoordinator.remove(name);
        tables.values().forEach(OutcomeTable::close);
        homes.values().forEach(OutcomeShardHost::close);
        return;
      }
      Set<Long> ids = new HashSet<>(homes.keySet());
      tables.keySet().forEach(table -> ids.add(table.epoch()));
      services
          .callCoordinator(name, Messages.ENDED, new Messages.Ids(ids))
          .thenAcceptAsync(ended -> forget(ended.ids()), services.loop());
    }

    private void forget(Set<Long> ended) {
      silentSweeps = 0;
      for (Messages.TableId id : List.copyOf(tables.keySet())) {
        if (ended.contains(id.epoch())) {
          requireNonNull(tables.remove(id)).close();
        }
      }
      for (long id : ended) {
        if (homes.remove(id) instanceof OutcomeShardHost home) {
          home.close();
          services.resources().storage().deleteIfTemporary(home.saved());
        }
      }
    }
  }
}
