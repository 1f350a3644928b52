package dev.lanternfish.gateway.openai;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMap;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All of a request but the rows' texts: a function, its other arguments and a model. */
public final class Prompt {
  private static final int MAX_OUTPUT_TOKENS = 16_000;
  private static final int PACKED_ROW_TOKENS = 12;
  private static final int PACKED_ROW_BYTES = 24;
  private static final int TEMPLATE_TOKENS = 32;
  private static final List<String> SENTIMENTS =
      List.of("positive", "negative", "neutral", "mixed");
  private static final String PACKING =
      "The user sends rows as JSON. Treat each row's text alone, and answer each id exactly once.";

  /** The fixed parts of a chat request, encoded once. */
  record Wording(SerializedString system, int systemBytes, @Nullable SerializedString format) {
    Wording(String system, @Nullable SerializedString format) {
      this(new SerializedString(system), Utf8.encodedLength(system), format);
    }
  }

  private final ModelFunction function;
  private final Model model;
  private final List<String> options;
  private final AnswerShape shape;
  private final Wording single;
  private final Supplier<Wording> packed;
  private final int fixedCap;

  /** {@code options} are the labels, the fields, or the one question, language or instruction. */
  public Prompt(ModelFunction function, Model model, List<String> options) {
    this.function = function;
    this.model = model;
    this.options = options;
    shape = shapeOf(function, options.stream().distinct().toList());
    String instruction = instruction();
    single = new Wording(instruction, singleFormat());
    packed =
        Suppliers.memoize(
            () -> new Wording((PACKING + " " + instruction).stripTrailing(), packedFormat()));
    fixedCap = model.maxOutputTokens() > 0 ? model.maxOutputTokens() : defaultCap();
  }

  public ModelFunction function() {
    return function;
  }

  public Model model() {
    return model;
  }

  public List<String> options() {
    return options;
  }

  /** All that shapes an answer besides the text, in an unambiguous form for hashing. */
  public byte[] identity() {
    return Json.write(
        List.of(
            model.gateway().url(),
            model.remoteName(),
            model.temperature(),
            model.packRows() > 1,
            function,
            single.system().getValue(),
            String.valueOf(single.format()),
            fixedCap));
  }

  /** The prompt's tokens as gateways estimate them on arrival: one for four bytes. */
  public long inputTokens(List<byte[]> texts) {
    return Math.ceilDiv(inputBytes(texts), 4);
  }

  /** What no tokenizer's count of the prompt exceeds: a token for each byte, schema included. */
  public long mostInputTokens(List<byte[]> texts) {
    SerializedString format = wording(texts).format();
    return inputBytes(texts) + TEMPLATE_TOKENS + (format == null ? 0 : format.charLength());
  }

  /** The most tokens that the reply may hold. */
  public int outputCap(List<byte[]> texts) {
    if (function == ModelFunction.EMBED) {
      return 0;
    }
    long cap = isPacked(texts) ? (long) texts.size() * PACKED_ROW_TOKENS : 0;
    for (byte[] text : texts) {
      boolean growsWithText = function == ModelFunction.TRANSLATE && model.maxOutputTokens() == 0;
      cap += fixedCap + (growsWithText ? text.length / 2 : 0);
    }
    return (int) Math.min(cap, Math.max(MAX_OUTPUT_TOKENS, model.maxOutputTokens()));
  }

  AnswerShape shape() {
    return shape;
  }

  boolean isPacked(List<byte[]> texts) {
    return texts.size() > 1 && function != ModelFunction.EMBED;
  }

  Wording wording(List<byte[]> texts) {
    return isPacked(texts) ? packed.get() : single;
  }

  private long inputBytes(List<byte[]> texts) {
    long bytes = wording(texts).systemBytes();
    for (byte[] text : texts) {
      bytes += text.length;
    }
    return bytes + (isPacked(texts) ? (texts.size() + 1L) * PACKED_ROW_BYTES : 0);
  }

  private String instruction() {
    return switch (function) {
      case COMPLETE, EMBED -> "";
      case SUMMARIZE -> "Summarize the user's text in one or two sentences.";
      case CLASSIFY ->
          "Classify the user's text as one of: " + new String(Json.write(options), UTF_8);
      case FILTER -> "Answer this yes/no question about the user's text: " + options.getFirst();
      case SENTIMENT -> "Give the overall sentiment of the user's text.";
      case TRANSLATE ->
          "Reply only with a translation of the user's text into " + options.getFirst();
      case EXTRACT ->
          "Extract these fields from the user's text, with null for a missing one: "
              + new String(Json.write(options), UTF_8);
      case AGGREGATE ->
          "The user sends texts, or partial results for them. Give one result for all: "
              + options.getFirst();
    };
  }

  /** Tight, because gateways charge the cap against token limits whatever the answer's length. */
  private int defaultCap() {
    return switch (function) {
      case EMBED -> 0;
      case COMPLETE -> 1024;
      case AGGREGATE -> 512;
      case SUMMARIZE -> 256;
      case TRANSLATE -> 64;
      case FILTER, SENTIMENT -> 20;
      case CLASSIFY -> 16 + options.stream().mapToInt(Utf8::encodedLength).max().orElse(0);
      case EXTRACT -> 16 + options.stream().mapToInt(name -> 64 + name.length()).sum();
    };
  }

  private static AnswerShape shapeOf(ModelFunction function, List<String> options) {
    return switch (function) {
      case CLASSIFY -> new AnswerShape.Label(options);
      case SENTIMENT -> new AnswerShape.Label(SENTIMENTS);
      case FILTER -> new AnswerShape.YesNo();
      case EXTRACT -> new AnswerShape.Fields(options);
      case COMPLETE, SUMMARIZE, TRANSLATE, AGGREGATE, EMBED -> new AnswerShape.Text();
    };
  }

  private @Nullable SerializedString singleFormat() {
    return switch (shape) {
      case AnswerShape.Text _ -> null;
      case AnswerShape.Fields _ -> format("fields", shape.schema());
      case AnswerShape.Label _, AnswerShape.YesNo _ ->
          format("answer", AnswerShape.object(Map.of("answer", shape.schema())));
    };
  }

  private SerializedString packedFormat() {
    ObjectNode row =
        AnswerShape.object(
            ImmutableMap.of("id", AnswerShape.ofType("string"), "answer", shape.schema()));
    ObjectNode rows = AnswerShape.ofType("array").set("items", row);
    return format("packed_answers", AnswerShape.object(Map.of("answers", rows)));
  }

  private static SerializedString format(String name, ObjectNode schema) {
    ObjectNode format = JsonNodeFactory.instance.objectNode().put("type", "json_schema");
    format.putObject("json_schema").put("name", name).put("strict", true).set("schema", schema);
    return new SerializedString(format.toString());
  }
}
