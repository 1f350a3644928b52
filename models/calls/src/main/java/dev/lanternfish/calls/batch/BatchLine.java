package dev.lanternfish.calls.batch;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.provider.Prompt;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One request in a {@link BatchFile}, with all that it takes to read its reply.
 *
 * @param remoteName what the body calls the model
 * @param packCheck see {@link dev.lanternfish.calls.answers.Stored#packCheck}
 * @param names the undeclared names under which live probes were answered. Null before store format
 *     5, when a reply counted under any name.
 * @param context what live replies showed of the server's context, if anything
 */
record BatchLine(
    Question question,
    List<CallKey> keys,
    List<byte[]> texts,
    int cap,
    String operation,
    String remoteName,
    Slice body,
    int packCheck,
    @Nullable List<String> names,
    @Nullable Context context) {
  /** The model's live deployment at that gateway reads at least so many tokens. */
  record Context(String gateway, long tokens) {}

  static BatchLine of(
      Prompt prompt,
      List<CallKey> keys,
      List<byte[]> texts,
      int packCheck,
      @Nullable List<String> names,
      @Nullable Context context) {
    int cap = fullCap(prompt, texts);
    Post post = prompt.encode(texts, cap, Tier.BATCH).post();
    return new BatchLine(
        prompt.question(),
        keys,
        texts,
        cap,
        post.operation(),
        prompt.model().remoteName(),
        Slices.wrappedBuffer(post.body()),
        keys.size() > 1 ? packCheck : 0,
        names,
        context);
  }

  /** How many tokens a batch on that route is known to read. */
  long contextTokensOn(Route route) {
    return context != null
            && context.gateway().equals(route.gatewayName())
            && route.nameInBatches().equals(remoteName)
        ? context.tokens()
        : 0;
  }

  static int fullCap(Prompt prompt, List<byte[]> texts) {
    return prompt.fullCap(texts.size(), texts.stream().mapToLong(text -> text.length).sum());
  }

  /** The request for its other inputs, if it has any. */
  Optional<BatchLine> without(Set<CallKey> unwanted, Prompt prompt) {
    List<Integer> kept =
        IntStream.range(0, keys.size())
            .filter(i -> !unwanted.contains(keys.get(i)))
            .boxed()
            .toList();
    if (kept.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        kept.size() == keys.size()
            ? this
            : of(
                prompt,
                kept.stream().map(keys::get).toList(),
                kept.stream().map(texts::get).toList(),
                packCheck,
                names,
                context));
  }

  TokenLoad load(Prompt prompt) {
    long bytes = texts.stream().mapToLong(text -> text.length).sum();
    long tokens = prompt.inputTokens(keys.size(), bytes);
    long most = prompt.mostInputTokens(keys.size(), bytes);
    return new TokenLoad(tokens, tokens, most, most, cap, cap);
  }

  /** Each gateway of a pool may have its own name for the model. */
  byte[] bodyFor(String name) {
    if (name.equals(remoteName)) {
      return body.getBytes();
    }
    try {
      return Json.write(
          Json.MAPPER.readValue(body.getBytes(), ObjectNode.class).put("model", name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
