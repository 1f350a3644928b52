package dev.lanternfish.tables.parquet;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.JsonValues;
import dev.lanternfish.expr.value.JsonText;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.tables.schema.IcebergTypes;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.GroupColumnIO;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Reads structs and maps as jsonb objects, and the lists around them as jsonb arrays. */
final class NestedJson {
  private static final TypeOperators OPERATORS = new TypeOperators();

  /** The type that Trino reads a part as, and the JSON of each position of such a block. */
  private record Part(Type read, Function<Block, IntFunction<String>> printer) {
    IntFunction<String> print(Block block) {
      IntFunction<String> values = printer.apply(block);
      return position -> block.isNull(position) ? "null" : values.apply(position);
    }
  }

  private final Origin origin;
  private final @Nullable NestedField expected;
  private final @Nullable MappedFields names;

  private NestedJson(Origin origin, @Nullable NestedField expected, @Nullable MappedFields names) {
    this.origin = origin;
    this.expected = expected;
    this.names = names;
  }

  /**
   * @param field the column in its table, whose nested fields are then the keys
   * @param names the ids of the fields below the column, if the file has none
   */
  static Optional<Decoding> decoding(
      ColumnIO column, Origin origin, @Nullable NestedField field, @Nullable MappedFields names) {
    return new NestedJson(origin, field, names)
        .part(column)
        .map(
            part ->
                new Decoding(
                    SqlType.JSONB,
                    part.read,
                    block -> {
                      IntFunction<String> json = part.print(block);
                      return BlockConversion.eachValue(
                              SqlType.JSONB.blockType(),
                              (_, position, out) ->
                                  Values.write(
                                      SqlType.JSONB, out, JsonText.normalize(json.apply(position))))
                          .apply(block);
                    },
                    false));
  }

  private Optional<Part> part(ColumnIO column) {
    return column.getType().isRepetition(Repetition.REPEATED) ? Optional.empty() : single(column);
  }

  private Optional<Part> single(ColumnIO column) {
    if (!(column instanceof GroupColumnIO group)) {
      return Decoding.ofLeaf(column, origin).map(NestedJson::scalar);
    }
    return switch (group.getType().getLogicalTypeAnnotation()) {
      case null -> struct(group);
      case ListLogicalTypeAnnotation _ ->
          below("element")
              .single(ParquetTypeUtils.getArrayElementColumn(group.getChild(0)))
              .map(NestedJson::list);
      case MapLogicalTypeAnnotation _, MapKeyValueTypeAnnotation _ -> {
        GroupColumnIO entry =
            group.getChildrenCount() == 1 && group.getChild(0) instanceof GroupColumnIO pair
                ? pair
                : group;
        yield entry.getChildrenCount() != 2
            ? Optional.empty()
            : below("key")
                .part(entry.getChild(0))
                .flatMap(
                    key -> below("value").part(entry.getChild(1)).map(value -> map(key, value)));
      }

      default -> Optional.empty();
    };
  }

  /** The table's fields at this level, or none for a file that is read by itself. */
  private List<NestedField> tableFields() {
    return expected != null && expected.type().isNestedType()
        ? expected.type().asNestedType().fields()
        : List.of();
  }

  /** A list's element, or a map's key or value. */
  private NestedJson below(String name) {
    return below(
        tableFields().stream().filter(field -> field.name().equals(name)).findFirst().orElse(null));
  }

  private NestedJson below(@Nullable NestedField field) {
    MappedField mapped = names == null || field == null ? null : names.field(field.fieldId());
    return new NestedJson(origin, field, mapped == null ? null : mapped.nestedMapping());
  }

  private static Part scalar(Decoding decoding) {
    return new Part(
        decoding.read(),
        block -> {
          Block values = decoding.conversion().apply(block);
          return position ->
              JsonValues.toJson(
                  Values.read(decoding.type(), values, position), decoding.type(), ZoneOffset.UTC);
        });
  }

  private static Part list(Part element) {
    return new Part(
        new ArrayType(element.read),
        block -> {
          ColumnarArray lists = ColumnarArray.toColumnarArray(block);
          IntFunction<String> elements = element.print(lists.getElementsBlock());
          return position ->
              Texts.join(
                  IntStream.range(0, lists.getLength(position))
                      .mapToObj(i -> elements.apply(lists.getOffset(position) + i)),
                  ",",
                  "[",
                  "]");
        });
  }

  private static Part map(Part key, Part value) {
    return new Part(
        new MapType(key.read, value.read, OPERATORS),
        block -> {
          ColumnarMap maps = ColumnarMap.toColumnarMap(block);
          IntFunction<String> keys = key.print(maps.getKeysBlock());
          IntFunction<String> values = value.print(maps.getValuesBlock());
          return position ->
              Texts.join(
                  IntStream.range(
                          maps.getOffset(position),
                          maps.getOffset(position) + maps.getEntryCount(position))
                      .mapToObj(i -> asKey(keys.apply(i)) + ":" + values.apply(i)),
                  ",",
                  "{",
                  "}");
        });
  }

  private static String asKey(String json) {
    return json.startsWith("\"") ? json : JsonText.quote(json);
  }

  private Optional<Part> struct(GroupColumnIO group) {
    List<RowType.Field> fields = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    List<Optional<String>> keys = new ArrayList<>();
    List<NestedField> added = new ArrayList<>(tableFields());
    for (int i = 0; i < group.getChildrenCount(); i++) {
      ColumnIO child = group.getChild(i);
      Optional<NestedField> field = inTable(child);
      field.ifPresent(added::remove);
      Optional<Part> part = below(field.orElse(null)).part(child);
      // Trino finds a field by its name in lower case.
      if (part.isEmpty() || group.getChild(child.getName()) != child) {
        return Optional.empty();
      }
      fields.add(RowType.field(child.getName(), part.get().read));
      parts.add(part.get());
      Optional<String> key =
          tableFields().isEmpty()
              ? Optional.of(origin.writtenName(child))
              : field.map(NestedField::name);
      keys.add(key.map(JsonText::quote));
    }
    List<String> defaults = added.stream().map(NestedJson::asDefault).toList();
    return Optional.of(
        new Part(
            RowType.from(fields),
            block -> {
              List<Block> blocks = RowBlock.getRowFieldsFromBlock(block);
              List<IntFunction<String>> values =
                  IntStream.range(0, parts.size())
                      .mapToObj(i -> parts.get(i).print(blocks.get(i)))
                      .toList();
              return position ->
                  Texts.join(
                      Stream.concat(
                          IntStream.range(0, parts.size())
                              .filter(i -> keys.get(i).isPresent())
                              .mapToObj(
                                  i ->
                                      keys.get(i).orElseThrow()
                                          + ":"
                                          + values.get(i).apply(position)),
                          defaults.stream()),
                      ",",
                      "{",
                      "}");
            }));
  }

  /** Empty if the table has dropped it. */
  private Optional<NestedField> inTable(ColumnIO child) {
    MappedField mapped = names == null ? null : origin.mapped(child, names);
    var stored = child.getType().getId();
    return tableFields().stream()
        .filter(
            field ->
                stored != null
                    ? stored.intValue() == field.fieldId()
                    : mapped != null
                        ? Objects.equals(mapped.id(), field.fieldId())
                        : names == null && field.name().equals(origin.writtenName(child)))
        .findFirst();
  }

  /** A field that the table has gained since the file was written. */
  private static String asDefault(NestedField added) {
    Object value = IcebergTypes.initialDefault(added);
    return JsonText.quote(added.name())
        + ":"
        + (value == null
            ? "null"
            : JsonValues.toJson(value, IcebergTypes.toSql(added.type()), ZoneOffset.UTC));
  }
}
