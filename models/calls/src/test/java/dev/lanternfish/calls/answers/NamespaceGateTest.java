package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Transport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamespaceGateTest {
  private static final Probe SMALL = new Probe(new CallKey(1, 0, 0, 0), false);
  private static final Probe LARGE = new Probe(new CallKey(2, 0, 0, 0), true);

  private record Probe(CallKey key, boolean isOneOfMany) implements Lookup {
    @Override
    public void found(Stored stored) {}
  }

  private static final Stored OLDER = new Stored(1, Long.MAX_VALUE, 1, new byte[1]);
  private static final Stored NEWER = new Stored(2, Long.MAX_VALUE, 2, new byte[2]);

  private record Awaited(boolean isOneOfMany, CompletableFuture<Stored> answer) implements Lookup {
    @Override
    public CallKey key() {
      return SMALL.key();
    }

    @Override
    public void found(Stored stored) {
      answer.complete(stored);
    }
  }

  @AutoClose private final Transport transport = new Transport("test", 1);
  private final Loop loop = Loop.on(transport.group().next());
  private final Map<Lookup, Integer> passedInRound = new ConcurrentHashMap<>();
  private final List<Lookup> passed = new CopyOnWriteArrayList<>();
  private final AtomicInteger round = new AtomicInteger();

  @Test
  void anyStatementWaitsForALoadForAsLongAsItMoves() {
    holdBehind(at -> Math.max(900, 1001 - at));
    int standstill = 101 + NamespaceGate.MOST_ROUNDS_WITHOUT_PROGRESS;
    assertThat(passedInRound).isEqualTo(Map.of(SMALL, standstill, LARGE, standstill));
  }

  /** Its owner went on storing answers after the first look-up, and has now died. */
  @Test
  void aShardThatWasOnlyVisitedIsLoadedAgain() {
    List<BitSet> loads = new CopyOnWriteArrayList<>();
    NamespaceGate gate =
        gate(
            new BitSet(),
            new NamespaceGate.Loader() {
              @Override
              public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
                loads.add(shards);
                return CompletableFuture.completedFuture(null);
              }

              @Override
              public int segmentsLeft() {
                return 0;
              }
            });

    for (int visit = 0; visit < 2; visit++) {
      loop.execute(() -> gate.pass(LARGE));
      await().until(() -> passedInRound.remove(LARGE) != null);
    }

    assertThat(passed).containsExactly(LARGE, LARGE);
    assertThat(loads).hasSize(2).allMatch(shards -> shards.get(LARGE.key().shard()));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void anOldDisksAnswerDoesNotCountUntilItsShardIsLoaded(boolean large, boolean lends) {
    CompletableFuture<Stored> answer = new CompletableFuture<>();
    CompletableFuture<Void> load = new CompletableFuture<>();
    NamespaceGate gate =
        returning(
            load,
            at -> {
              if (at == 100 && !lends) {
                load.complete(null);
              }
              return 1_000_000 - at;
            },
            lends ? new Lender() : new NoLenders());

    loop.execute(() -> gate.pass(new Awaited(large, answer)));

    assertThat(answer).succeedsWithin(Duration.ofSeconds(30)).isSameAs(NEWER);
  }

  @Test
  void anOldDisksAnswerDoesNotCountWhileItsLoadStandsStill() {
    CompletableFuture<Stored> answer = new CompletableFuture<>();
    NamespaceGate gate = returning(new CompletableFuture<>(), _ -> 1000, new NoLenders());

    loop.execute(() -> gate.pass(new Awaited(false, answer)));

    assertThat(answer).succeedsWithin(Duration.ofSeconds(30)).isNull();
  }

  @Test
  void anOldDisksAnswerDoesNotCountAfterItsLoadHasFailed() {
    CompletableFuture<Stored> answer = new CompletableFuture<>();
    var load = CompletableFuture.<Void>failedFuture(new IllegalStateException("no store"));
    NamespaceGate gate = returning(load, _ -> 1000, new NoLenders());

    loop.execute(() -> gate.pass(new Awaited(true, answer)));

    assertThat(answer).succeedsWithin(Duration.ofSeconds(30)).isNull();
  }

  /** The gate of a worker whose disk has a replaced answer, until the load ends. */
  private NamespaceGate returning(
      CompletableFuture<Void> load, IntUnaryOperator segmentsLeftInRound, NoLenders lenders) {
    return new NamespaceGate(
        loop,
        Duration.ofMillis(1),
        Segment::allShards,
        loader(load, segmentsLeftInRound),
        lenders,
        lookup -> {
          Stored found = load.isDone() ? NEWER : OLDER;
          loop.execute(() -> lookup.found(found));
        });
  }

  private void holdBehind(IntUnaryOperator segmentsLeftInRound) {
    NamespaceGate gate =
        gate(Segment.allShards(), loader(new CompletableFuture<>(), segmentsLeftInRound));
    loop.execute(() -> List.of(LARGE, SMALL).forEach(gate::pass));
    await().until(() -> passedInRound.size() == 2);
  }

  private NamespaceGate.Loader loader(
      CompletableFuture<Void> load, IntUnaryOperator segmentsLeftInRound) {
    return new NamespaceGate.Loader() {
      @Override
      public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
        return load;
      }

      @Override
      public int segmentsLeft() {
        return segmentsLeftInRound.applyAsInt(round.incrementAndGet());
      }
    };
  }

  private NamespaceGate gate(BitSet owned, NamespaceGate.Loader loader) {
    return new NamespaceGate(
        loop,
        Duration.ofMillis(1),
        () -> owned,
        loader,
        new NoLenders(),
        lookup -> {
          passed.add(lookup);
          passedInRound.put(lookup.isOneOfMany() ? LARGE : SMALL, round.get());
        });
  }

  private static final class Lender extends NoLenders {
    @Override
    public boolean cover(int shard) {
      return true;
    }

    @Override
    public void borrow(Lookup lookup, Runnable ifLenderIsGone) {
      lookup.found(NEWER);
    }
  }

  private static class NoLenders implements NamespaceGate.Lenders {
    @Override
    public void accept(Map<Integer, Peer> lendersByShard) {}

    @Override
    public boolean cover(int shard) {
      return false;
    }

    @Override
    public void borrow(Lookup lookup, Runnable ifLenderIsGone) {
      throw new AssertionError();
    }

    @Override
    public void release(BitSet shards) {}

    @Override
    public void handOver(BitSet loaded) {}
  }
}
