package dev.lanternfish.tables.text;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.tables.schema.TableColumn;
import io.trino.spi.PageBuilder;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns lines, which have a field for each column, into pages. */
public final class LinePages {
  private static final int PAGE_ROWS = 8192;

  private final Lines lines;
  private final List<TableColumn> columns;
  private final List<Integer> wanted;
  private final List<FieldParser> parsers = new ArrayList<>();
  private final PageBuilder page;
  private final RejectedRows rejected;
  private Map<Integer, Object> defaults = Map.of();

  /**
   * Only the wanted columns are parsed, and the pages hold them in that order. The sample settles
   * how dates and numbers are written.
   */
  public LinePages(
      Lines lines,
      List<Line> sample,
      List<TableColumn> columns,
      List<Integer> wanted,
      TextOptions options,
      FieldParser.Types types,
      RejectedRows rejected) {
    this.rejected = rejected;
    this.lines = lines;
    this.columns = columns;
    this.wanted = wanted;

    for (int position : wanted) {
      List<String> fields =
          sample.stream()
              .filter(line -> position < line.fields().size())
              .map(line -> line.fields().get(position))
              .filter(Objects::nonNull)
              .toList();
      parsers.add(new FieldParser(columns.get(position).type(), options, types, fields));
    }
    page =
        new PageBuilder(
            wanted.stream().map(position -> columns.get(position).type().blockType()).toList());
  }

  /** Gives columns, by position, a value for the lines that lack them. */
  public LinePages withDefaults(Map<Integer, Object> values) {
    defaults = values;
    return this;
  }

  /** See {@link FieldParser#guardCasts}. The columns are given by position. */
  public LinePages guardingCasts(IntFunction<Set<Category>> casts) {
    for (int channel = 0; channel < wanted.size(); channel++) {
      parsers.get(channel).guardCasts(casts.apply(wanted.get(channel)));
    }
    return this;
  }

  /** Null at the end. */
  public @Nullable SourcePage next() {
    page.reset();
    while (!page.isFull() && page.getPositionCount() < PAGE_ROWS) {
      CancellationCheck.spend(1);
      Line line = lines.next();
      if (line == null) {
        break;
      }
      append(line);
    }
    return page.isEmpty() ? null : SourcePage.create(page.build());
  }

  private void append(Line line) {
    List<@Nullable String> fields = line.fields();
    if (fields.size() != columns.size()) {
      throw Line.malformed(
          line.number(),
          fields.size() < columns.size()
              ? "missing data for column \"" + columns.get(fields.size()).name() + "\""
              : "extra data after last expected column \"" + columns.getLast().name() + "\"");
    }
    @Nullable Object[] values = new Object[wanted.size()];
    for (int channel = 0; channel < wanted.size(); channel++) {
      TableColumn column = columns.get(wanted.get(channel));
      String field = fields.get(wanted.get(channel));
      try {
        if (field == null && column.notNull()) {
          throw new SqlException(
              SqlState.NOT_NULL_VIOLATION, "null value violates not-null constraint");
        }
        values[channel] =
            field == null
                ? defaultOf(wanted.get(channel), line)
                : parsers.get(channel).parse(field);
      } catch (SqlException e) {
        var located =
            new SqlException(
                e.state(),
                "line " + line.number() + ", column \"" + column.name() + "\": " + e.getMessage(),
                e);
        if (e instanceof FieldParser.Doubt) {
          throw located;
        }
        rejected.add(located);
        return;
      }
    }
    page.declarePosition();
    for (int channel = 0; channel < values.length; channel++) {
      Values.write(
          columns.get(wanted.get(channel)).type(), page.getBlockBuilder(channel), values[channel]);
    }
  }

  private @Nullable Object defaultOf(int position, Line line) {
    return line.hasKey().test(position) ? null : defaults.get(position);
  }
}
