package dev.lanternfish.exec.call;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.exec.memory.Reservation;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The answers that a LIMIT has had, kept for a replay. A lost worker takes with it those that it
 * had not yet copied to the store, and the LIMIT has no allowance to buy them again.
 */
public final class KeptAnswers {
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 128;

  private record Kept(Answer answer, int caller) {}

  private final Map<HashCode, Kept> answers = new HashMap<>();
  private long bytes;
  private int callers;

  /** {@code memory} accounts for all that is kept, so the callers of one attempt share it. */
  public synchronized ModelCaller around(ModelCaller caller, Reservation memory) {
    memory.forceResize(bytes);
    return new Caller(++callers, caller, memory);
  }

  public synchronized void clear() {
    answers.clear();
  }

  private synchronized @Nullable Kept find(HashCode key) {
    return answers.get(key);
  }

  private synchronized void keep(HashCode key, Answer.Value answer, Caller by) {
    long grown = bytes + ENTRY_BYTES + AnswerRoom.sizeOf(answer.value());
    if (!answers.containsKey(key) && grown <= MAX_BYTES && by.memory.tryResize(grown)) {
      answers.put(key, new Kept(answer, by.id));
      bytes = grown;
    }
  }

  private static void hash(Object argument, Hasher hasher) {
    switch (argument) {
      case Slice text -> hasher.putInt(text.length()).putBytes(text.toByteBuffer());
      case List<?> list -> {
        hasher.putInt(-list.size() - 1);
        list.forEach(element -> hash(element == null ? List.of() : element, hasher));
      }
      default -> hash(Slices.utf8Slice(argument.toString()), hasher);
    }
  }

  private final class Caller implements ModelCaller {
    private final int id;
    private final ModelCaller caller;
    private final Reservation memory;

    Caller(int id, ModelCaller caller, Reservation memory) {
      this.id = id;
      this.caller = caller;
      this.memory = memory;
    }

    @Override
    public CompletableFuture<Answer> ask(CallSite site, List<Object> arguments, long draw) {
      if (!site.model().reuseAnswers()) {
        return caller.ask(site, arguments, draw);
      }
      Hasher hasher = Hashing.sha256().newHasher().putInt(site.id());
      hash(arguments, hasher);
      HashCode key = hasher.hash();
      // A caller's own repeats go to their owner, which counts them as shared.
      if (find(key) instanceof Kept kept && kept.caller() != id) {
        return CompletableFuture.completedFuture(kept.answer());
      }
      CompletableFuture<Answer> asked = caller.ask(site, arguments, draw);
      asked.thenAccept(
          answer -> {
            if (answer instanceof Answer.Value value) {
              keep(key, value, this);
            }
          });
      return asked;
    }

    @Override
    public void answeredByProxy(CallSite site, int rows) {
      caller.answeredByProxy(site, rows);
    }

    @Override
    public void hedge(CompletableFuture<Answer> asked) {
      caller.hedge(asked);
    }

    @Override
    public long paidAnswers(CallSite site) {
      return caller.paidAnswers(site);
    }

    @Override
    public long unsent(CallSite site) {
      return caller.unsent(site);
    }

    @Override
    public long heldBytes() {
      return caller.heldBytes();
    }

    @Override
    public void close() {
      caller.close();
    }
  }
}
