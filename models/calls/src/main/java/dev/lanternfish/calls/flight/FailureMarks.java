package dev.lanternfish.calls.flight;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerIdentity;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Says under which keys one statement's failed inputs are marked for later statements.
 *
 * <p>A random answer's key is its statement's own, so its mark goes by the text. The shard of that
 * is seldom this owner's, and so one shard has them all: no owner loads more than that one. Each
 * failed random answer of a text has its own mark, so that a few cannot excuse many.
 */
final class FailureMarks {
  private static final long FAILED_INPUT = ShardAssignment.hash("failed input");
  private static final int SHARD_OF_RANDOM_ANSWERS = ShardAssignment.shardOf(FAILED_INPUT);
  private static final int REMEMBERED_TEXTS = 1000;

  private final Model model;
  private final byte[] scope;
  private final Map<Long, Integer> failedRandomAnswers =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_TEXTS).<Long, Integer>build().asMap();

  FailureMarks(Model model, byte[] scope) {
    this.model = model;
    this.scope = scope;
  }

  /** Called once for each call that fails. */
  CallKey next(CallKey key, Question question, Supplier<byte[]> text) {
    if (model.reuseAnswers()) {
      return key.derive(FAILED_INPUT);
    }
    long input =
        Hashing.sha256()
            .newHasher()
            .putBytes(scope)
            .putBytes(AnswerIdentity.of(model, question))
            .putBytes(text.get())
            .hash()
            .asLong();
    int count = failedRandomAnswers.merge(input, 1, Integer::sum);
    return CallKey.inShard(SHARD_OF_RANDOM_ANSWERS, ShardAssignment.hash(input + " " + count));
  }
}
