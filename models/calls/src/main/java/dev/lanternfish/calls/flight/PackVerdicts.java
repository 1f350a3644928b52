package dev.lanternfish.calls.flight;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.Lookup;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Which checks of packs have failed, as one statement knows it. A packed answer is stored with its
 * check's id. A check that fails leaves a note in every shard, and so takes back all its answers.
 */
final class PackVerdicts {
  private static final long FRESH_NANOS = SECONDS.toNanos(10);
  private static final byte[] NOTE = {1};

  private record Verdict(@Nullable Stored failure, long learnedAt) {}

  /** The statement's way to the namespace. */
  interface Place {
    void lookUp(Lookup lookup);

    void putNote(CallKey key, byte[] note);

    boolean isLarge();
  }

  private final Place place;
  private final boolean ofView;
  private final Loop loop;
  private final Map<Integer, Verdict> byCheck = new HashMap<>();
  private final Map<Integer, NoteLookup> lookups = new HashMap<>();

  PackVerdicts(Place place, boolean ofView, Loop loop) {
    this.ofView = ofView;
    this.place = place;
    this.loop = loop;
  }

  void failed(int check) {
    byCheck.remove(check);
    for (int shard = 0; shard < ShardAssignment.SHARDS; shard++) {
      place.putNote(keyOf(check, shard), NOTE);
    }
  }

  boolean isKnown(Stored answer) {
    return answer.packCheck() == 0
        || (byCheck.get(answer.packCheck()) instanceof Verdict verdict
            && loop.nanos() - verdict.learnedAt() < FRESH_NANOS);
  }

  /** A view keeps the answers of its other refreshes, since its rows are made of them. */
  boolean takesBack(Stored answer) {
    return answer.packCheck() != 0
        && byCheck.get(answer.packCheck()) instanceof Verdict verdict
        && verdict.failure() instanceof Stored note
        && (!ofView || note.writer() == answer.writer());
  }

  /** Tells the look-up that found the answer once more, when its verdict is known. */
  void learn(Stored answer, Lookup finder) {
    NoteLookup lookup =
        lookups.computeIfAbsent(
            answer.packCheck(), check -> new NoteLookup(check, finder.key().shard()));
    lookup.listeners.add(
        learned -> {
          if (learned) {
            finder.found(answer);
          } else {
            finder.unknown();
          }
        });
    if (lookup.listeners.size() == 1) {
      place.lookUp(lookup);
    }
  }

  private static CallKey keyOf(int check, int shard) {
    return CallKey.inShard(shard, ShardAssignment.hash("failed check of packs " + check));
  }

  private final class NoteLookup implements Lookup {
    private final int check;
    private final int shard;
    private final List<Consumer<Boolean>> listeners = new ArrayList<>();

    NoteLookup(int check, int shard) {
      this.check = check;
      this.shard = shard;
    }

    @Override
    public CallKey key() {
      return keyOf(check, shard);
    }

    @Override
    public boolean isOneOfMany() {
      return place.isLarge();
    }

    @Override
    public void found(@Nullable Stored note) {
      byCheck.put(check, new Verdict(note, loop.nanos()));
      end(true);
    }

    @Override
    public void unknown() {
      end(false);
    }

    private void end(boolean learned) {
      lookups.remove(check);
      listeners.forEach(listener -> listener.accept(learned));
    }
  }
}
