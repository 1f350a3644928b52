package dev.lanternfish.calls.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Chunking;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Overflow;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a group for ai_agg: neighbouring texts are joined into chunks that fit a small context,
 * and the chunks' answers are reduced in the same way until one is left. Every level keeps the
 * order of the texts, and is asked for all at once. One text with an {@link Overflow} is a group of
 * one. If the function rewrites it, its parts' answers are only put together.
 */
final class GroupReduction {
  private static final int MOST_LEVELS = 32;

  private final Function<Slice, CompletableFuture<Answer>> ask;
  private final CompletableFuture<Answer> result = new CompletableFuture<>();
  private final Set<CompletableFuture<Answer>> open = ConcurrentHashMap.newKeySet();

  private final ModelFunction function;
  private final Overflow overflow;
  private final Runnable onShortened;
  private volatile boolean wasShortened;

  private GroupReduction(
      ModelFunction function,
      Overflow overflow,
      Runnable onShortened,
      Function<Slice, CompletableFuture<Answer>> ask) {
    this.function = function;
    this.overflow = overflow;
    this.onShortened = onShortened;
    this.ask = ask;
  }

  /**
   * @param texts a NULL stands for a part of a large group, whose own reduction failed
   * @param onShortened runs before it gives an answer for which a text's middle was dropped
   */
  static CompletableFuture<Answer> start(
      List<?> texts,
      ModelFunction function,
      Overflow overflow,
      Runnable onShortened,
      Function<Slice, CompletableFuture<Answer>> ask) {
    if (texts.stream().anyMatch(Objects::isNull)) {
      return completedFuture(
          new Answer.RowFailure(Answer.Reason.INVALID_INPUT, "a part of the group has no answer"));
    }
    GroupReduction reduction = new GroupReduction(function, overflow, onShortened, ask);
    reduction.result.whenComplete((_, _) -> reduction.open.forEach(each -> each.cancel(false)));
    reduction.reduce(texts.stream().map(String.class::cast).toList(), 1);
    return reduction.result;
  }

  private void reduce(List<String> texts, int level) {
    // Above the first level a chunk takes at least two texts, so that each level is smaller.
    answers(chunks(texts, Math.min(level, 2)))
        .thenAccept(
            partials -> {
              if (partials.size() == 1) {
                if (wasShortened) {
                  onShortened.run();
                }
                result.complete(new Answer.Value(partials.getFirst()));
              } else if (level == MOST_LEVELS) {
                result.complete(
                    new Answer.RowFailure(
                        Answer.Reason.INPUT_TOO_LONG,
                        "the model's context cannot hold two of its answers"));
              } else {
                reduce(partials.stream().map(String.class::cast).toList(), level + 1);
              }
            })
        .whenComplete((_, error) -> failOn(error));
  }

  private static List<List<String>> chunks(List<String> texts, int fewest) {
    List<List<String>> chunks = new ArrayList<>();
    int start = 0;
    Chunking chunking = new Chunking(fewest);
    for (int i = 0; i < texts.size(); i++) {
      if (chunking.breaksBefore(texts.get(i))) {
        chunks.add(texts.subList(start, i));
        start = i;
      }
    }
    chunks.add(texts.subList(start, texts.size()));
    return chunks;
  }

  /** In the chunks' order. One that had to be halved has several. */
  private CompletableFuture<List<Object>> answers(List<List<String>> chunks) {
    List<CompletableFuture<List<Object>>> parts = chunks.stream().map(this::answer).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().flatMap(part -> part.join().stream()).toList());
  }

  /** Never completes once the group has its result, which can then only be a failure. */
  private CompletableFuture<List<Object>> answer(List<String> chunk) {
    if (result.isDone()) {
      return new CompletableFuture<>();
    }
    CompletableFuture<Answer> asked =
        ask.apply(Slices.utf8Slice(String.join(Chunking.SEPARATOR, chunk)));
    open.add(asked);
    if (result.isDone()) {
      asked.cancel(false);
    }
    return asked
        .thenCompose(
            answer -> {
              open.remove(asked);
              if (answer instanceof Answer.Value(Object partial)) {
                return completedFuture(List.of(partial));
              }
              if (answer instanceof Answer.RowFailure failure
                  && Chunking.halvingMayHelp(failure.reason())
                  && (chunk.size() > 1 || Chunking.canBeHalved(chunk.getFirst()))) {
                return answersToLess(chunk);
              }
              result.complete(answer);
              return new CompletableFuture<List<Object>>();
            })
        .whenComplete((_, error) -> failOn(error));
  }

  private CompletableFuture<List<Object>> answersToLess(List<String> chunk) {
    if (chunk.size() == 1 && overflow == Overflow.KEEP_ENDS) {
      wasShortened = true;
      return answer(List.of(Overflow.ends(chunk.getFirst())));
    }
    if (!function.rewritesItsText()) {
      return answers(halves(chunk));
    }
    List<String> halves = Overflow.halves(chunk.getFirst());
    return rewritten(halves.getFirst())
        .thenCombine(rewritten(halves.getLast()), (first, second) -> List.of(first + second));
  }

  /** A model would drop the spaces and line ends around a part, so those are not sent. */
  private CompletableFuture<String> rewritten(String part) {
    if (part.isBlank()) {
      return completedFuture(part);
    }
    String before = part.substring(0, part.length() - part.stripLeading().length());
    String after = part.substring(part.stripTrailing().length());
    return answer(List.of(part.strip())).thenApply(only -> before + only.getFirst() + after);
  }

  /** The halves of a text are part of stored answers' keys, so they stay where they were. */
  private static List<List<String>> halves(List<String> chunk) {
    int size = chunk.size();
    if (size > 1) {
      return List.of(chunk.subList(0, size / 2), chunk.subList(size / 2, size));
    }
    String text = chunk.getFirst();
    int middle = text.offsetByCodePoints(0, text.codePointCount(0, text.length()) / 2);
    return List.of(List.of(text.substring(0, middle)), List.of(text.substring(middle)));
  }

  private void failOn(@Nullable Throwable error) {
    if (error != null) {
      result.completeExceptionally(error);
    }
  }
}
