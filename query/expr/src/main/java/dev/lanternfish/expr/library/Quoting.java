package dev.lanternfish.expr.library;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Quoting for SQL text, and format. */
public final class Quoting {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final Pattern NAME_PART =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([\\w\\P{ASCII}&&\\D][\\w$\\P{ASCII}]*+))\\s*+(\\.)?");
  private static final Pattern PLAIN_FIELD = Pattern.compile("[^\\s\"\\\\(),]+");
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:%|(?:(\\d{1,9})\\$)?(-)?(\\d{1,9})?(.?))", Pattern.DOTALL);

  /** The words that cannot stand as a name in every place. */
  private static final Set<String> KEYWORDS =
      Set.copyOf(
          Splitter.on(' ')
              .splitToList(
                  "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char character check coalesce"
                      + " collate collation column concurrently constraint create cross current_catalog current_date current_role current_schema current_time current_timestamp"
                      + " current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant greatest"
                      + " group grouping having ilike in initially inner inout int integer intersect interval into is isnull join lateral leading least left like limit localtime"
                      + " localtimestamp national natural nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay placing position"
                      + " precision primary real references returning right row select session_user setof similar smallint some substring symmetric table tablesample then time"
                      + " timestamp to trailing treat trim true union unique user using values varchar variadic verbose when where window with json_array json_arrayagg"
                      + " json_object json_objectagg system_user xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable"));

  private Quoting() {}

  static void declare(Library library) {
    library.add("quote_ident(text) text", row -> identifier(row.text(0)));
    library.add(
        "quote_literal(any) text",
        row -> literal(CastKernels.toText(row.value(0), row.type(0), row.zone())));
    library
        .add(
            "quote_nullable(any) text",
            row ->
                literal(
                    row.nullable(0) == null
                        ? null
                        : CastKernels.toText(row.value(0), row.type(0), row.zone())))
        .seesNulls();
    library.add(
        "parse_ident(text, bool?) text[]",
        row -> parseName(row.text(0), row.count() < 2 || row.bool(1)));
    library.add("normalized_name(text) text", row -> normalized(row.text(0)));
    library.addSet(
        "pg_get_keywords() word:text,catcode:text,barelabel:bool,catdesc:text",
        _ -> KEYWORDS.stream().sorted().map(word -> List.of(word, "R", false, "reserved")));
    library.add("row_text(any?...) text", Quoting::row).seesNulls();
    library
        .add("format(text, any?...) text", row -> row.nullable(0) == null ? null : format(row))
        .seesNulls();
  }

  public static String identifier(String name) {
    return PLAIN_NAME.matcher(name).matches() && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** A qualified name with each part as {@code quote_ident} gives it. Other text stays as it is. */
  private static String normalized(String text) {
    try {
      return String.join(".", Lists.transform(parseName(text, true), Quoting::identifier));
    } catch (SqlException _) {
      return text;
    }
  }

  private static List<String> parseName(String text, boolean strict) {
    List<String> parts = new ArrayList<>();
    for (Matcher part = NAME_PART.matcher(text); part.find(); ) {
      CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
      parts.add(
          part.group(1) == null
              ? Ascii.toLowerCase(part.group(2))
              : part.group(1).replace("\"\"", "\""));
      if (part.group(3) == null) {
        if (part.end() == text.length() || !strict) {
          return parts;
        }
        break;
      }
    }
    throw Errors.invalidParameter("string is not a valid identifier");
  }

  private static String literal(@Nullable String text) {
    return text == null
        ? "NULL"
        : (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** The arguments as the fields of a row, such as {@code (1,,"a b")}. */
  private static String row(Row row) {
    StringJoiner out = new StringJoiner(",", "(", ")");
    for (int i = 0; i < row.count(); i++) {
      String text =
          row.nullable(i) == null ? null : TextFormat.format(row.type(i), row.value(i), row.zone());
      CancellationCheck.spend(Values.weigh(text));
      out.add(
          text == null
              ? ""
              : PLAIN_FIELD.matcher(text).matches()
                  ? text
                  : '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"');
    }
    return out.toString();
  }

  private static String format(Row row) {
    Matcher specifier = SPECIFIER.matcher(row.text(0));
    StringBuilder out = new StringBuilder();
    int index = 0;
    while (specifier.find()) {
      String piece = "%";
      if (specifier.group(4) != null) {
        index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
        piece = render(row, index, specifier.group(4));
        int width =
            specifier.group(3) == null
                ? 0
                : Texts.checkLength(Integer.parseInt(specifier.group(3)));
        String padding = " ".repeat(Math.max(0, width - Texts.length(piece)));
        piece = specifier.group(2) == null ? padding + piece : piece + padding;
      }
      specifier.appendReplacement(out, "");
      Texts.append(out, piece);
    }
    return specifier.appendTail(out).toString();
  }

  private static String render(Row row, int index, String style) {
    if (index < 1 || index >= row.count()) {
      throw Errors.invalidParameter("too few arguments for format()");
    }
    String text =
        row.nullable(index) == null
            ? null
            : TextFormat.format(row.type(index), row.value(index), row.zone());
    return switch (style) {
      case "s" -> Objects.requireNonNullElse(text, "");
      case "L" -> literal(text);
      case "I" -> {
        if (text == null) {
          throw new SqlException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield identifier(text);
      }
      case "*" -> throw SqlException.unsupported("a width given by * in format()");
      default -> throw Errors.invalidParameter("unrecognized format() type specifier");
    };
  }
}
