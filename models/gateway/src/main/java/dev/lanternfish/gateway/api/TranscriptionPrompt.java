package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.Signature;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes requests to OpenAI's transcriptions, each a form with one recording. */
record TranscriptionPrompt(Model model, Question question) implements Prompt {
  /** Random, so that no recording can be made to hold it. */
  private static final String BOUNDARY = UUID.randomUUID().toString();

  private static final int MAX_REPLY_BYTES = 8 << 20;

  /** For a model that bills by time. */
  private static final int TOKENS_PER_SECOND = 10;

  /** From the limit that OpenAI states for its gpt-4o models to where they are seen to stop. */
  private static final Range<Long> OUTPUT_LIMIT = Range.closed(2000L, 2048L);

  private static final Pattern SENTENCE_END = Pattern.compile("[.!?。！？؟।][\\p{P}\\s]{0,4}\\z");

  private static final JsonFields REPLY = new JsonFields();
  private static final JsonFields.Field TEXT = REPLY.add("text");
  private static final JsonFields.Field BILLED_SECONDS = REPLY.add("usage.seconds");
  private static final UsageFields USAGE = new UsageFields(REPLY, "usage.");

  @Override
  public long inputTokens(int rows, long textBytes) {
    return Math.ceilDiv(textBytes, Bodies.BYTES_PER_TOKEN);
  }

  @Override
  public long mostInputTokens(int rows, long textBytes) {
    return textBytes + model.parameters().length();
  }

  @Override
  public int fullCap(int rows, long textBytes) {
    return question.size().tokens() + (int) (textBytes * question.size().tokensPerTextByte());
  }

  @Override
  public int leastCap(long textBytes) {
    return fullCap(1, textBytes);
  }

  @Override
  public Encoded encode(List<byte[]> texts, int cap, Tier tier) {
    throw SqlException.unsupported("transcribing a text");
  }

  @Override
  public Encoded encode(
      byte[] text, List<Attachment> attachments, long inputTokens, int cap, Tier tier) {
    return new Encoded(
        new Post(
            "audio/transcriptions",
            form(attachments.getFirst()),
            MAX_REPLY_BYTES,
            Duration.ZERO,
            "multipart/form-data; boundary=" + BOUNDARY),
        reply -> decode(reply, inputTokens));
  }

  private byte[] form(Attachment recording) {
    StringBuilder head = new StringBuilder(field("model", model.remoteName()));
    Bodies.parse(model.parameters().getBytes(UTF_8))
        .forEachEntry((name, value) -> head.append(parameter(name, value)));
    head.append(start("file"))
        .append(
            "; filename=\"recording.%s\"\r\nContent-Type: %s\r\n\r\n"
                .formatted(recording.type().extension(), recording.type().mimeType()));
    return Bytes.concat(
        head.toString().getBytes(UTF_8),
        recording.content(),
        ("\r\n--" + BOUNDARY + "--\r\n").getBytes(UTF_8));
  }

  private static String parameter(String name, JsonNode value) {
    return value.isArray()
        ? value
            .valueStream()
            .map(each -> parameter(name + "[]", each))
            .collect(Collectors.joining())
        : field(name, value.isTextual() ? value.textValue() : value.toString());
  }

  private static String field(String name, String value) {
    return start(name) + "\r\n\r\n" + value + "\r\n";
  }

  private static String start(String name) {
    return "--%s\r\nContent-Disposition: form-data; name=\"%s\""
        .formatted(BOUNDARY, name.replace("\"", "%22").replace("\r", "%0D").replace("\n", "%0A"));
  }

  /** An empty text is the answer for silence. */
  private Outcome decode(Reply reply, long estimatedInput) {
    JsonFields.Values values = REPLY.read(reply.body());
    JsonNode text = values.get(TEXT);
    if (reply.status() != 200 || !text.isTextual()) {
      return new Refusal(model, reply, estimatedInput).outcome();
    }
    long seconds = Bodies.count(values.get(BILLED_SECONDS));
    TokenUsage usage =
        seconds > 0
            ? new TokenUsage(seconds * TOKENS_PER_SECOND, 0, 0, true)
            : USAGE.read(
                values,
                estimatedInput,
                Math.ceilDiv(text.textValue().length(), Bodies.BYTES_PER_TOKEN));
    Result result =
        isCutOff(text.textValue(), usage)
            ? new Result.Failure(
                Answer.Reason.CUT_OFF,
                "the transcript stops at the model's output limit: split the recording")
            : new Result.Value(
                requireNonNullElse(new AnswerShape.Text().encode(text), AnswerShape.Text.empty()));
    return new Outcome.Answered(List.of(result), usage, Signature.NONE);
  }

  /**
   * The API gives no finish reason, so a reported count at the known limit is the only sign. A
   * model of another name may have no such limit, so its text must also stop within a sentence.
   */
  private boolean isCutOff(String text, TokenUsage usage) {
    return usage.reported()
        && OUTPUT_LIMIT.contains(usage.outputTokens())
        && (model.remoteName().contains("gpt-4o") || !SENTENCE_END.matcher(text).find());
  }
}
