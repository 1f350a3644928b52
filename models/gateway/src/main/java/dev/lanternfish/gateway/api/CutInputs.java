package dev.lanternfish.gateway.api;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Notices that a server, such as Ollama, has cut an input to its context and answered about the
 * rest: its reply counts fewer tokens than any tokenizer would. For English, that shows once about
 * half of the text is lost. A model with {@code max_input_bytes} is declared to read all that it is
 * sent, and is not checked.
 *
 * @param isChat whether the server may have a cache, whose tokens it may leave out of its count
 * @param tokensByLength a count that clears the request, whatever its words
 * @param words of those of its texts that are not among the uncounted
 * @param uncounted texts whose words matter only if the reply counts fewer tokens than that. They
 *     are too short to wait on disk, so their calls hold them anyway.
 */
record CutInputs(boolean isChat, long tokensByLength, long words, List<byte[]> uncounted) {
  /** A lower count is no cut, but a gateway that does not really count. */
  private static final int SMALLEST_EMBEDDING_CONTEXT = 120;

  /** A gateway that estimates by length counts at least one token for so many bytes. */
  private static final int MOST_BYTES_PER_TOKEN = 8;

  /** A word takes a token or more, but for a few pairs that some tokenizers join. */
  private static final double LEAST_TOKENS_PER_WORD = 0.75;

  /** The instruction is not counted, since a server may leave out what it has cached. */
  static CutInputs ofChat(Model model, List<byte[]> texts) {
    return of(model, true, texts);
  }

  static CutInputs ofEmbeddings(Model model, List<byte[]> texts) {
    return of(model, false, texts);
  }

  /** No cut shows in a text to embed of so many bytes, whatever the context. */
  static int longestUnchecked(Model model) {
    return model.maxInputBytes() > 0
        ? Integer.MAX_VALUE
        : SMALLEST_EMBEDDING_CONTEXT * MOST_BYTES_PER_TOKEN;
  }

  /** The context holds at least the tokens that were counted for one text. */
  static int longestUnchecked(Model model, byte[] text, TokenUsage usage) {
    boolean doesNotCount =
        !usage.reported()
            || (usage.inputTokens() < SMALLEST_EMBEDDING_CONTEXT
                && ofEmbeddings(model, List.of(text)).leastTokens() > SMALLEST_EMBEDDING_CONTEXT);
    return Ints.saturatedCast(
        doesNotCount ? 2L * text.length : usage.inputTokens() * MOST_BYTES_PER_TOKEN);
  }

  private static int smallestContext(boolean isChat) {
    return isChat ? Outcome.Undercount.SMALLEST_CONTEXT : SMALLEST_EMBEDDING_CONTEXT;
  }

  private static CutInputs of(Model model, boolean isChat, List<byte[]> texts) {
    if (model.maxInputBytes() > 0) {
      return new CutInputs(isChat, 0, 0, List.of());
    }
    long bytes = 0;
    for (byte[] text : texts) {
      bytes += text.length;
    }
    long tokensByLength = bytes / MOST_BYTES_PER_TOKEN;
    if (tokensByLength <= smallestContext(isChat)) {
      return new CutInputs(isChat, tokensByLength, 0, List.of());
    }
    long words = 0;
    List<byte[]> uncounted = new ArrayList<>(texts.size());
    for (byte[] text : texts) {
      if (text.length < Spool.WORTHWHILE_BYTES) {
        uncounted.add(text);
      } else {
        words += WordCount.of(text);
      }
    }
    return new CutInputs(isChat, tokensByLength, words, uncounted);
  }

  /** What every count of the request's whole texts reaches. */
  private long leastTokens() {
    if (tokensByLength <= smallestContext(isChat)) {
      return tokensByLength;
    }
    // Bytes alone would not do, since one token can hold a whole line of spaces or dashes.
    long allWords = words + uncounted.stream().mapToLong(WordCount::of).sum();
    return Math.min(tokensByLength, (long) (allWords * LEAST_TOKENS_PER_WORD));
  }

  /**
   * Takes the answers out of a reply that may not have read its whole request.
   *
   * @param countsNoInput whether it counts its output but no input, as when all of that was cached
   */
  Outcome check(Outcome outcome, boolean countsNoInput) {
    TokenUsage usage = outcome.usage();
    long counted = countsNoInput ? 0 : usage.inputTokens();
    if (counted >= tokensByLength) {
      return outcome;
    }
    long leastTokens = leastTokens();
    // A cache can make a chat reply's count as small as any, so only a probe shows a false count.
    if (counted >= leastTokens
        || leastTokens <= smallestContext(isChat)
        || (!isChat && counted < SMALLEST_EMBEDDING_CONTEXT)
        || !(outcome instanceof Outcome.Answered answered)) {
      return outcome;
    }
    if (!isChat && answered.results().size() > 1) {
      return new Outcome.BadPack(usage);
    }
    String message =
        "the gateway counted only %d tokens of the input; if it cut none, set the model's max_input_bytes"
            .formatted(counted);
    return new Outcome.Answered(
        Collections.nCopies(
            answered.results().size(), new Result.Failure(Reason.INPUT_TOO_LONG, message)),
        usage,
        answered.signature(),
        isChat ? new Outcome.Undercount(leastTokens, answered.results()) : null);
  }
}
