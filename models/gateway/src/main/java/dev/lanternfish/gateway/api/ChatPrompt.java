package dev.lanternfish.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.model.Answer.Reason;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.ThoughtEnd;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.api.ChatApi.Caching;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Reply;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes chat requests, and adapts them to the model. Texts are never decoded. */
final class ChatPrompt implements Prompt {
  private static final Duration FLEX_TIMEOUT = Duration.ofMinutes(15);
  private static final int MAX_OUTPUT_TOKENS = 16_000;
  private static final int REASONING_TOKENS = 4096;
  private static final int PACKED_ROW_TOKENS = 12;
  private static final int PACKED_ROW_BYTES = 24;
  private static final int TEMPLATE_TOKENS = 32;
  private static final int CAP_THAT_ANY_MODEL_TAKES = 1024;

  /** The least share of its prompt's tokens that a translation is worth trying in. */
  private static final double SHORTEST_REWRITE = 0.7;

  /** Room for a reply's envelope, and for reasoning that the cap does not cover. */
  private static final int REPLY_BYTES = 128 << 10;

  private static final int REPLY_BYTES_PER_TOKEN = 32;
  private static final int REPLY_BYTES_PER_RATED_TOKEN = 1024;

  /** Providers cache from about 1,024 tokens, and ignore a mark on less. Some texts are dense. */
  private static final int CACHEABLE_BYTES = 2048;

  /** A schema that has been obeyed is loosened only once so many requests in a row blame it. */
  private static final int REFUSALS_OF_A_WORKING_SCHEMA = 8;

  private final ChatApi api;
  private final Model model;
  private final Question question;
  private final AnswerShape.Written shape;
  private final Dialect dialect;
  private final ChatAnswers answers;
  private final boolean wantsLogprobs;
  private final ThoughtEnd thoughtEndWithoutTexts;
  private Wording.Schema schema;
  private int schemaRefusalsToIgnore;
  private Wording single;
  private @Nullable Wording terse;
  private @Nullable Wording packed;

  /** The template of the latest request, and all that it depends on. */
  private @Nullable Template template;

  private ChatApi.@Nullable Request templateOf;
  private @Nullable Template packTemplate;

  ChatPrompt(
      Model model, Question question, AnswerShape.Written shape, Dialect dialect, ChatApi api) {
    this.api = api;
    this.model = model;
    this.question = question;
    this.shape = shape;
    this.dialect = dialect;
    wantsLogprobs = model.logprobs() && Logprobs.areWantedFor(shape);
    thoughtEndWithoutTexts = ThoughtEnd.of(model, question, List.of());
    answers = new ChatAnswers(shape, question.size().requested());
    schema =
        model.structuredOutput() == Model.StructuredOutput.SCHEMA
            ? Wording.Schema.EXACT
            : Wording.Schema.NONE;
    single = Wording.single(question.instruction(), shape, schema, api);
    terse = single.terse(question.instruction(), shape);
  }

  @Override
  public Model model() {
    return model;
  }

  @Override
  public Question question() {
    return question;
  }

  @Override
  public long inputTokens(int rows, long textBytes) {
    return Math.ceilDiv(inputBytes(rows, textBytes), Bodies.BYTES_PER_TOKEN);
  }

  @Override
  public long mostInputTokens(int rows, long textBytes) {
    return inputBytes(rows, textBytes) + TEMPLATE_TOKENS + wording(rows).formatBytes();
  }

  @Override
  public int fullCap(int rows, long textBytes) {
    Question.Size size = question.size();
    int named = namedCap();
    long cap = rows > 1 ? (long) rows * PACKED_ROW_TOKENS : 0;
    if (named > 0) {
      cap += (long) rows * named;
    } else {
      cap += (long) rows * size.tokens() + (long) (textBytes * size.tokensPerTextByte());
      cap += dialect.reasons ? REASONING_TOKENS : 0;
    }
    return (int) Math.min(cap, Math.max(MAX_OUTPUT_TOKENS, named));
  }

  @Override
  public int leastCap(long textBytes) {
    Question.Size size = question.size();
    if (namedCap() > 0) {
      return namedCap();
    }
    long rewrite =
        size.tokensPerTextByte() > 0 ? (long) (inputTokens(1, textBytes) * SHORTEST_REWRITE) : 0;
    long least = Math.max(Math.min(size.tokens(), CAP_THAT_ANY_MODEL_TAKES), rewrite);
    return (int) Math.min(least, fullCap(1, textBytes));
  }

  /** The cap that a user chose, or 0. */
  private int namedCap() {
    return question.size().requested() ? question.size().tokens() : model.maxOutputTokens();
  }

  private long inputBytes(int rows, long textBytes) {
    return wording(rows).systemBytes()
        + textBytes
        + (rows > 1 ? (rows + 1L) * PACKED_ROW_BYTES : 0);
  }

  private Wording wording(int rows) {
    if (rows == 1) {
      return single;
    }
    if (packed == null) {
      packed = Wording.packed(question.instruction(), shape, schema, api);
    }
    return packed;
  }

  @Override
  public boolean gainsFromCache() {
    return single.systemBytes() >= CACHEABLE_BYTES
        && (caching(single) == Caching.INSTRUCTION
            || model.prices().cachedInput() < model.prices().input());
  }

  @Override
  public boolean thinksUnasked() {
    return dialect.reasons && namedCap() == 0 && api.leavesThinkingUnsaid();
  }

  @Override
  public boolean takesCacheKey() {
    return api.takesCacheKey()
        && (dialect.hasTakenCacheKey || !dialect.refusesCacheKey)
        && gainsFromCache();
  }

  @Override
  public Encoded encode(List<byte[]> texts, int cap, Tier tier, String cacheKey) {
    Encoded plain = encode(texts, cap, tier);
    Post post = plain.post();
    byte[] field = (",\"prompt_cache_key\":\"" + cacheKey + "\"}").getBytes(US_ASCII);
    byte[] body = Arrays.copyOf(post.body(), post.body().length - 1 + field.length);
    System.arraycopy(field, 0, body, body.length - field.length, field.length);
    Parser parser =
        reply -> {
          Parsed usual = plain.decoder().parse(reply);
          return new Parsed(() -> decodeWithKey(reply, usual), usual.pack());
        };
    return new Encoded(post.withBody(body), parser);
  }

  /**
   * A server that knows no such field may not name it, so any refusal counts until one is taken.
   */
  private Outcome decodeWithKey(Reply reply, Parsed usual) {
    if (!dialect.hasTakenCacheKey && reply.status() != 200) {
      // The usual decoder would take it for a refusal of the cache's marks.
      var refusal = new Refusal(model, reply, 0);
      if (refusal.isAboutCacheKey()) {
        dialect.refusesCacheKey = true;
        return new Outcome.Reworded(refusal.usage());
      }
    }
    Outcome outcome = usual.outcome().get();
    dialect.hasTakenCacheKey |= outcome instanceof Outcome.Answered;
    if (!dialect.hasTakenCacheKey
        && (outcome instanceof Outcome.Unexplained || outcome instanceof Outcome.Fatal)) {
      dialect.refusesCacheKey = true;
      return new Outcome.Reworded(outcome.usage());
    }
    return outcome;
  }

  private Caching caching(Wording wording) {
    if (dialect.refusesCacheMarks || !api.takesCacheMarks()) {
      return Caching.UNSAID;
    }
    return wording.systemBytes() >= CACHEABLE_BYTES ? Caching.INSTRUCTION : Caching.NOTHING;
  }

  @Override
  public Encoded encode(List<byte[]> texts, int cap, Tier tier) {
    return encode(texts, cap, tier, false);
  }

  @Override
  public Encoded encodeProbe(byte[] text, int cap) {
    return encode(List.of(text), cap, Tier.STANDARD, true);
  }

  private Encoded encode(List<byte[]> texts, int cap, Tier tier, boolean isProbe) {
    long textBytes = 0;
    for (byte[] text : texts) {
      textBytes += text.length;
    }
    ChatApi.Request request = request(texts.size(), cap, tier, isProbe);
    return new Encoded(
        post(request, texts.size() > 1 ? pack(request, texts) : template(request).fill(texts)),
        new Sent(request, tier, texts, inputTokens(texts.size(), textBytes), isProbe));
  }

  @Override
  public Encoded encode(
      byte[] text, List<Attachment> attachments, long inputTokens, int cap, Tier tier) {
    ChatApi.Request request = request(1, cap, tier, false);
    return new Encoded(
        post(request, template(request).replaceString(Messages.parts(api, text, attachments))),
        new Sent(request, tier, List.of(text), inputTokens, false));
  }

  private ChatApi.Request request(int rows, int cap, Tier tier, boolean isProbe) {
    Wording wording =
        rows == 1 && terse != null && dialect.schemaTrust.omitsShape() ? terse : wording(rows);
    return new ChatApi.Request(
        wording,
        cap,
        dialect.wantsMaxCompletionTokens,
        caching(wording),
        tier == Tier.FLEX && api.mayAskForFlex() && !dialect.refusesFlex,
        api.mayForbidStoring() && dialect.store.isSent(isProbe),
        wantsLogprobs);
  }

  private Post post(ChatApi.Request request, byte[] body) {
    long perToken = wantsLogprobs ? REPLY_BYTES_PER_RATED_TOKEN : REPLY_BYTES_PER_TOKEN;
    int replyBytes = Math.clamp(request.cap() * perToken, 0, 32 << 20) + REPLY_BYTES;
    return new Post(
        api.operation(), body, replyBytes, request.flex() ? FLEX_TIMEOUT : Duration.ZERO);
  }

  private Template template(ChatApi.Request request) {
    if (template == null || !request.equals(templateOf)) {
      template = new Template(1, texts -> api.write(request, texts.getFirst()));
      templateOf = request;
    }
    return template;
  }

  private byte[] pack(ChatApi.Request request, List<byte[]> texts) {
    if (packTemplate == null || packTemplate.texts() != texts.size()) {
      packTemplate = new Template(texts.size(), gaps -> Bodies.object(json -> rows(json, gaps)));
    }
    return template(request).fill(packTemplate, texts);
  }

  private static void rows(JsonGenerator json, List<byte[]> texts) throws IOException {
    json.writeArrayFieldStart("rows");
    for (int id = 0; id < texts.size(); id++) {
      json.writeStartObject();
      json.writeStringField("id", RowIds.of(id));
      json.writeFieldName("text");
      json.writeUTF8String(texts.get(id), 0, texts.get(id).length);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Moves on to the next way of sending the schema that differs from the one refused. */
  private void loosenSchema(int rows, Wording refused) {
    while (schema != Wording.Schema.NONE
        && Objects.equals(wording(rows).format(), refused.format())) {
      schema = schema == Wording.Schema.EXACT ? Wording.Schema.PLAIN : Wording.Schema.NONE;
      single = Wording.single(question.instruction(), shape, schema, api);
      terse = single.terse(question.instruction(), shape);
      packed = null;
    }
  }

  /** A request as it was worded, which may be out of date when its reply comes. */
  private final class Sent implements Parser {
    private final int rows;
    private final int cap;
    private final Tier tier;
    private final boolean flex;
    private final boolean hasCacheMarks;
    private final boolean forbidsStoring;
    private final boolean isProbe;
    private final CutInputs cut;
    private final long inputTokens;
    private final ThoughtEnd thoughtEnd;
    private final List<ThoughtEnd> thoughtEndOfRows;
    private final Wording wording;
    private final boolean shapeOmitted;
    private final boolean newCapField = dialect.wantsMaxCompletionTokens;
    private final boolean roomToReason = dialect.reasons || namedCap() > 0;

    Sent(
        ChatApi.Request request, Tier tier, List<byte[]> texts, long inputTokens, boolean isProbe) {
      this.isProbe = isProbe;
      rows = texts.size();
      thoughtEnd = thoughtEndWithoutTexts.with(texts);
      thoughtEndOfRows =
          rows > 1
                  && shape instanceof AnswerShape.Text
                  && !thoughtEnd.equals(thoughtEndWithoutTexts)
              ? texts.stream().map(text -> thoughtEndWithoutTexts.with(List.of(text))).toList()
              : Collections.nCopies(rows, thoughtEnd);
      this.tier = tier;
      cap = request.cap();
      flex = request.flex();
      forbidsStoring = request.forbidsStoring();
      cut = CutInputs.ofChat(model, texts);
      hasCacheMarks = request.caching() != Caching.UNSAID;
      this.inputTokens = inputTokens;
      wording = request.wording();
      shapeOmitted = wording.equals(terse);
    }

    @Override
    public Parsed parse(Reply reply) {
      Completion written = reply.status() == 200 ? api.read(reply.body(), inputTokens) : null;
      List<Result> pack =
          written == null || rows == 1
              ? List.of()
              : answers.unpackIfBare(written.content(), thoughtEndOfRows);
      return new Parsed(() -> judge(reply, written, pack), pack);
    }

    private Outcome judge(Reply reply, @Nullable Completion written, List<Result> pack) {
      if (written == null) {
        return refused(new Refusal(model, reply, inputTokens));
      }
      if (written.signature().isOfGuardrail(model)) {
        var notice =
            new Result.Failure(Reason.FILTERED, "a guardrail answered in place of the model");
        return new Outcome.BadInput(notice, false, written.usage());
      }
      if (api.mayForbidStoring() && !dialect.store.answered(forbidsStoring)) {
        return new Outcome.Reworded(written.usage());
      }
      if (rows == 1 && Objects.equals(wording.format(), single.format())) {
        schemaRefusalsToIgnore = REFUSALS_OF_A_WORKING_SCHEMA;
      }
      Completion completion =
          written.cleaned(
              thoughtEnd, content -> !pack.isEmpty() || answers.isWhole(content, rows), cap, tier);
      dialect.reportsCacheWrites |= completion.usage().cacheWriteTokens() > 0;
      if (completion.ranOutReasoning() && !roomToReason) {
        dialect.reasons = true;
        return new Outcome.Reworded(completion.usage());
      }
      Outcome outcome = answers.read(completion, thoughtEndOfRows, pack);
      outcome =
          cut.check(
              wantsLogprobs ? Logprobs.rate(outcome, shape, completion) : outcome,
              !completion.usage().reported() && completion.writtenTokens() > 0);
      boolean tellsOfSchema = rows == 1 && (shapeOmitted || terse != null);
      return tellsOfSchema && outcome instanceof Outcome.Answered answered
          ? judgeSchema(answered, completion.content().stripLeading())
          : outcome;
    }

    /** A row never fails because its request left the shape out. */
    private Outcome judgeSchema(Outcome.Answered answered, String content) {
      SchemaTrust trust = dialect.schemaTrust;
      boolean object = content.startsWith("{");
      if (!(answered.results().getFirst() instanceof Result.Failure failure)) {
        if (object) {
          trust.obeyed(shapeOmitted);
        } else {
          trust.ignored();
        }
        return answered;
      }
      boolean misshapen =
          failure.reason() == Reason.OFF_SCHEMA || failure.reason() == Reason.CUT_OFF;
      if (!shapeOmitted || !misshapen || content.isEmpty() || (object && trust.isProven())) {
        return answered;
      }
      trust.ignored();
      return new Outcome.Reworded(answered.usage());
    }

    private Outcome refused(Refusal refusal) {
      if (isProbe && refusal.isBadRequest()) {
        dialect.store.probeRefused(forbidsStoring);
      }
      if (!newCapField && refusal.isAboutCapField()) {
        dialect.wantsMaxCompletionTokens = true;
      } else if (hasCacheMarks && refusal.isAboutCacheMarks()) {
        dialect.refusesCacheMarks = true;
      } else if (flex && refusal.isAboutFlex()) {
        dialect.refusesFlex = true;
      } else if (forbidsStoring && refusal.isAboutStore() && dialect.store.giveUpUnlessTaken()) {
        return new Outcome.Reworded(refusal.usage());
      } else if (wording.format() != null && refusal.isAboutSchema()) {
        // On Bedrock, that is also what an input gets whose answer cannot fit the schema.
        if (rows == 1 && schemaRefusalsToIgnore > 0) {
          schemaRefusalsToIgnore--;
          return refusal.outcome();
        }
        loosenSchema(rows, wording);
      } else {
        return refusal.outcome();
      }
      return new Outcome.Reworded(refusal.usage());
    }
  }
}
