package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.sql.bind.Field.Place;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.List;
import java.util.Optional;

/**
 * What {@code *} over files may be used for. Files put their columns in any order, so a use by
 * position is refused where a name contradicts it, and under {@code only_new} always. There an
 * INSERT's lone {@code *} goes by name. See journal/columns-by-name.md.
 */
final class FileStars {
  private FileStars() {}

  /** The columns of a call, marked as its files placed them. */
  static Output placed(Output rows, Place place) {
    return new Output(
        rows.rel(),
        rows.fields().stream()
            .map(field -> new Field(field.name(), field.value(), place))
            .toList());
  }

  /** Without a header, a position is all the name that a column has, unless others follow. */
  static boolean isNumbered(ScanSource.Files files, boolean hasHeader) {
    return !hasHeader
        && files.columns().stream().noneMatch(column -> files.has(Note.IN_PATH, column));
  }

  /**
   * Fails if new files decide where any of these columns stands.
   *
   * @param use what would take them by position
   */
  static void requirePlaces(List<Field> fields, String use) {
    if (fields.stream().anyMatch(field -> field.place() == Place.BY_NEW_FILES)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s takes columns by position, and under only_new each run's files may order them otherwise; name the columns, as in SELECT %s"
              .formatted(use, example(fields)));
    }
  }

  /** The same, and also if a file's column would meet another than its namesake among the names. */
  static void requirePlaces(List<Field> fields, List<String> names, String use) {
    requirePlaces(fields, use);
    for (int i = 0; i < Math.min(fields.size(), names.size()); i++) {
      String name = fields.get(i).name();
      if (fields.get(i).place() == Place.BY_FILES
          && names.contains(name)
          && !names.get(i).equals(name)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s takes columns by position, so * would put the files' \"%s\" into \"%s\"; name the columns in the order that you mean, as in SELECT %s"
                .formatted(use, name, names.get(i), example(fields)));
      }
    }
  }

  private static String example(List<Field> fields) {
    return String.join(", ", fields.stream().limit(2).map(Field::name).toList()) + ", ...";
  }

  /** Whether an INSERT's query is a lone star, with columns that new files have placed. */
  static boolean fillsByName(QueryExpression query, Output rows) {
    return isLoneStar(query)
        && rows.fields().stream().anyMatch(field -> field.place() == Place.BY_NEW_FILES);
  }

  private static boolean isLoneStar(QueryBody body) {
    return switch (body) {
      case QueryExpression query -> isLoneStar(query.body());
      case QueryBody.Select select ->
          select.items().size() == 1
              && select.items().getFirst().value() instanceof Expression.Star;
      default -> false;
    };
  }

  /**
   * The columns that such a star fills. It leaves out those that only earlier files had, if the
   * INSERT has no place for them.
   *
   * @param fillable the names of the columns that the INSERT lists, or else of all the table's
   */
  static Output byName(Output rows, List<String> fillable, Target target, ScanSource.Files load) {
    List<Field> filling =
        rows.fields().stream()
            .filter(field -> fillable.contains(field.name()) || !isAbsent(field, load))
            .toList();
    for (Field field : filling) {
      int place = fillable.indexOf(field.name());
      if (place < 0) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "under only_new, * fills columns by name, and this INSERT into \"%s\" has no column \"%s\"; add it, or name the columns to load"
                .formatted(target.table().name().name(), field.name()));
      }
      // Earlier releases filled by position, and the statement must not change its meaning unseen.
      if (columnOf(field, load)
          .map(column -> load.options().get(Note.FORMER_PLACES.key(column)))
          .filter(places -> !places.equals(String.valueOf(place)))
          .isPresent()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "under only_new, * now fills columns by name, but before the upgrade it put the files' \"%s\" into another column of \"%s\"; name the columns in the order that you mean"
                .formatted(field.name(), target.table().name().name()));
      }
    }
    return new Output(rows.rel(), filling);
  }

  private static boolean isAbsent(Field field, ScanSource.Files load) {
    return field.place() == Place.BY_NEW_FILES
        && columnOf(field, load).map(column -> load.has(Note.ABSENT, column)).orElse(true);
  }

  private static Optional<Column> columnOf(Field field, ScanSource.Files load) {
    return load.columns().stream()
        .filter(column -> field.place() == Place.BY_NEW_FILES && column.name().equals(field.name()))
        .findFirst();
  }
}
