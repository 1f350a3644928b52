package dev.lanternfish.core.model;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the label that a model meant. */
public final class Labels {
  private static final CharMatcher DECORATION =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\"'`*.!”"));

  private Labels() {}

  /** The label in a form that needs no escape in JSON, which some gateways refuse in a schema. */
  public static String standIn(String label) {
    return CharMatcher.javaIsoControl()
        .replaceFrom(label.replace('"', '”').replace('\\', '∖'), ' ');
  }

  /** The label itself, or else the only one that differs in no more than case and decoration. */
  static @Nullable String match(List<String> labels, JsonNode answer) {
    if (!answer.isValueNode() || answer.isNull()) {
      return null;
    }
    String given = answer.asText();
    if (labels.contains(given)) {
      return given;
    }
    String standingIn = only(labels, given, Labels::standIn);
    return standingIn != null ? standingIn : only(labels, given, Labels::fold);
  }

  static String fold(String text) {
    String plain = Normalizer.normalize(standIn(text), Normalizer.Form.NFC);
    return CharMatcher.whitespace()
        .collapseFrom(DECORATION.trimFrom(plain), ' ')
        .toLowerCase(Locale.ROOT);
  }

  private static @Nullable String only(
      List<String> labels, String given, UnaryOperator<String> form) {
    String wanted = form.apply(given);
    List<String> matches = labels.stream().filter(each -> form.apply(each).equals(wanted)).toList();
    return matches.size() == 1 && !wanted.isEmpty() ? matches.getFirst() : null;
  }
}
