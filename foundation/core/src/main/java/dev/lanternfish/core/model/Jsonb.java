package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;

/** Prints a model's JSON as PostgreSQL prints a jsonb. */
final class Jsonb {
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(
          name -> name.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(name -> name.length)
              .thenComparing(Arrays::compareUnsigned));

  private Jsonb() {}

  static String print(JsonNode value) {
    return switch (value.getNodeType()) {
      case OBJECT ->
          value
              .propertyStream()
              .sorted(Map.Entry.comparingByKey(KEY_ORDER))
              .map(field -> quote(field.getKey()) + ": " + print(field.getValue()))
              .collect(joining(", ", "{", "}"));
      case ARRAY -> value.valueStream().map(Jsonb::print).collect(joining(", ", "[", "]"));
      case STRING -> quote(value.textValue());
      case NUMBER -> value.decimalValue().toPlainString();
      default -> value.toString();
    };
  }

  /** PostgreSQL's text cannot hold U+0000, which a model's JSON can. */
  static String withoutNul(String text) {
    return text.replace('\0', '\uFFFD');
  }

  private static String quote(String text) {
    return TextNode.valueOf(withoutNul(text)).toString();
  }
}
