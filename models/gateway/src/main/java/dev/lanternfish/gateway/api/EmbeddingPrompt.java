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
import org.jspecify.annotations.Nullable;

/** Writes embeddings requests. */
record EmbeddingPrompt(Model model, Question question, VectorCoding coding) implements Prompt {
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
  public int longestUnchecked() {
    return CutInputs.longestUnchecked(model);
  }

  @Override
  public int longestUnchecked(byte[] text, TokenUsage usage) {
    return CutInputs.longestUnchecked(model, text, usage);
  }

  @Override
  public Encoded encode(List<byte[]> texts, int cap, Tier tier) {
    boolean base64 = coding.asksForBase64(tier == Tier.BATCH);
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
    CutInputs cut = CutInputs.ofEmbeddings(model, texts);
    Parser parser =
        reply -> {
          Vectors.Read read =
              reply.status() == 200 ? Vectors.read(reply.body(), rows, tokens) : null;
          return new Parsed(() -> judge(reply, read, tokens, cut, base64, tier), List.of());
        };
    return new Encoded(new Post("embeddings", body, replyBytes), parser);
  }

  private Outcome judge(
      Reply reply,
      Vectors.@Nullable Read read,
      long tokens,
      CutInputs cut,
      boolean base64,
      Tier tier) {
    if (read == null) {
      Refusal refusal = new Refusal(model, reply, tokens);
      return base64 && refusal.isAboutEncoding() ? askPlainly(refusal.usage()) : refusal.outcome();
    }
    if (!(read.outcome() instanceof Outcome.Answered answered)) {
      // Numbers of another width may not add up to whole floats.
      return base64 && read.inBase64() && !coding.isProven()
          ? askPlainly(read.outcome().usage())
          : read.outcome();
    }
    if (!read.inBase64()) {
      coding.sawPlain(answered.results());
    } else if (base64 && !coding.admits(answered.results())) {
      return askPlainly(answered.usage());
    }
    return cut.check(
        tier == Tier.BATCH
            ? answered.with(answered.results(), answered.usage().in(tier))
            : answered,
        false);
  }

  private Outcome askPlainly(TokenUsage billed) {
    coding.giveUp();
    return new Outcome.Reworded(billed);
  }
}
