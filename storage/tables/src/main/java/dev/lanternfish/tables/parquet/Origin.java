package dev.lanternfish.tables.parquet;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.expr.value.Times;
import dev.lanternfish.tables.text.Loss;
import io.trino.parquet.metadata.ParquetMetadata;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.ColumnIO;
import org.jspecify.annotations.Nullable;

/**
 * What a file's writer says that Trino's view of the schema leaves out.
 *
 * @param foreign whether another program may have written it
 * @param spark whether INT96 holds instants
 * @param julian whether old dates and timestamps count by the Julian calendar
 * @param julianInt96 the same for INT96
 * @param zone the writer's
 * @param writtenNames each field's name in its own case, by its path in lower case
 * @param untyped the paths of the fields that were given no type because they hold only NULLs
 * @param units what the integers at these paths count
 * @param loss the choice of the scan that reads the file
 */
public record Origin(
    boolean foreign,
    boolean spark,
    boolean julian,
    boolean julianInt96,
    ZoneId zone,
    Map<List<String>, String> writtenNames,
    Set<List<String>> untyped,
    Map<List<String>, ArrowTypes.Unit> units,
    Loss loss) {
  static final Origin OURS =
      new Origin(
          false, false, false, false, ZoneOffset.UTC, Map.of(), Set.of(), Map.of(), Loss.ALLOWED);

  private static final String SPARK = "org.apache.spark.";

  /** From here on, the two calendars and all libraries' zones agree. */
  private static final long MODERN_DAY = LocalDate.of(1900, 1, 2).toEpochDay();

  static Origin of(ParquetMetadata metadata) {
    Map<String, String> notes = metadata.getFileMetaData().getKeyValueMetaData();
    String version = notes.get(SPARK + "version");

    Origin origin =
        new Origin(
            true,
            version != null || notes.containsKey(SPARK + "sql.parquet.row.metadata"),
            notes.containsKey(SPARK + "legacyDateTime")
                || (version != null && version.matches("[12]\\..*")),
            notes.containsKey(SPARK + "legacyINT96")
                || (version != null && version.matches("([12]|3\\.0)\\..*")),
            TimeZone.getTimeZone(requireNonNullElse(notes.get(SPARK + "timeZone"), "UTC"))
                .toZoneId(),
            new HashMap<>(),
            new HashSet<>(),
            ArrowTypes.units(notes, metadata.getFileMetaData().getSchema()),
            Loss.ALLOWED);
    Iterator<SchemaElement> fields = metadata.getParquetMetadata().getSchema().iterator();
    origin.noteChildren(fields.next(), List.of(), fields);
    return origin;
  }

  Origin with(Loss chosen) {
    return new Origin(
        foreign, spark, julian, julianInt96, zone, writtenNames, untyped, units, chosen);
  }

  Origin withoutUnits() {
    return new Origin(
        foreign, spark, julian, julianInt96, zone, writtenNames, untyped, Map.of(), loss);
  }

  private void noteChildren(SchemaElement group, List<String> path, Iterator<SchemaElement> rest) {
    for (int i = 0; i < group.getNum_children(); i++) {
      SchemaElement field = rest.next();
      List<String> own =
          Stream.concat(path.stream(), Stream.of(field.getName().toLowerCase(Locale.ROOT)))
              .toList();
      if (!own.getLast().equals(field.getName())) {
        writtenNames.put(own, field.getName());
      }
      if (field.isSetLogicalType() && field.getLogicalType().isSetUNKNOWN()) {
        untyped.add(own);
      }
      noteChildren(field, own, rest);
    }
  }

  boolean isUntyped(ColumnIO field) {
    return untyped.contains(List.of(field.getFieldPath()));
  }

  String writtenName(ColumnIO field) {
    return writtenNames.getOrDefault(List.of(field.getFieldPath()), field.getName());
  }

  /** The one of a mapping's fields that has a field's name, if need be in another case. */
  @Nullable MappedField mapped(ColumnIO field, MappedFields names) {
    String name = writtenName(field);
    return Stream.concat(
            names.fields().stream().filter(mapped -> mapped.names().contains(name)),
            names.fields().stream()
                .filter(mapped -> mapped.names().stream().anyMatch(name::equalsIgnoreCase)))
        .findFirst()
        .orElse(null);
  }

  /** The day that has the same year, month and day in our calendar. */
  static long gregorianDay(long day) {
    return Times.day(gregorianMicros(Times.startOfDay(day), ZoneOffset.UTC));
  }

  static long gregorianMicros(long micros, ZoneId zone) {
    if (Times.day(micros) >= MODERN_DAY) {
      return micros;
    }
    Calendar hybrid = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
    hybrid.setTimeInMillis(Math.floorDiv(micros, 1000));
    int year =
        hybrid.get(Calendar.ERA) == GregorianCalendar.BC
            ? 1 - hybrid.get(Calendar.YEAR)
            : hybrid.get(Calendar.YEAR);
    long day =
        LocalDate.of(year, hybrid.get(Calendar.MONTH) + 1, 1).toEpochDay()
            + hybrid.get(Calendar.DAY_OF_MONTH)
            - 1;
    long time =
        Times.timeOfDay(micros + hybrid.getTimeZone().getOffset(hybrid.getTimeInMillis()) * 1000L);
    return Times.toInstant(Times.startOfDay(day) + time, zone);
  }
}
