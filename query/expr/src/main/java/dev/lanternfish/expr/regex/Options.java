package dev.lanternfish.expr.regex;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.value.Errors;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a pattern is read.
 *
 * @param stopsAtLines whether a dot and a negated bracket refuse a line break
 * @param anchorsAtLines whether {@code ^} and {@code $} also match at a line break
 * @param body the pattern without the options at its start
 */
record Options(
    boolean ignoresCase,
    boolean stopsAtLines,
    boolean anchorsAtLines,
    boolean literal,
    String body) {
  private static final Pattern EMBEDDED =
      Pattern.compile("(\\*{3}=)|(?:\\*{3}:)?(?:\\(\\?([a-zA-Z]+)\\))?");

  static Options of(String source, String flags) {
    Options given = new Options(false, false, false, false, source).with(flags, source);
    Matcher embedded = EMBEDDED.matcher(source);
    if (given.literal || !embedded.lookingAt()) {
      return given;
    }
    String letters =
        embedded.group(1) != null ? "q" : Objects.requireNonNullElse(embedded.group(2), "");
    if (!letters.matches("[bceimnpqstwx]*")) {
      throw RegexSyntax.invalid("invalid embedded option");
    }
    return given.with(letters, source.substring(embedded.end()));
  }

  private Options with(String flags, String rest) {
    Options options = new Options(ignoresCase, stopsAtLines, anchorsAtLines, literal, rest);
    for (char flag : flags.toCharArray()) {
      options =
          switch (flag) {
            case 'i', 'c' ->
                new Options(
                    flag == 'i',
                    options.stopsAtLines,
                    options.anchorsAtLines,
                    options.literal,
                    rest);
            case 'm', 'n', 'p', 's', 'w' ->
                new Options(
                    options.ignoresCase,
                    flag != 's' && flag != 'w',
                    flag != 's' && flag != 'p',
                    options.literal,
                    rest);
            case 'q' ->
                new Options(
                    options.ignoresCase, options.stopsAtLines, options.anchorsAtLines, true, rest);
            case 'g', 't' -> options;
            case 'b', 'e', 'x' ->
                throw SqlException.unsupported("regular expression option " + flag);
            default -> throw Errors.invalidParameter("invalid regular expression option");
          };
    }
    return options;
  }
}
