package dev.lanternfish.core.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import dev.lanternfish.core.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * All that makes an answer what it is, besides the text, in an unambiguous form for hashing. How
 * the request travels is no part of it: the gateway, its URL, prices, the output cap and the way
 * that the answer's shape is asked for.
 *
 * <p>This is a stored format. Its odd parts are those of format 1, whose keys must stay valid.
 */
public final class AnswerIdentity {
  private AnswerIdentity() {}

  public static byte[] of(Model model, Question question) {
    List<Object> parts =
        new ArrayList<>(
            Arrays.asList(
                model.origin().url(),
                model.pool().baseName(),
                model.temperature(),
                model.packRows() > 1,
                question.function(),
                question.instruction(),
                shape(question.shape()),
                originalCap(model.origin(), question)));
    if (!model.parameters().equals(Model.NO_PARAMETERS)) {
      parts.add(model.parameters());
    }
    if (model.packRows() > 1 && model.packRows() != model.origin().packRows()) {
      parts.add(model.packRows());
    }
    if (model.fuseQuestions()) {
      parts.add("fused");
    }
    if (model.logprobs()) {
      parts.add("logprobs");
    }
    return Json.write(parts);
  }

  private static String shape(AnswerShape shape) {
    String form =
        "{\"type\":\"json_schema\",\"json_schema\":{\"name\":\"%s\",\"strict\":true,\"schema\":%s}}";
    return switch (shape) {
      case AnswerShape.Text _, AnswerShape.Vector _ -> "null";
      case AnswerShape.Fields fields -> form.formatted("fields", fields.schema());
      case AnswerShape.Document(JsonNode definition) -> withoutRealMarks(definition).toString();
      case AnswerShape.Written other ->
          form.formatted("answer", Schemas.object(Map.of("answer", other.schema())));
    };
  }

  private static JsonNode withoutRealMarks(JsonNode definition) {
    JsonNode copy = definition.deepCopy();
    copy.findParents(SchemaCheck.REAL).stream()
        .filter(part -> part.get(SchemaCheck.REAL).isBoolean())
        .forEach(part -> ((ObjectNode) part).remove(SchemaCheck.REAL));
    return copy;
  }

  private static int originalCap(Model.Origin origin, Question question) {
    if (origin.maxOutputTokens() > 0 || origin.url().isEmpty()) {
      return origin.maxOutputTokens();
    }
    return switch (question.function()) {
      case COMPLETE -> 1024;
      case AGGREGATE -> 512;
      case SUMMARIZE -> 256;
      case TRANSLATE -> 64;
      case FILTER, SENTIMENT -> 20;
      default ->
          switch (question.shape()) {
            case AnswerShape.Label(List<String> labels) ->
                16 + labels.stream().mapToInt(Utf8::encodedLength).max().orElse(0);
            case AnswerShape.Fields(List<String> names) ->
                16 + names.stream().mapToInt(name -> 64 + name.length()).sum();
            default -> 0;
          };
    };
  }
}
