package dev.lanternfish.calls.route;

import dev.lanternfish.core.model.Answer;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reduces a group of any size for ai_agg: texts are joined into chunks that fit a small context,
 * and the chunks' answers are reduced in the same way until one is left. Texts are sorted at each
 * level, so the same group makes the same requests in whatever order its rows came.
 */
final class GroupReduction {
  private static final int CHUNK_CHARACTERS = 12_000;
  private static final int MOST_OPEN = 64;
  private static final int MOST_LEVELS = 32;
  private static final int SHORTEST_PIECE = 256;
  private static final String SEPARATOR = "\n\n";

  private final Function<Slice, CompletableFuture<Answer>> ask;
  private final CompletableFuture<Answer> result = new CompletableFuture<>();
  private final Deque<List<String>> chunks = new ArrayDeque<>();
  private final Set<CompletableFuture<Answer>> open = new HashSet<>();
  private final List<String> partials = new ArrayList<>();
  private int level;
  private boolean advancing;

  private GroupReduction(Function<Slice, CompletableFuture<Answer>> ask) {
    this.ask = ask;
  }

  static CompletableFuture<Answer> start(
      List<?> texts, Function<Slice, CompletableFuture<Answer>> ask) {
    GroupReduction reduction = new GroupReduction(ask);
    reduction.result.whenComplete((_, _) -> reduction.withdraw());
    reduction.begin(texts.stream().filter(Objects::nonNull).map(String.class::cast).toList());
    return reduction.result;
  }

  private synchronized void begin(List<String> texts) {
    chunk(texts);
    advance();
  }

  /** Above the first level a chunk takes at least two texts, so that each level is smaller. */
  private void chunk(List<String> texts) {
    int fewest = level++ == 0 ? 1 : 2;
    List<String> chunk = new ArrayList<>();
    long characters = 0;
    for (String text : texts.stream().sorted().toList()) {
      if (chunk.size() >= fewest && characters + text.length() > CHUNK_CHARACTERS) {
        chunks.add(chunk);
        chunk = new ArrayList<>();
        characters = 0;
      }
      chunk.add(text);
      characters += text.length() + SEPARATOR.length();
    }
    chunks.add(chunk);
  }

  /** An answer can come before {@code ask} returns, so this loops instead of recurring. */
  private void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    while (!result.isDone() && open.size() < MOST_OPEN && (open.isEmpty() || !chunks.isEmpty())) {
      if (chunks.poll() instanceof List<String> chunk) {
        send(chunk);
      } else if (partials.size() == 1) {
        result.complete(new Answer.Value(partials.getFirst()));
      } else if (level == MOST_LEVELS) {
        result.complete(
            new Answer.RowFailure(
                Answer.Reason.INPUT_TOO_LONG,
                "the model's context cannot hold two of its answers"));
      } else {
        chunk(partials);
        partials.clear();
      }
    }
    advancing = false;
  }

  private void send(List<String> chunk) {
    CompletableFuture<Answer> answer = ask.apply(Slices.utf8Slice(String.join(SEPARATOR, chunk)));
    open.add(answer);
    answer.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            answered(answer, chunk, value);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private synchronized void answered(
      CompletableFuture<Answer> asked, List<String> chunk, Answer answer) {
    open.remove(asked);
    switch (answer) {
      case Answer.Value(Object partial) -> partials.add((String) partial);
      case Answer.RowFailure failure -> {
        if (failure.reason() != Answer.Reason.INPUT_TOO_LONG || !halve(chunk)) {
          result.complete(failure);
        }
      }
    }
    advance();
  }

  private boolean halve(List<String> chunk) {
    if (chunk.size() > 1) {
      chunks.add(chunk.subList(0, chunk.size() / 2));
      chunks.add(chunk.subList(chunk.size() / 2, chunk.size()));
      return true;
    }
    String text = String.join("", chunk);
    if (text.length() < 2 * SHORTEST_PIECE) {
      return false;
    }
    int middle = text.offsetByCodePoints(0, text.codePointCount(0, text.length()) / 2);
    chunks.add(List.of(text.substring(0, middle)));
    chunks.add(List.of(text.substring(middle)));
    return true;
  }

  private synchronized void withdraw() {
    List.copyOf(open).forEach(answer -> answer.cancel(false));
  }
}
