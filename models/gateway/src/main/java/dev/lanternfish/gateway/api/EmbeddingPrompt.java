package dev.lanternfish.gateway.api;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.List;

/** Writes embeddings requests. */
record EmbeddingPrompt(Model model, Question question, Dialect dialect) implements Prompt {
  /** The tokens that a tokenizer may put around each input. */
  private static final int MARK_TOKENS = 4;

  /** 8,192 indented numbers. */
  private static final int REPLY_BYTES_PER_ROW = 256 << 10;

  private static final int MAX_REPLY_BYTES = 64 << 20;

  @Override
  public long inputTokens(int rows, long textBytes) {
    return Math.ceilDiv(textBytes, Bodies.BYTES_PER_TOKEN);
  }

  @Override
  public long mostInputTokens(int rows, long textBytes) {
    return textBytes + (long) rows * MARK_TOKENS;
  }

  @Override
  public int fullCap(int rows, long textBytes) {
    return 0;
  }

  @Override
  public int leastCap(long textBytes) {
    return 0;
  }

  @Override
  public Encoded encode(List<byte[]> texts, int cap, Tier tier) {
    boolean base64 = !dialect.refusesBase64;
    byte[] body =
        Bodies.request(
            model,
            json -> {
              if (base64) {
                json.writeStringField("encoding_format", "base64");
              }
              json.writeArrayFieldStart("input");
              for (byte[] text : texts) {
                json.writeUTF8String(text, 0, text.length);
              }
              json.writeEndArray();
            });
    int rows = texts.size();
    long tokens = inputTokens(rows, texts.stream().mapToLong(text -> text.length).sum());
    int replyBytes = Math.clamp((rows + 1L) * REPLY_BYTES_PER_ROW, 0, MAX_REPLY_BYTES);
    return new Encoded(
        new Post("embeddings", body, replyBytes),
        reply -> decode(reply, rows, tokens, base64, tier));
  }

  private Outcome decode(Reply reply, int rows, long tokens, boolean base64, Tier tier) {
    Outcome vectors = reply.status() == 200 ? Vectors.read(reply.body(), rows, tokens) : null;
    if (tier == Tier.BATCH && vectors instanceof Outcome.Answered answered) {
      return new Outcome.Answered(
          answered.results(), answered.usage().in(tier), answered.servedBy());
    }
    if (vectors != null) {
      return vectors;
    }
    Refusal refusal = new Refusal(model, reply, Bodies.parse(reply.body()));
    if (base64 && refusal.isAboutEncoding()) {
      dialect.refusesBase64 = true;
      return new Outcome.Reworded(TokenUsage.NONE);
    }
    return refusal.outcome();
  }
}
