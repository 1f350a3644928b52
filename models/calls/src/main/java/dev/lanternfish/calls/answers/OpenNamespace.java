package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One namespace's puts and look-ups, which go to the disk in groups. A look-up passes the gate, the
 * disk and the other writers, in that order.
 */
final class OpenNamespace implements Flusher.Flushable {
  private static final int LOOKUPS_AT_ONCE = 1024;
  private static final int PUT_BYTES_AT_ONCE = 1 << 20;

  final SharedNamespace whole;
  final CacheNamespace namespace;
  final AnswerDisk.Reader reader;
  final NamespaceGate gate;
  private final AnswerStore store;
  private final AnswerStore.Node node;
  private final Loans loans;
  private final IndexWaits indexWaits;
  private List<Entry> puts = new ArrayList<>();
  private long putBytes;
  private List<Lookup> lookups = new ArrayList<>();

  OpenNamespace(AnswerStore store, SharedNamespace whole, CacheNamespace namespace) {
    this.store = store;
    this.whole = whole;
    this.namespace = namespace;
    node = store.node;
    whole.byGateway.add(this);
    reader = store.disk.open(namespace, this::enqueue);
    loans = new Loans(node.rpc(), node.loop(), node.flusher(), namespace, this::assignment);
    gate =
        new NamespaceGate(
            node.loop(), NamespaceGate.ROUND, this::ownedShards, reader, loans, this::enqueue);
    indexWaits = new IndexWaits(node.loop());
  }

  void lookUp(Lookup lookup) {
    whole.noteLookUps(1);
    whole.peerWriters.greet();
    new Contested(lookup).start();
  }

  /** A key is settled here only if nothing about its shard was in doubt from start to end. */
  void lookUp(CallKey[] keys, Consumer<AnswerPage> listener) {
    PeerWriters peers = whole.peerWriters;
    whole.noteLookUps(keys.length);
    peers.greet();
    whole.byGateway.forEach(OpenNamespace::flush);
    long epoch = peers.epoch();
    int generation = store.indexGeneration();
    BitSet settled = peers.uncontested(gate.loaded());
    reader
        .find(keys)
        .thenAcceptAsync(
            page -> {
              settled.and(peers.uncontested(gate.loaded()));
              if (epoch != peers.epoch() || !store.disk.isSound(generation)) {
                settled.clear();
              }
              for (int i = 0; i < keys.length; i++) {
                if (!settled.get(keys[i].shard())) {
                  page.stragglers().set(i);
                  page.answers()[i] = null;
                } else if (page.answers()[i] == null && !page.stragglers().get(i)) {
                  peers.claim(keys[i].shard());
                }
              }
              listener.accept(page);
            },
            node.loop());
  }

  void put(CallKey key, Stored stored) {
    whole.peerWriters.claim(key.shard());
    Entry entry = Entry.of(key, stored);
    puts.add(entry);
    putBytes += entry.bytes().length;
    if (putBytes >= PUT_BYTES_AT_ONCE) {
      flush();
    } else if (puts.size() == 1) {
      node.flusher().later(this);
    }
  }

  CompletableFuture<Loans.Found> lend(Loans.Keys wanted) {
    return loans.lend(wanted, this::enqueue);
  }

  /** Looks on this node alone, whether or not the key's shard is loaded. */
  void enqueue(Lookup lookup) {
    lookups.add(lookup);
    if (lookups.size() == 1) {
      whole.byGateway.stream().filter(other -> other != this).forEach(OpenNamespace::flush);
      node.flusher().soon(this);
    } else if (lookups.size() == LOOKUPS_AT_ONCE) {
      flush();
    }
  }

  @Override
  public void flush() {
    flushPuts();
    if (!lookups.isEmpty()) {
      List<Lookup> due = lookups;
      lookups = new ArrayList<>();
      reader.lookUp(due);
    }
  }

  void flushPuts() {
    if (!puts.isEmpty()) {
      List<Entry> due = puts;
      puts = new ArrayList<>();
      putBytes = 0;
      store.write(namespace, due);
    }
  }

  void indexReplaced() {
    flush();
    gate.unload(Segment.allShards());
    indexWaits.indexReplaced();
  }

  private Optional<ShardAssignment> assignment() {
    return namespace.assignment(node.membership());
  }

  BitSet ownedShards() {
    return namespace.shardsOf(node.rpc().self(), node.membership());
  }

  void close() {
    gate.close();
    reader.close();
  }

  /** Goes on to the namespace's {@link PeerWriters} with what this node has found. */
  private final class Contested extends ForwardingLookup {
    private long epoch;
    private int generation;

    Contested(Lookup lookup) {
      super(lookup);
    }

    void start() {
      if (!isWanted()) {
        lookup.unknown();
        return;
      }
      epoch = whole.peerWriters.epoch();
      generation = store.indexGeneration();
      gate.pass(this);
    }

    @Override
    public void found(@Nullable Stored stored) {
      if (stored != null || store.disk.isSound(generation)) {
        whole.peerWriters.complete(lookup, stored, true, epoch, this::start);
      } else {
        unknown();
      }
    }

    @Override
    public void maybeLost() {
      if (store.disk.isSound(generation)) {
        whole.peerWriters.complete(new BesideDamage(lookup), null, true, epoch, this::start);
      } else {
        unknown();
      }
    }

    @Override
    public void unknown() {
      if (store.disk.isSound(generation)) {
        giveUp();
      } else if (store.disk.isSound(store.indexGeneration())) {
        start();
      } else {
        indexWaits.hold(lookup, this::start, this::giveUp);
      }
    }

    private void giveUp() {
      whole.peerWriters.complete(lookup, null, false, epoch, this::start);
    }
  }

  /** A look-up whose miss may be due to a damaged file. */
  private static final class BesideDamage extends ForwardingLookup {
    BesideDamage(Lookup lookup) {
      super(lookup);
    }

    @Override
    public boolean accepts(Stored stored) {
      return lookup.accepts(stored);
    }

    @Override
    public void found(@Nullable Stored stored) {
      if (stored == null) {
        lookup.maybeLost();
      } else {
        lookup.found(stored);
      }
    }
  }
}
