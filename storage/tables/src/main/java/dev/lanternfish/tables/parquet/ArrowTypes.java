package dev.lanternfish.tables.parquet;

import com.google.common.collect.Streams;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.schema.MessageType;

/** Finds the columns that Parquet calls integers, and Arrow's schema in the footer calls times. */
final class ArrowTypes {
  /** What such an integer counts. Days and longer units count from 1970. */
  enum Unit {
    SECONDS,
    MILLIS,
    MICROS,
    NANOS,
    DAYS,
    MONTHS,
    QUARTERS,
    YEARS,
    OTHER_PERIODS
  }

  /** In the order of Arrow's numbers for them. */
  private static final List<Unit> DURATIONS =
      List.of(Unit.SECONDS, Unit.MILLIS, Unit.MICROS, Unit.NANOS);

  private static final Pattern FREQUENCY = Pattern.compile("\"freq\": ?\"([^\"]*)\"");

  private ArrowTypes() {}

  /** By the path of each such column. */
  static Map<List<String>, Unit> units(Map<String, String> notes, MessageType parquet) {
    String encoded = notes.get("ARROW:schema");
    if (encoded == null) {
      return Map.of();
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).order(ByteOrder.LITTLE_ENDIAN);
    // The message follows its length, which since Arrow 0.15 follows a marker.
    bytes.position(bytes.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    Map<List<String>, Unit> units = new HashMap<>();
    for (int i = 0; i < schema.fieldsLength(); i++) {
      Field field = schema.fields(i);
      List<Optional<Unit>> leaves = leaves(field).map(ArrowTypes::unit).toList();
      if (leaves.stream().allMatch(Optional::isEmpty)) {
        continue;
      }
      // The two formats name the levels of a list differently, but have the same leaves.
      List<List<String>> paths =
          parquet.getPaths().stream()
              .filter(path -> path[0].equalsIgnoreCase(field.name()))
              .map(List::of)
              .toList();
      Streams.forEachPair(
          paths.stream(),
          leaves.stream(),
          (path, unit) -> unit.ifPresent(it -> units.put(path, it)));
    }
    return units;
  }

  private static Stream<Field> leaves(Field field) {
    return field.childrenLength() == 0
        ? Stream.of(field)
        : IntStream.range(0, field.childrenLength())
            .mapToObj(field::children)
            .flatMap(ArrowTypes::leaves);
  }

  private static Optional<Unit> unit(Field leaf) {
    if (leaf.typeType() == Type.Duration) {
      return Optional.of(DURATIONS.get(((Duration) leaf.type(new Duration())).unit()));
    }
    if (!note(leaf, "ARROW:extension:name").equals("pandas.period")) {
      return Optional.empty();
    }
    Matcher frequency = FREQUENCY.matcher(note(leaf, "ARROW:extension:metadata"));
    return Optional.of(
        switch (frequency.find() ? frequency.group(1) : "") {
          case "D" -> Unit.DAYS;
          case "M" -> Unit.MONTHS;
          case "Q-DEC" -> Unit.QUARTERS;
          case "Y-DEC", "A-DEC" -> Unit.YEARS;
          default -> Unit.OTHER_PERIODS;
        });
  }

  private static String note(Field field, String key) {
    return IntStream.range(0, field.customMetadataLength())
        .mapToObj(field::customMetadata)
        .filter(note -> key.equals(note.key()))
        .map(note -> note.value())
        .findFirst()
        .orElse("");
  }
}
