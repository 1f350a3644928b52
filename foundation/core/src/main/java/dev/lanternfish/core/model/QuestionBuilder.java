package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one call's arguments, and makes its question as the function declares it. */
final class QuestionBuilder {
  private static final int MAX_NAMES = 1000;
  private static final int MAX_INSTRUCTION_CHARACTERS = 1 << 20;
  private static final int MAX_REQUESTED_TOKENS = 128_000;
  private static final int JSON_TOKENS = 16;
  private static final int FIELD_TOKENS = 64;
  private static final int ELEMENT_TOKENS = 3;
  private static final int MAX_LIST_TOKENS = 1024;
  private static final int REWRITE_TOKENS = 64;

  private final ModelFunction function;
  private final List<?> arguments;

  QuestionBuilder(ModelFunction function, List<?> arguments) {
    this.function = function;
    this.arguments = arguments;
  }

  /** The argument after the row's text, where that is a text. */
  String text() {
    return (String) arguments.getFirst();
  }

  /** The argument after the row's text, where that is an array of labels or fields. */
  List<String> names(String noun) {
    List<?> given = (List<?>) arguments.getFirst();
    if (given.isEmpty() || given.size() > MAX_NAMES) {
      throw invalid("needs 1 to %d %s, and was given %d".formatted(MAX_NAMES, noun, given.size()));
    }
    List<String> names = new ArrayList<>(given.size());
    for (Object element : given) {
      if (!(element instanceof String name)) {
        throw invalid("was given a NULL among its " + noun);
      }
      names.add(name);
    }
    return names;
  }

  Question forText(String instruction, int tokens) {
    return forShape(instruction, new AnswerShape.Text(), tokens);
  }

  /** For a text that grows with the row's. */
  Question forRewrite(String instruction, double tokensPerTextByte) {
    return build(
        instruction,
        new AnswerShape.Text(),
        new Question.Size(REWRITE_TOKENS, tokensPerTextByte, false));
  }

  Question forLabel(String lead, List<String> labels) {
    return forShape(
        lead + json(labels) + descriptions(labels),
        new AnswerShape.Label(labels.stream().distinct().toList()),
        JSON_TOKENS + labels.stream().mapToInt(Utf8::encodedLength).max().orElse(0));
  }

  Question forLabels(String lead, List<String> labels) {
    List<String> distinct = labels.stream().distinct().toList();
    IntSummaryStatistics tokens =
        distinct.stream()
            .mapToInt(label -> Utf8.encodedLength(label) + ELEMENT_TOKENS)
            .summaryStatistics();
    long room = Math.max(tokens.getMax(), Math.min(tokens.getSum(), MAX_LIST_TOKENS));
    return forShape(
        lead + json(labels) + descriptions(labels),
        new AnswerShape.LabelSet(distinct),
        JSON_TOKENS + (int) room);
  }

  Question forFields(String lead, List<String> fields) {
    return forShape(
        lead + json(fields),
        new AnswerShape.Fields(fields.stream().distinct().toList()),
        JSON_TOKENS + fields.stream().mapToInt(name -> FIELD_TOKENS + name.length()).sum());
  }

  boolean hasSchema() {
    return named(PromptArgument.SCHEMA) != null;
  }

  Question forDocument(String instruction) {
    JsonNode schema = SchemaReader.read(limited(String.valueOf(named(PromptArgument.SCHEMA))));
    return forShape(instruction, new AnswerShape.Document(schema), SchemaWriter.tokens(schema));
  }

  Question forShape(String instruction, AnswerShape shape, int tokens) {
    return build(instruction, shape, Question.Size.upTo(tokens));
  }

  private Question build(String instruction, AnswerShape shape, Question.Size size) {
    StringJoiner whole = new StringJoiner("\n");
    if (!instruction.isEmpty()) {
      whole.add(instruction);
    }
    if (named(PromptArgument.INSTRUCTIONS) instanceof String more && !more.isBlank()) {
      whole.add(more);
    }
    examples().forEach(example -> whole.add("Example: " + example));
    return new Question(
        function,
        limited(whole.toString()),
        shape,
        requestedSize().orElse(size),
        overflow() != Overflow.ERROR);
  }

  Overflow overflow() {
    Object choice = Objects.requireNonNullElse(named(PromptArgument.ON_OVERFLOW), "error");
    List<Overflow> possible =
        Stream.of(Overflow.values()).filter(each -> each.appliesTo(function)).toList();
    List<String> names = possible.stream().map(Overflow::sqlName).toList();
    if (!names.contains(choice)) {
      throw invalid("takes '%s' for on_overflow".formatted(String.join("' or '", names)));
    }
    return possible.get(names.indexOf(choice));
  }

  private String descriptions(List<String> labels) {
    if (!(named(PromptArgument.DESCRIPTIONS) instanceof List<?> descriptions)) {
      return "";
    }
    if (descriptions.size() != labels.size()) {
      throw invalid(
          "was given %d labels, but %d descriptions".formatted(labels.size(), descriptions.size()));
    }
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < labels.size(); i++) {
      if (descriptions.get(i) instanceof String description && !description.isBlank()) {
        lines.append('\n').append(json(labels.get(i))).append(": ").append(description);
      }
    }
    return lines.toString();
  }

  private Stream<?> examples() {
    Object examples = named(PromptArgument.EXAMPLES);
    return examples instanceof List<?> several
        ? several.stream().filter(Objects::nonNull)
        : Stream.ofNullable(examples);
  }

  private Optional<Question.Size> requestedSize() {
    if (!(named(PromptArgument.MAX_TOKENS) instanceof Long tokens)) {
      return Optional.empty();
    }
    if (tokens < 1 || tokens > MAX_REQUESTED_TOKENS) {
      throw invalid("takes a max_tokens from 1 to " + MAX_REQUESTED_TOKENS);
    }
    return Optional.of(new Question.Size(tokens.intValue(), 0, true));
  }

  private @Nullable Object named(PromptArgument argument) {
    for (int i = function.parameterTypes().size() - 1; i < arguments.size(); i += 2) {
      if (argument.sqlName().equals(arguments.get(i))) {
        return arguments.get(i + 1);
      }
    }
    return null;
  }

  private String limited(String instruction) {
    if (instruction.length() > MAX_INSTRUCTION_CHARACTERS) {
      throw invalid("takes at most 1 MB of labels, fields and instructions");
    }
    return instruction;
  }

  private static String json(Object value) {
    return new String(Json.write(value), UTF_8);
  }

  private SqlException invalid(String problem) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, function.sqlName() + " " + problem);
  }
}
