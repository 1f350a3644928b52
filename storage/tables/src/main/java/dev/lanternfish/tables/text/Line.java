package dev.lanternfish.tables.text;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One record of a file.
 *
 * @param number of the line on which it starts, from 1
 * @param fields null for NULL
 * @param hasKey by position, whether a JSON object has the column's key, if only with a null
 * @param marked whether a byte-order mark was taken from its start
 */
public record Line(
    long number, List<@Nullable String> fields, IntPredicate hasKey, boolean marked) {
  private static final int MOST_PADDING = 4;

  public Line(long number, List<@Nullable String> fields, IntPredicate hasKey) {
    this(number, fields, hasKey, false);
  }

  public Line(long number, List<@Nullable String> fields) {
    this(number, fields, _ -> false);
  }

  /** Nothing but white space, not even a delimiter. */
  public boolean isBlank() {
    return fields.size() <= 1 && filledFields() == 0;
  }

  /** Nothing, or only the first cell, as a spreadsheet saves a title. */
  public boolean isTitle() {
    return filledFields() == (!fields.isEmpty() && isFilled(fields.getFirst()) ? 1 : 0);
  }

  public long filledFields() {
    return fields.stream().filter(Line::isFilled).count();
  }

  public boolean isEmpty() {
    for (String field : fields) {
      if (isFilled(field)) {
        return false;
      }
    }
    return true;
  }

  /** Without the empty fields at its end, other than the first so many. */
  public Line withoutEmptyFieldsAfter(int kept) {
    int end = fields.size();
    while (end > kept && !isFilled(fields.get(end - 1))) {
      end--;
    }
    return new Line(number, fields.subList(0, end));
  }

  /** With NULLs after its fields. */
  public Line paddedTo(int width) {
    return new Line(number, Arrays.asList(fields.toArray(new String[width])), hasKey);
  }

  /** The fields as a header's column names. */
  public List<String> names() {
    return fields.stream().map(field -> field == null ? "" : name(field)).toList();
  }

  /**
   * Whether it is the header of a file that was joined to the end of another. Only a byte-order
   * mark proves that, so the option {@code repeated_header} must decide about any other such line.
   * In a single column that is by default a value, as in a list of words. A header in another order
   * cannot be skipped, since the values below it are in that order too.
   */
  public boolean isHeaderAgain(List<String> header, TextOptions options) {
    if (!repeats(header)) {
      if (reorders(header)
          && (!options.has("repeated_header") || options.skips("repeated_header"))) {
        throw malformed(
            number,
            "this is the header again, with the columns in another order; load the joined files one by one, or give the option repeated_header 'keep' if such a row is data");
      }
      return false;
    }
    if (options.has("repeated_header")) {
      return options.skips("repeated_header");
    }
    if (marked || String.valueOf(fields.getFirst()).startsWith("\uFEFF")) {
      return true;
    }
    if (header.size() == 1) {
      return false;
    }
    throw malformed(
        number,
        "this is the header again; say with the option repeated_header 'skip' or 'keep' whether such a row is data");
  }

  private boolean repeats(List<String> header) {
    String first = requireNonNullElse(fields.getFirst(), "");
    return !header.isEmpty()
        && first.length() <= header.getFirst().length() + MOST_PADDING
        && name(first).equals(header.getFirst())
        && !isEmpty()
        && withoutEmptyFieldsAfter(header.size()).names().equals(header);
  }

  /** Two names must have letters: under the header {@code 0,1} of pandas, {@code 1,0} is data. */
  private boolean reorders(List<String> header) {
    String first = requireNonNullElse(fields.getFirst(), "");
    return header.stream().anyMatch(name -> first.length() <= name.length() + MOST_PADDING)
        && header.contains(name(first))
        && HashMultiset.create(withoutEmptyFieldsAfter(header.size()).names())
            .equals(HashMultiset.create(header))
        && header.stream().filter(name -> name.codePoints().anyMatch(Character::isLetter)).count()
            > 1;
  }

  /** For a row of delimiters alone, which is NULLs to PostgreSQL and layout to a spreadsheet. */
  public SqlException mayBeNulls() {
    return malformed(
        number,
        "every field is empty; say with the option empty_rows 'skip' or 'keep' whether such a row is data");
  }

  public static String name(String written) {
    return written.replace("\uFEFF", "").strip().toLowerCase(Locale.ROOT);
  }

  int characters() {
    int sum = fields.size();
    for (String field : fields) {
      sum += field == null ? 0 : field.length();
    }
    return sum;
  }

  /** The problem must not quote the line, which may be a customer's words. */
  public static SqlException malformed(long number, String problem) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "line " + number + ": " + problem);
  }

  private static boolean isFilled(@Nullable String field) {
    return field != null && !field.isBlank();
  }
}
