package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.parse.Token.Type;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Option lists and the values of options and settings. */
final class OptionParser {
  private OptionParser() {}

  /** {@code (name [=] [value], ...)}. */
  static Map<String, String> options(Tokens tokens) {
    Map<String, String> options = new LinkedHashMap<>();
    tokens.expect("(");
    do {
      String name = tokens.label();
      boolean bare = !tokens.accept("=") && (tokens.at(",") || tokens.at(")"));
      put(
          options,
          name,
          bare
              ? "true"
              : tokens.at("(")
                  ? tokens.parenthesized(
                      () -> name.startsWith("force_") ? columns(tokens) : values(tokens, ","))
                  : value(tokens));
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  /** {@code WITH (options)}, or none. */
  static Map<String, String> optionalWith(Tokens tokens) {
    return tokens.accept("with") ? options(tokens) : Map.of();
  }

  static void put(Map<String, String> options, String name, String value) {
    if (options.put(name, value) != null) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "option \"" + name + "\" is given more than once");
    }
  }

  static String values(Tokens tokens, String separator) {
    return String.join(separator, tokens.list(() -> value(tokens)));
  }

  /** A list of columns, each in double quotes since a name may hold anything, or {@code *}. */
  static String columns(Tokens tokens) {
    return tokens.accept("*")
        ? "*"
        : String.join(",", tokens.list(() -> '"' + value(tokens).replace("\"", "\"\"") + '"'));
  }

  /** A string, a word, a signed number or {@code *}. */
  static String value(Tokens tokens) {
    if (tokens.at(Type.STRING) || tokens.peek().isWordOrName() || tokens.at("*")) {
      return tokens.next().text();
    }
    String sign = !tokens.accept("+") && tokens.accept("-") ? "-" : "";
    return sign + tokens.expect(Type.NUMBER);
  }

  /** A setting's name, which may have dots. */
  static String settingName(Tokens tokens) {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    StringBuilder name = new StringBuilder(tokens.name());
    while (tokens.accept(".")) {
      name.append('.').append(tokens.label());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  /** {@code = value} or {@code TO value}; null for DEFAULT. */
  static @Nullable String settingValue(Tokens tokens, String setting) {
    if (!tokens.accept("to")) {
      tokens.expect("=");
    }
    if (tokens.accept("default")) {
      return null;
    }
    return setting.equals("search_path")
        ? String.join(", ", tokens.list(() -> QualifiedName.quoted(value(tokens))))
        : values(tokens, ", ");
  }
}
