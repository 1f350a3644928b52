package dev.lanternfish.expr.library;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.function.RowFunction;
import dev.lanternfish.expr.key.Ordering;
import dev.lanternfish.expr.value.Errors;
import dev.lanternfish.expr.value.Texts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions on arrays, which have one dimension counted from 1. */
public final class ArrayFunctions {
  private ArrayFunctions() {}

  static void declare(Library library) {
    library.add(
        "array_get(T[], int4) T",
        row ->
            row.whole(1) < 1 || row.whole(1) > row.array(0).size()
                ? null
                : row.array(0).get(row.integer(1) - 1));
    library.add(
        "array_slice(T[], int4, int4) T[]", row -> slice(row.array(0), row.whole(1), row.whole(2)));
    library.add("cardinality(T[]) int4", row -> row.array(0).size());
    library.add(
        "array_length(T[], int4) int4", row -> hasDimension(row) ? row.array(0).size() : null);
    library.alias("array_upper", "array_length");
    library.add("array_lower(T[], int4) int4", row -> hasDimension(row) ? 1 : null);
    library.add("array_ndims(T[]) int4", row -> row.array(0).isEmpty() ? null : 1);
    library.add(
        "array_dims(T[]) text",
        row -> row.array(0).isEmpty() ? null : "[1:" + row.array(0).size() + "]");
    for (String name : List.of("||", "array_cat")) {
      library
          .add(
              name + "(T[], T[]) T[]",
              row ->
                  row.nullable(0) == null ? row.nullable(1) : concat(row.array(0), orEmpty(row, 1)))
          .seesNulls();
    }
    for (String name : List.of("||", "array_append")) {
      library
          .add(
              name + "(T[], T) T[]",
              row -> concat(orEmpty(row, 0), Collections.singletonList(row.nullable(1))))
          .seesNulls();
    }
    for (String name : List.of("||", "array_prepend")) {
      library
          .add(
              name + "(T, T[]) T[]",
              row -> concat(Collections.singletonList(row.nullable(0)), orEmpty(row, 1)))
          .seesNulls();
    }
    library.add("@>(T[], T[]) bool", row -> row.array(1).stream().allMatch(memberOf(row, 0)));
    library.add("<@(T[], T[]) bool", row -> row.array(0).stream().allMatch(memberOf(row, 1)));
    library.add("&&(T[], T[]) bool", row -> row.array(0).stream().anyMatch(memberOf(row, 1)));
    addSearch(
        library,
        "array_position(T[], O, int4?) int4",
        row -> {
          long start = row.count() < 3 || row.array(0).isEmpty() ? 1 : start(row);
          return positions(row).filter(position -> position >= start).findFirst().orElse(null);
        });
    addSearch(library, "array_positions(T[], O) int4[]", row -> positions(row).toList());
    addSearch(
        library,
        "array_remove(T[], O) T[]",
        row -> row.array(0).stream().filter(isSought(row).negate()).toList());
    addSearch(
        library,
        "array_replace(T[], O, O) T[]",
        row ->
            row.array(0).stream()
                .map(element -> isSought(row).test(element) ? row.nullable(2) : element)
                .toList());
    // The planner's: the elements in the order of their ranks, and then in their own.
    library.add("sort_ties(T[], bigint[]) T[]", ArrayFunctions::sortTies);
    library.add("trim_array(T[], int4) T[]", ArrayFunctions::trim);
    library.add("array_to_string(T[], text, text?) text", ArrayFunctions::join).seesNulls();
    library
        .add(
            "string_to_array(text, text, text?) text[]",
            row -> row.nullable(0) == null ? null : split(row).toList())
        .seesNulls();
    library
        .addSet(
            "string_to_table(text, text, text?) text",
            row -> row.nullable(0) == null ? Stream.empty() : split(row))
        .seesNulls();
    library.addSet("unnest(T[]) T", row -> row.array(0).stream());
    library.addSet("unnest_distinct(T[]) T", row -> members(row, 0).stream());
    library.addSet(
        "generate_subscripts(T[], int4, bool?) int4",
        row -> {
          long size = hasDimension(row) ? row.array(0).size() : 0;
          return LongStream.rangeClosed(1, size)
              .mapToObj(index -> row.count() > 2 && row.bool(2) ? size + 1 - index : index);
        });
    library.add("array_fill(T, int4[]) T[]", ArrayFunctions::fill).seesNulls();
    library.add("array_shuffle(T[]) T[]", row -> shuffled(row.array(0))).volatileResult();
    library.add("array_sample(T[], int4) T[]", ArrayFunctions::sample).volatileResult();
  }

  /** ARRAY[...]. */
  public static Object construct(Row row) {
    return IntStream.range(0, row.count()).mapToObj(row::nullable).toList();
  }

  /** Declares a function that can look for a NULL element, but gives NULL for a NULL array. */
  private static void addSearch(Library library, String declaration, RowFunction function) {
    library
        .add(declaration, row -> row.nullable(0) == null ? null : function.apply(row))
        .seesNulls();
  }

  private static List<?> sortTies(Row row) {
    List<?> elements = row.array(0);
    List<?> ranks = row.array(1);
    if (ranks.size() != elements.size() || ranks.stream().anyMatch(Objects::isNull)) {
      throw Errors.invalidParameter("sort_ties needs a rank for each element");
    }
    Comparator<Object> byValue = Comparator.nullsLast(Ordering.ofValues(row.type(0).elementType()));
    return IntStream.range(0, elements.size())
        .boxed()
        .sorted(
            Comparator.comparing((Integer i) -> (Long) ranks.get(i))
                .thenComparing(elements::get, byValue))
        .map(elements::get)
        .toList();
  }

  private static boolean hasDimension(Row row) {
    return row.whole(1) == 1 && !row.array(0).isEmpty();
  }

  private static List<?> slice(List<?> elements, long first, long last) {
    int from = Math.clamp(first - 1, 0, elements.size());
    return elements.subList(from, Math.clamp(last, from, elements.size()));
  }

  private static List<?> orEmpty(Row row, int index) {
    return row.nullable(index) instanceof List<?> elements ? elements : List.of();
  }

  private static List<?> concat(List<?> first, List<?> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static Set<Object> members(Row row, int index) {
    Set<Object> members = new TreeSet<>(Ordering.ofValues(row.type(index).elementType()));
    row.array(index).stream()
        .filter(Objects::nonNull)
        .forEach(
            member -> {
              CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
              members.add(member);
            });
    return members;
  }

  private static Predicate<Object> memberOf(Row row, int index) {
    Set<Object> members = members(row, index);
    return element -> {
      CancellationCheck.spend(1);
      return element != null && members.contains(element);
    };
  }

  private static Predicate<Object> isSought(Row row) {
    Comparator<Object> order = Comparator.nullsLast(Ordering.ofValues(row.type(1)));
    Object sought = row.nullable(1);
    return element -> {
      CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
      return order.compare(element, sought) == 0;
    };
  }

  private static Stream<Long> positions(Row row) {
    List<?> elements = row.array(0);
    Predicate<Object> sought = isSought(row);
    return IntStream.range(0, elements.size())
        .filter(i -> sought.test(elements.get(i)))
        .mapToObj(i -> i + 1L);
  }

  private static long start(Row row) {
    if (row.nullable(2) == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    return row.whole(2);
  }

  private static Object fill(Row row) {
    if (!(row.nullable(1) instanceof List<?> sizes) || sizes.stream().anyMatch(Objects::isNull)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "dimensions cannot be null");
    }
    if (sizes.size() > 1) {
      throw SqlException.unsupported("an array of more than one dimension");
    }
    long size = sizes.isEmpty() ? 0 : (Long) sizes.getFirst();
    long bytesEach =
        Values.block(row.type(0), Collections.singletonList(row.nullable(0))).getSizeInBytes();
    Texts.checkLength(size < 0 ? Long.MAX_VALUE : size * bytesEach);
    return Collections.nCopies((int) size, row.nullable(0));
  }

  private static List<?> shuffled(List<?> elements) {
    List<?> copy = new ArrayList<>(elements);
    Collections.shuffle(copy, ThreadLocalRandom.current());
    return copy;
  }

  private static Object sample(Row row) {
    if (row.whole(1) < 0 || row.whole(1) > row.array(0).size()) {
      throw Errors.invalidParameter("sample size must be between 0 and " + row.array(0).size());
    }
    return shuffled(row.array(0)).subList(0, row.integer(1));
  }

  private static Object trim(Row row) {
    List<?> elements = row.array(0);
    if (row.whole(1) < 0 || row.whole(1) > elements.size()) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "number of elements to trim must be between 0 and " + elements.size());
    }
    return slice(elements, 1, elements.size() - row.whole(1));
  }

  private static @Nullable Object join(Row row) {
    if (row.nullable(0) == null || row.nullable(1) == null) {
      return null;
    }
    String forNull = row.count() > 2 ? (String) row.nullable(2) : null;
    return Texts.join(
        row.array(0).stream()
            .map(
                element ->
                    element == null
                        ? forNull
                        : TextFormat.format(row.type(0).elementType(), element, row.zone()))
            .filter(Objects::nonNull),
        row.text(1));
  }

  private static Stream<@Nullable String> split(Row row) {
    String text = row.text(0);
    Object forNull = row.count() > 2 ? row.nullable(2) : null;
    Stream<String> fields =
        text.isEmpty()
            ? Stream.empty()
            : row.nullable(1) instanceof String delimiter
                ? Texts.split(text, delimiter)
                : text.codePoints()
                    .mapToObj(
                        c -> {
                          CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
                          return Character.toString(c);
                        });
    return fields.map(field -> field.equals(forNull) ? null : field);
  }
}
