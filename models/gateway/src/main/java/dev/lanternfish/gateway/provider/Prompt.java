package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import java.util.List;
import java.util.function.Supplier;

/**
 * All of a request but the rows' texts. Several rows make a batch of embeddings or a packed chat
 * request. Sizes take the number of rows and the bytes of their texts together.
 */
public interface Prompt {
  /** Reads the reply to one request. It holds no text and never throws. */
  interface Decoder {
    Outcome decode(Reply reply);

    /** Does the part of that which changes nothing, and which any thread may do. */
    default Parsed parse(Reply reply) {
      return new Parsed(() -> decode(reply), List.of());
    }
  }

  /** A decoder that does most of its work in {@link #parse}. */
  interface Parser extends Decoder {
    @Override
    Parsed parse(Reply reply);

    @Override
    default Outcome decode(Reply reply) {
      return parse(reply).outcome().get();
    }
  }

  /**
   * @param outcome finishes the decoding, once, on the prompt's own thread
   * @param pack the values that a chat request of several rows seems to have got, or none
   */
  record Parsed(Supplier<Outcome> outcome, List<Result> pack) {}

  record Encoded(Post post, Decoder decoder) {}

  Model model();

  Question question();

  /** The prompt's tokens as gateways estimate them on arrival: one for four bytes. */
  long inputTokens(int rows, long textBytes);

  /** What no tokenizer's count of the prompt exceeds. */
  long mostInputTokens(int rows, long textBytes);

  /** The most tokens that the reply may need. It grows once the model is seen to reason. */
  int fullCap(int rows, long textBytes);

  /** The least cap that one row is worth asking about under, if the full one is refused. */
  int leastCap(long textBytes);

  /**
   * Whether requests cost less once one has been answered, since the provider caches their start.
   */
  default boolean gainsFromCache() {
    return false;
  }

  /** Whether its cap has room for thoughts that the model has by default, and need not have. */
  default boolean thinksUnasked() {
    return false;
  }

  /**
   * Whether a request may name a key, by which the provider finds the machine that has its start.
   */
  default boolean takesCacheKey() {
    return false;
  }

  /** A request of that kind. The key holds only letters, digits and hyphens. */
  default Encoded encode(List<byte[]> texts, int cap, Tier tier, String cacheKey) {
    return encode(texts, cap, tier);
  }

  /**
   * @param texts UTF-8
   * @param cap the most tokens that this reply may hold
   * @param tier changes no answer's key. For a batch the body is the standard one, and the decoder
   *     takes the line's status and body. Where there is no flex tier, the request is standard.
   */
  Encoded encode(List<byte[]> texts, int cap, Tier tier);

  /**
   * One row with its attachments.
   *
   * @param inputTokens what to count if the reply reports no usage
   */
  default Encoded encode(
      byte[] text, List<Attachment> attachments, long inputTokens, int cap, Tier tier) {
    throw SqlException.unsupported("an attachment for " + question().function().sqlName());
  }

  /** The most bytes of a text whose cut by the server could not show in a reply about it alone. */
  default int longestUnchecked() {
    return Integer.MAX_VALUE;
  }

  /** The same, given that the text has been answered alone with this usage. */
  default int longestUnchecked(byte[] text, TokenUsage usage) {
    return Integer.MAX_VALUE;
  }

  /** It holds no row, so it may be worded as an experiment. */
  default Encoded encodeProbe(byte[] text, int cap) {
    return encode(List.of(text), cap);
  }

  default Encoded encode(List<byte[]> texts, int cap) {
    return encode(texts, cap, Tier.STANDARD);
  }
}
