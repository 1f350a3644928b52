package dev.lanternfish.tables.iceberg;

import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.exceptions.ValidationException;
import org.jspecify.annotations.Nullable;

/** The {@code partitioning} option, such as {@code month(created_at), bucket(id, 16), region}. */
public final class PartitioningOption {
  private static final String NAME = "(\"(?:[^\"]|\"\")+\"|[^\\s,()\"]+)";
  private static final Pattern FIELD =
      Pattern.compile(
          "\\G\\s*(?:(\\w+)\\s*\\(\\s*"
              + NAME
              + "\\s*(?:,\\s*(\\d{1,9})\\s*)?\\)|"
              + NAME
              + ")\\s*(?:,(?!\\s*$)|$)");

  private PartitioningOption() {}

  public static PartitionSpec parse(String text, TableSchema schema) {
    PartitionSpec.Builder spec = PartitionSpec.builderFor(schema.iceberg());
    Matcher field = FIELD.matcher(text);
    for (int end = 0; end < text.length(); end = field.end()) {
      if (!field.find()) {
        throw invalid(
            text,
            "expected a column, or year, month, day or hour(column), or bucket or truncate(column, n)");
      }
      String transform =
          field.group(1) == null ? "identity" : field.group(1).toLowerCase(Locale.ROOT);
      String column = column(field.group(field.group(1) == null ? 4 : 2), schema);
      try {
        add(spec, transform, column, field.group(3));
        spec.build();
      } catch (IllegalArgumentException | ValidationException e) {
        throw invalid(text, String.valueOf(e.getMessage()));
      }
    }
    PartitionSpec built = spec.build();
    Set<String> stored = new HashSet<>();
    for (PartitionField each : built.fields()) {
      String name = AvroSchemaUtil.makeCompatibleName(each.name());
      if (!stored.add(name)) {
        throw invalid(text, "manifests would name two of its fields " + name);
      }
    }
    return built;
  }

  /** The reverse of {@link #parse}. */
  public static String format(PartitionSpec spec) {
    List<String> fields = new ArrayList<>();
    for (PartitionField field : spec.fields()) {
      String column =
          '"' + spec.schema().findColumnName(field.sourceId()).replace("\"", "\"\"") + '"';
      List<String> transform =
          Splitter.onPattern("[\\[\\]]")
              .omitEmptyStrings()
              .splitToList(field.transform().toString());
      String width = transform.size() > 1 ? ", " + transform.getLast() : "";
      fields.add(
          field.transform().isIdentity()
              ? column
              : transform.getFirst() + "(" + column + width + ")");
    }
    return String.join(", ", fields);
  }

  private static void add(
      PartitionSpec.Builder spec, String transform, String column, @Nullable String number) {
    switch (number == null ? transform : transform + ", n") {
      case "identity" -> spec.identity(column);
      case "year" -> spec.year(column);
      case "month" -> spec.month(column);
      case "day" -> spec.day(column);
      case "hour" -> spec.hour(column);
      case "bucket, n" -> spec.bucket(column, Integer.parseInt(number));
      case "truncate, n" -> spec.truncate(column, Integer.parseInt(number));
      default ->
          throw new IllegalArgumentException(
              "there is no transform " + transform + " with these arguments");
    }
  }

  private static String column(String written, TableSchema schema) {
    String name =
        written.startsWith("\"")
            ? written.substring(1, written.length() - 1).replace("\"\"", "\"")
            : written.toLowerCase(Locale.ROOT);
    int position = schema.indexOf(name);
    if (position < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" named in partitioning does not exist");
    }
    if (!IcebergTypes.isOrdered(schema.type(position))) {
      throw SqlException.unsupported("partitioning by a column of type " + schema.type(position));
    }
    return name;
  }

  private static SqlException invalid(String text, String reason) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "invalid partitioning \"" + text + "\": " + reason);
  }
}
