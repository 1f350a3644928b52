package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A client on each coordinator that commits through the real catalog. Each commit adds its id to
 * two lists of keys and raises a counter, and some alter the gateway too.
 */
final class Committers {
  private final World world;
  private final QuotaCheck quotas;
  private final Supplier<Quota> newQuotas;
  private final List<Fiber> fibers = new ArrayList<>();
  private final Set<String> acknowledged = new HashSet<>();
  private final Set<String> failed = new HashSet<>();
  private boolean altering = true;
  private int lastId;

  Committers(World world, QuotaCheck quotas, Supplier<Quota> newQuotas) {
    this.world = world;
    this.quotas = quotas;
    this.newQuotas = newQuotas;
    world.install(
        node -> {
          if (node.member.role() == Role.COORDINATOR) {
            fibers.add(new Fiber(node, () -> serve(node)));
          }
        });
  }

  void stopAltering() {
    altering = false;
  }

  int acknowledgedCount() {
    return acknowledged.size();
  }

  /** Ends the clients, and checks what a new process finds in the store. */
  void finish() {
    fibers.forEach(Fiber::kill);
    check(new Catalog(world.store.truth()).snapshot(), acknowledged);
  }

  private void serve(Node node) {
    Catalog catalog = null;
    while (true) {
      // All clients wake on the same beat, so that they race.
      long beat = world.time.between(1, 3) * 2 * SECOND;
      Fiber.sleep(beat - world.time.now() % (2 * SECOND));
      try {
        catalog = catalog == null ? new Catalog(node.store, sleeper(node)) : catalog;
        commit(node, catalog);
        Set<String> before = Set.copyOf(acknowledged);
        check(catalog.snapshot(), before);
      } catch (SqlException unavailable) {
        // A read that fails promises nothing.
      }
    }
  }

  private void commit(Node node, Catalog catalog) {
    String id = Integer.toString(++lastId);
    boolean alters = altering && world.time.chance(0.15);
    Change alter = alters ? World.setQuota(World.GATEWAY, newQuotas.get()) : Change.NONE;
    try {
      long version =
          catalog
              .commit(
                  latest ->
                      alter
                          .put("left/" + id, true)
                          .put("right/" + id, true)
                          .put("count", latest.get("count", Integer.class).orElse(0) + 1))
              .version();
      acknowledged.add(id);
      if (world.bug == Bug.ALTER_RETURNS_EARLY) {
        quotas.inForce(version);
      } else if (alters) {
        node.control.quotasInForce(version).thenRun(() -> quotas.inForce(version));
      }
    } catch (SqlException e) {
      if (e.state() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        failed.add(id);
      }
    }
  }

  private void check(CatalogSnapshot read, Set<String> acknowledgedBefore) {
    Set<String> ids = read.list("left/", Boolean.class).keySet();
    int count = read.get("count", Integer.class).orElse(0);
    world.check(ids.containsAll(acknowledgedBefore), "an acknowledged commit is missing");
    world.check(ids.stream().noneMatch(failed::contains), "a commit that failed is visible");
    world.check(
        ids.equals(read.list("right/", Boolean.class).keySet()), "half a commit is visible");
    world.check(count == ids.size(), "%d commits were counted as %d", ids.size(), count);
  }

  private static Sleeper sleeper(Node node) {
    return new Sleeper() {
      @Override
      public long nanoTime() {
        return node.now();
      }

      @Override
      public void sleep(Duration duration) {
        Fiber.sleep(duration.toNanos());
      }
    };
  }
}
