package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three processes commit, read and prune on a store that behaves like a distributed MinIO. Before
 * any request, its process may be killed, or paused while the others go on. An overwrite that is
 * cut off leaves the old value, the new one, nothing, or the new one for a while; or it arrives
 * late. The plain way to the same result is a set of the acknowledged commits.
 */
class CutWritesTest {
  private static final int COMMITS = 450;

  private final InMemoryStore disk =
      new InMemoryStore() {
        @Override
        public boolean canTear() {
          return true;
        }
      };
  private final List<Node> nodes = new ArrayList<>();
  private final List<Runnable> lateWrites = new ArrayList<>();

  /** The value that a key may yet go back to. */
  private final Map<String, String> undoable = new HashMap<>();

  /** New objects whose write was cut off, and which only some requests find. */
  private final Set<String> torn = new HashSet<>();

  private final Set<String> acknowledged = new HashSet<>();
  private final Random random = new Random();
  private Set<String> seen = Set.of();
  private long seenVersion;
  private int sent;
  private int lostKeys;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCommitIsLostAndNoLiveProcessFails(int seed) {
    random.setSeed(seed);
    new Catalog(disk).commit(_ -> Change.NONE.put("made", true));
    Stream.generate(Node::new).limit(3).forEach(nodes::add);

    while (acknowledged.size() < COMMITS) {
      step();
    }

    check(new Catalog(new CopyView(disk)).snapshot(), acknowledged);
    var fresh = new Catalog(disk);
    check(fresh.snapshot(), acknowledged);
    // Pruning needs two checkpoints, and their writers may have been killed.
    while (new CatalogLog(disk).checkpoints().size() < 2) {
      fresh.settle();
    }
    fresh.pruneBefore(Long.MAX_VALUE);
    assertThat(disk.get(CatalogLog.entryKey(2))).isEmpty();
    assertThat(lostKeys).isPositive();
  }

  private void step() {
    int index = random.nextInt(nodes.size());
    if (nodes.get(index).dead) {
      nodes.set(index, new Node());
    }
    if (!lateWrites.isEmpty() && chance(0.05)) {
      lateWrites.remove(random.nextInt(lateWrites.size())).run();
    }
    for (String key : Heads.KEYS) {
      if (undoable.containsKey(key) && chance(0.5)) {
        set(key, undoable.get(key));
      }
    }
    nodes.get(index).act();
  }

  private void check(CatalogSnapshot read, Set<String> due) {
    Set<String> found = read.list("commit/", Boolean.class).keySet();
    assertThat(due.stream().filter(commit -> !found.contains(commit))).isEmpty();
    seenVersion = Math.max(seenVersion, read.version());
    seen = found.size() > seen.size() ? found : seen;
  }

  private boolean isPruned(long version) {
    return Heads.read(disk).filter(heads -> heads.head().floor() >= version).isPresent();
  }

  private boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  private void set(String key, @Nullable String value) {
    undoable.remove(key);
    disk.delete(key);
    if (value != null) {
      disk.swap(key, null, value);
    }
  }

  /** One process, with its way to the store and its clock. */
  private final class Node extends InMemoryStore implements Sleeper {
    private @Nullable Catalog catalog;
    private boolean busy;
    private boolean dead;
    private long nanos;

    void act() {
      if (busy) {
        return;
      }
      busy = true;
      Set<String> due = seen;
      long version = seenVersion;
      try {
        if (catalog == null) {
          catalog = new Catalog(this, this);
        }
        if (chance(0.6)) {
          String name = String.valueOf(sent++);
          check(catalog.commit(_ -> Change.NONE.put("commit/" + name, true)), due);
          acknowledged.add(name);
        } else if (chance(0.9)) {
          check(catalog.snapshot(), due);
        } else {
          catalog.pruneBefore(Long.MAX_VALUE);
        }
      } catch (SqlException e) {
        if (!dead
            && !(e.getMessage().contains("paused for longer than the log is kept")
                && isPruned(version + 1))) {
          throw new AssertionError("a live process failed", e);
        }
      }
      busy = false;
    }

    private void beforeRequest() {
      if (!dead && chance(0.1)) {
        IntStream.range(0, chance(0.005) ? 800 : 2).forEach(_ -> step());
      }
      dead |= chance(0.003);
      requireAlive();
    }

    private void requireAlive() {
      if (dead) {
        throw StoreException.refused(SqlState.IO_ERROR, "killed", null);
      }
    }

    @Override
    public Optional<byte[]> get(String key) {
      beforeRequest();
      boolean denied = key.contains("/log/") && chance(0.03);
      return denied || (torn.contains(key) && chance(0.3)) ? Optional.empty() : disk.get(key);
    }

    @Override
    public Optional<Cell> cell(String key) {
      beforeRequest();
      return chance(0.03) ? Optional.empty() : disk.cell(key);
    }

    @Override
    public <T> T require(String key, Supplier<Optional<T>> read) {
      return super.require(
          key,
          () ->
              Stream.generate(read)
                  .limit(torn.contains(key) ? 30 : 10)
                  .flatMap(Optional::stream)
                  .findFirst());
    }

    @Override
    public boolean swap(String key, @Nullable Cell expected, String value) {
      beforeRequest();
      if (chance(0.85)) {
        return write(key, expected, value);
      }
      Optional<Cell> old = disk.cell(key);
      switch (random.nextInt(4)) {
        case 0 -> lateWrites.add(() -> write(key, expected, value));
        case 1 -> write(key, expected, value);
        case 2 -> lostKeys += write(key, expected, null) ? 1 : 0;
        default -> {
          if (write(key, expected, value)) {
            old.ifPresent(cell -> undoable.put(key, cell.value()));
          }
        }
      }
      dead = chance(0.5);
      // A client that lives sends the request again.
      return swap(key, expected, value);
    }

    /** MinIO ignores the condition if the key is missing. */
    private boolean write(String key, @Nullable Cell expected, @Nullable String value) {
      boolean holds = disk.cell(key).map(cell -> cell.equals(expected)).orElse(true);
      if (holds) {
        set(key, value);
      }
      return holds;
    }

    @Override
    public void put(String key, byte[] content) {
      beforeRequest();
      disk.put(key, content);
    }

    @Override
    public boolean putIfAbsent(String key, byte[] content) {
      beforeRequest();
      boolean created = disk.stat(key).isEmpty() || (torn.contains(key) && chance(0.5));
      if (!created) {
        return false;
      }
      disk.replace(key, content);
      torn.remove(key);
      if (chance(0.85)) {
        return true;
      }
      torn.add(key);
      dead = chance(0.5);
      return putIfAbsent(key, content);
    }

    @Override
    public boolean canTear() {
      return true;
    }

    @Override
    public List<Listed> list(String prefix) {
      beforeRequest();
      return disk.list(prefix);
    }

    // Pruning makes these requests from many threads, so they draw no random numbers.

    @Override
    public Optional<Listed> stat(String key) {
      return disk.stat(key);
    }

    @Override
    public void replace(String key, byte[] content) {
      disk.replace(key, content);
    }

    @Override
    public void delete(String key) {
      disk.delete(key);
    }

    @Override
    public long nanoTime() {
      return nanos;
    }

    @Override
    public void sleep(Duration time) {
      nanos += time.toNanos();
    }
  }
}
