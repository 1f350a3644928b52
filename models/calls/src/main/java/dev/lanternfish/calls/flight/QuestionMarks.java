package dev.lanternfish.calls.flight;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Notes that a question has had values. Its failures are then no proof that it cannot work. */
record QuestionMarks(NamespaceAccess namespace) {
  static final byte[] MARK = {1};

  /** Added to the name of a question's mark by releases that also mark failed inputs. */
  private static final long FAILURES_MARKED = 1;

  void leave(Question question, int shard) {
    namespace.putNote(CallKey.inShard(shard, nameOf(question) + FAILURES_MARKED), MARK);
  }

  /** Whether any statement has had a value for the question, as far as these shards know. */
  void findEarlierAnswers(Question question, int[] shards, Consumer<Boolean> listener) {
    long mark = nameOf(question);
    find(
        shards,
        new long[] {mark, mark + FAILURES_MARKED},
        found -> listener.accept(!found.isEmpty()));
  }

  /** Whether the question's earlier values are all from a release that marked no failed input. */
  void findOnlyUnmarkedRuns(Question question, int[] shards, Consumer<Boolean> listener) {
    long mark = nameOf(question);
    find(
        shards,
        new long[] {mark + FAILURES_MARKED},
        recent -> {
          if (recent.stream().anyMatch(each -> each.writer() != namespace.writer)) {
            listener.accept(false);
          } else {
            find(shards, new long[] {mark}, old -> listener.accept(!old.isEmpty()));
          }
        });
  }

  private void find(int[] shards, long[] names, Consumer<List<Stored>> listener) {
    List<@Nullable Stored> found = new ArrayList<>();
    if (shards.length == 0) {
      listener.accept(List.of());
    }
    for (int shard : shards) {
      for (long name : names) {
        namespace.findNote(
            CallKey.inShard(shard, name),
            stored -> {
              found.add(stored);
              if (found.size() == shards.length * names.length) {
                listener.accept(found.stream().filter(Objects::nonNull).toList());
              }
            });
      }
    }
  }

  private long nameOf(Question question) {
    return Hashing.farmHashFingerprint64()
        .hashBytes(Bytes.concat(AnswerIdentity.of(namespace.model, question), namespace.scope))
        .asLong();
  }
}
