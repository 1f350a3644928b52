package dev.lanternfish.tables.commit;

import com.google.common.collect.Sets;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Rows that were added because the table lacked them. Another writer's file may hold the same rows,
 * unless its bounds are apart from theirs in some column of each key that they were looked up by.
 *
 * @param keys an empty one rules out no file
 * @param lookUp the keys of the running statement, which count once it adds a row
 * @param outdated whether the table changed after the look-up and before any row was added
 */
public record Absence(
    Set<List<NestedField>> keys,
    List<DataFile> added,
    Set<List<NestedField>> lookUp,
    boolean outdated) {
  public static final Absence UNCHECKED = new Absence(Set.of(), List.of(), Set.of(), false);

  public boolean isLookingUp() {
    return !lookUp.isEmpty();
  }

  public Absence afterLookUp() {
    return new Absence(keys, added, Set.of(), false);
  }

  public Absence lookedUpBy(TableSchema schema, List<Set<Integer>> positions) {
    Set<List<NestedField>> all = new HashSet<>(lookUp);
    for (Set<Integer> key : positions) {
      all.add(
          key.stream()
              .filter(position -> position >= 0 && IcebergTypes.isOrdered(schema.type(position)))
              .map(schema::field)
              .toList());
    }
    return new Absence(keys, added, all, false);
  }

  public Absence adding(List<DataFile> files) {
    return files.isEmpty()
        ? this
        : new Absence(
            Sets.union(keys, lookUp).immutableCopy(),
            Stream.concat(added.stream(), files.stream()).toList(),
            lookUp,
            outdated);
  }

  public Absence overtaken() {
    return new Absence(keys, added, lookUp, isLookingUp() && added.isEmpty());
  }

  /** Those of another writer's files that may hold a row that we added too. */
  public List<DataFile> suspects(List<DataFile> theirs) {
    return theirs.stream()
        .filter(file -> overlaps((field, ours) -> apart(field, ours, file)))
        .toList();
  }

  public List<NestedField> fields() {
    return keys.stream().flatMap(List::stream).distinct().toList();
  }

  /** Whether we may have added a row with these values of the {@link #fields}. It lacks NULLs. */
  public boolean mayEqual(Map<NestedField, Object> row) {
    return overlaps(
        (field, ours) -> {
          if (!(row.get(field) instanceof Object value)) {
            return true;
          }
          var bound = Map.of(field.fieldId(), Conversions.toByteBuffer(field.type(), value));
          return isBelow(field, ours.upperBounds(), bound)
              || isBelow(field, bound, ours.lowerBounds());
        });
  }

  private boolean overlaps(BiPredicate<NestedField, DataFile> isApart) {
    return keys.stream()
        .anyMatch(
            key ->
                added.stream()
                    .anyMatch(ours -> key.stream().noneMatch(field -> isApart.test(field, ours))));
  }

  private static boolean apart(NestedField field, DataFile a, DataFile b) {
    return isBelow(field, a.upperBounds(), b.lowerBounds())
        || isBelow(field, b.upperBounds(), a.lowerBounds());
  }

  private static boolean isBelow(
      NestedField field,
      @Nullable Map<Integer, ByteBuffer> uppers,
      @Nullable Map<Integer, ByteBuffer> lowers) {
    ByteBuffer upper = uppers == null ? null : uppers.get(field.fieldId());
    ByteBuffer lower = lowers == null ? null : lowers.get(field.fieldId());
    return upper != null
        && lower != null
        && Comparators.forType(field.type().asPrimitiveType())
                .compare(
                    Conversions.fromByteBuffer(field.type(), upper),
                    Conversions.fromByteBuffer(field.type(), lower))
            < 0;
  }
}
