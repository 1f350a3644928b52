package dev.lanternfish.core.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fits a model's JSON to a schema that {@link SchemaReader} has read. It repairs only what changes
 * no meaning: a number in quotes, a label's case, a further property that cannot stand for a listed
 * one.
 */
final class SchemaCheck {
  private static final int MOST_PLAIN_ZEROS = 100;

  /** Our own keyword, which is never sent: the size that a number of a SQL type stays below. */
  static final String MAGNITUDE = "x-magnitude";

  /** Another, which says that a number must fit a real. It came later, and so is in no key. */
  static final String REAL = "x-real";

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Enough to write out any float8. */
  private static final int MAX_DIGITS = 400;

  private static final Pattern MAGNITUDE_FORM = Pattern.compile("\\d{1,2000}(\\.\\d{1,2000})?");

  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,37}(\\.\\d{1,37})?");
  private static final String DATE = "(?!0000)\\d{4}-\\d\\d-\\d\\d";
  private static final String TIME =
      "([01]\\d|2[0-3]):[0-5]\\d(:[0-5]\\d(\\.\\d{1,9})?)?(Z|[+-](0\\d|1[0-4]):[0-5]\\d)?";
  private static final Map<String, Pattern> FORMATS =
      Map.of(
          "date", Pattern.compile(DATE),
          "time", Pattern.compile(TIME),
          "date-time", Pattern.compile(DATE + "[T ]" + TIME),
          "uuid", Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"));

  private SchemaCheck() {}

  /** Null if the value does not fit. */
  static @Nullable JsonNode fit(JsonNode schema, JsonNode given) {
    JsonNode value = given.isMissingNode() ? null : given;
    if (value != null && schema.has("anyOf")) {
      value = bestFit(schema.get("anyOf"), value);
    }
    if (value != null && schema.has("enum")) {
      value = choice(schema.get("enum"), value);
    }
    if (value != null && schema.has("type")) {
      value = ofType(schema, value);
    }
    return value == null ? null : content(schema, value);
  }

  static boolean admits(JsonNode schema, String type) {
    return schema.path("type").valueStream().anyMatch(each -> each.asText().equals(type));
  }

  static boolean requires(JsonNode schema, String property) {
    return schema.path("required").valueStream().anyMatch(each -> each.asText().equals(property));
  }

  /**
   * The alternative that keeps most of the values, and of those one that needs no mending. Among
   * several objects it must keep all, since what one drops may be another's property, misspelled.
   */
  private static @Nullable JsonNode bestFit(JsonNode alternatives, JsonNode value) {
    boolean mayDrop =
        alternatives.valueStream().filter(each -> each.findValue("properties") != null).count() < 2;
    return alternatives
        .valueStream()
        .map(each -> fit(each, value))
        .filter(Objects::nonNull)
        .filter(fit -> mayDrop || values(fit) == values(value))
        .min(
            Comparator.<JsonNode>comparingLong(fit -> -values(fit))
                .thenComparing(fit -> isMended(fit, value))
                .thenComparing(fit -> !fit.toString().equals(value.toString())))
        .orElse(null);
  }

  /** Whether any value that was kept has changed. */
  private static boolean isMended(JsonNode fit, JsonNode given) {
    return switch (fit.getNodeType()) {
      case OBJECT ->
          fit.propertyStream()
              .anyMatch(each -> isMended(each.getValue(), given.path(each.getKey())));
      case ARRAY ->
          IntStream.range(0, fit.size()).anyMatch(i -> isMended(fit.get(i), given.path(i)));
      default -> !fit.toString().equals(given.toString());
    };
  }

  /** A schema's fractions are read as doubles, but its integers may be too long for one. */
  private static int compare(BigDecimal number, JsonNode ofSchema) {
    return ofSchema.isIntegralNumber()
        ? number.compareTo(ofSchema.decimalValue())
        : (int) Math.signum(number.doubleValue() - ofSchema.asDouble());
  }

  /** How many values other than null it is and holds. */
  private static long values(JsonNode node) {
    return node.isNull() ? 0 : 1 + node.valueStream().mapToLong(SchemaCheck::values).sum();
  }

  private static @Nullable JsonNode choice(JsonNode choices, JsonNode value) {
    for (JsonNode choice : choices) {
      if (choice.isNumber() && value.isNumber()
          ? compare(value.decimalValue(), choice) == 0
          : choice.equals(value)) {
        return value;
      }
    }
    List<String> labels =
        choices.valueStream().filter(JsonNode::isTextual).map(JsonNode::textValue).toList();
    String label = Labels.match(labels, value);
    return label == null ? null : NODES.textNode(label);
  }

  private static @Nullable JsonNode ofType(JsonNode schema, JsonNode value) {
    String type =
        switch (value.getNodeType()) {
          case OBJECT -> "object";
          case ARRAY -> "array";
          case STRING -> "string";
          case BOOLEAN -> "boolean";
          case NUMBER -> "number";
          default -> "null";
        };
    if (admits(schema, type)) {
      return value;
    }
    if (value.isNumber() && admits(schema, "integer") && isSane(value.decimalValue())) {
      BigDecimal number = value.decimalValue().stripTrailingZeros();
      return number.scale() <= 0 ? NODES.numberNode(number.toBigInteger()) : null;
    }
    if (value.isTextual() && NUMBER.matcher(value.textValue()).matches()) {
      return ofType(schema, NODES.numberNode(new BigDecimal(value.textValue())));
    }
    return value.isNumber() && admits(schema, "string") ? NODES.textNode(textOf(value)) : null;
  }

  private static @Nullable JsonNode content(JsonNode schema, JsonNode value) {
    return switch (value.getNodeType()) {
      case OBJECT -> object(schema, value);
      case ARRAY -> array(schema, value);
      case STRING -> isGoodText(schema, value.textValue()) ? value : null;
      case NUMBER -> isGoodNumber(schema, value.decimalValue()) ? value : null;
      default -> value;
    };
  }

  /** Strict output has no optional property, so a null in one stands for its absence. */
  private static @Nullable JsonNode object(JsonNode schema, JsonNode value) {
    boolean open = !schema.has("properties");
    ObjectNode object = NODES.objectNode();
    for (var property : (open ? value : schema.get("properties")).properties()) {
      String name = property.getKey();
      JsonNode fitted = fit(schema.path("properties").path(name), value.path(name));
      if (fitted != null) {
        object.set(name, fitted);
      } else if (value.hasNonNull(name) || requires(schema, name)) {
        return null;
      }
    }
    return open || mayDropUnlisted(schema.get("properties"), value) ? object : null;
  }

  /** False if a property that is not listed may hold the value of one that is. */
  private static boolean mayDropUnlisted(JsonNode listed, JsonNode value) {
    int unlisted = 0;
    for (var extra : value.properties()) {
      if (!listed.has(extra.getKey())) {
        unlisted++;
        if (!extra.getValue().isNull()
            && listed.propertyStream().anyMatch(each -> mayStandFor(extra, each.getKey(), value))) {
          return false;
        }
      }
    }
    return unlisted == 0 || unlisted < value.size();
  }

  private static boolean mayStandFor(
      Map.Entry<String, JsonNode> extra, String name, JsonNode value) {
    return !value.has(name)
        || letters(extra.getKey()).equalsIgnoreCase(letters(name))
        || extra.getValue().findValue(name) != null;
  }

  private static String letters(String name) {
    return CharMatcher.anyOf("_- ").removeFrom(name);
  }

  private static @Nullable JsonNode array(JsonNode schema, JsonNode value) {
    ArrayNode array = NODES.arrayNode();
    for (JsonNode element : value) {
      JsonNode fitted = fit(schema.path("items"), element);
      if (fitted == null) {
        return null;
      }
      array.add(fitted);
    }
    return isWithin(schema, "minItems", "maxItems", BigDecimal.valueOf(array.size()))
        ? array
        : null;
  }

  private static boolean isGoodText(JsonNode schema, String text) {
    String format = schema.path("format").asText();
    Pattern pattern = FORMATS.get(format);
    return isWithin(
            schema,
            "minLength",
            "maxLength",
            BigDecimal.valueOf(text.codePointCount(0, text.length())))
        && (pattern == null || pattern.matcher(text).matches())
        && (pattern == null || !format.startsWith("date") || isDay(text.substring(0, 10)));
  }

  private static boolean isDay(String date) {
    try {
      return LocalDate.parse(date).getYear() > 0;
    } catch (DateTimeException _) {
      return false;
    }
  }

  /** A bare value that stands for a text. A number gets no exponent unless it needs one. */
  static String textOf(JsonNode value) {
    return value.isBigDecimal() && Math.abs((long) value.decimalValue().scale()) <= MOST_PLAIN_ZEROS
        ? value.decimalValue().toPlainString()
        : value.asText();
  }

  private static boolean isGoodNumber(JsonNode schema, BigDecimal number) {
    return isSane(number)
        && isWithin(schema, "minimum", "maximum", number)
        && (!schema.has("exclusiveMinimum") || compare(number, schema.get("exclusiveMinimum")) > 0)
        && (!schema.has("exclusiveMaximum") || compare(number, schema.get("exclusiveMaximum")) < 0)
        && isBelowMagnitude(schema, number)
        && (!schema.has(REAL) || isHeldAs(number.floatValue(), number));
  }

  /** An integer type also holds the negative of its magnitude. */
  private static boolean isBelowMagnitude(JsonNode schema, BigDecimal number) {
    String magnitude = schema.path(MAGNITUDE).asText();
    if (!MAGNITUDE_FORM.matcher(magnitude).matches()) {
      return true;
    }
    int order = number.abs().compareTo(new BigDecimal(magnitude));
    return order < 0 || (order == 0 && number.signum() < 0 && admits(schema, "integer"));
  }

  /** Within the range of a float8, and short when it is written out. */
  private static boolean isSane(BigDecimal number) {
    return number.scale() <= MAX_DIGITS
        && (long) number.precision() - number.scale() <= MAX_DIGITS
        && isHeldAs(number.doubleValue(), number);
  }

  private static boolean isHeldAs(double rounded, BigDecimal number) {
    return Double.isFinite(rounded) && (rounded != 0 || number.signum() == 0);
  }

  private static boolean isWithin(JsonNode schema, String least, String most, BigDecimal value) {
    return (!schema.has(least) || compare(value, schema.get(least)) >= 0)
        && (!schema.has(most) || compare(value, schema.get(most)) <= 0);
  }
}
