package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the items of FROM that the names in a query's text can mean, without binding it. */
public final class TableReferences {
  /**
   * A table's name in an expression.
   *
   * @param bare whether no column follows it, so that it may be a column itself
   */
  public record Reference(@Nullable String schema, String name, boolean bare, int start, int end) {}

  private record Item(FromItem item, int start, int end) {
    boolean holds(int offset) {
      return start <= offset && offset < end;
    }

    boolean contains(Item other) {
      return !equals(other) && start <= other.start && other.end <= end;
    }
  }

  private record Select(List<Item> items, int start, int end) {}

  private final List<Reference> references = new ArrayList<>();
  private final List<Item> unclaimed = new ArrayList<>();
  private final Map<QueryBody, Select> selects = new IdentityHashMap<>();

  private final List<Mention> mentions;

  TableReferences(List<Mention> mentions) {
    this.mentions = mentions;
  }

  void add(Reference reference) {
    references.add(reference);
  }

  /** Joins count too, since a condition sees only its own. */
  void add(FromItem item, int start, int end) {
    unclaimed.add(new Item(item, start, end));
  }

  void endSelect(QueryBody.Select select, int start, int end) {
    Predicate<Item> isOwn = item -> item.start >= start;
    selects.put(select, new Select(unclaimed.stream().filter(isOwn).toList(), start, end));
    unclaimed.removeIf(isOwn);
  }

  /** Its ORDER BY sees the tables of its only SELECT. */
  void endQuery(QueryBody query, int end) {
    if (query instanceof QueryExpression outer) {
      endQuery(outer.body(), end);
    }
    selects.computeIfPresent(query, (_, select) -> new Select(select.items, select.start, end));
  }

  /**
   * The references to a table that has no alias.
   *
   * @param needsSchema whether its name alone would mean another item too, or instead
   */
  public record Uses(List<Reference> references, boolean needsSchema) {}

  /**
   * @param schemas gives the schema in which the query found a name
   */
  public Uses of(Mention table, Function<QualifiedName, @Nullable String> schemas) {
    String name = table.name().name();
    Predicate<Item> named = item -> name.equals(nameOf(item.item));
    Predicate<Item> isIt = named.and(item -> item.holds(table.start()) && isPlain(item.item));
    List<Reference> found = new ArrayList<>();
    boolean needsSchema =
        selects.values().stream()
            .map(select -> select.items.stream().filter(named).toList())
            .anyMatch(items -> items.size() > 1 && items.stream().anyMatch(isIt));
    for (Reference each : references) {
      Predicate<Item> inSchema =
          item ->
              each.schema == null
                  || (isPlain(item.item)
                      && mentions.stream()
                          .anyMatch(
                              at ->
                                  item.holds(at.start())
                                      && each.schema.equals(schemas.apply(at.name()))));
      if (each.name.equals(name)
          && nearest(each.start, named.and(inSchema)).stream().anyMatch(isIt)) {
        found.add(each);
        needsSchema |= !nearest(each.start, named).stream().allMatch(isIt);
      }
    }
    return new Uses(found, needsSchema);
  }

  private List<Item> nearest(int offset, Predicate<Item> fits) {
    return selects.values().stream()
        .filter(select -> select.start <= offset && offset < select.end)
        .sorted(Comparator.comparingInt(Select::start).reversed())
        .map(select -> visible(select.items, offset).filter(fits).toList())
        .filter(items -> !items.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private static Stream<Item> visible(List<Item> items, int offset) {
    // An item comes before the joins that it is part of.
    Item around = items.stream().filter(item -> item.holds(offset)).findFirst().orElse(null);
    List<Item> hiding =
        items.stream()
            .filter(item -> item.item instanceof FromItem.AliasedJoin && !item.holds(offset))
            .toList();
    return items.stream()
        .filter(item -> hiding.stream().noneMatch(join -> join.contains(item)))
        .filter(
            item ->
                around == null
                    || switch (around.item) {
                      case FromItem.Joined _ -> around.contains(item);
                      case FromItem.Derived derived when !derived.lateral() -> false;
                      default -> item.end <= around.start;
                    });
  }

  private static boolean isPlain(FromItem item) {
    return item instanceof FromItem.Sample sample
        ? isPlain(sample.table())
        : item instanceof FromItem.TableName table && table.alias() == null;
  }

  private static @Nullable String nameOf(FromItem item) {
    return switch (item) {
      case FromItem.TableName table ->
          table.alias() == null ? table.name().name() : table.alias().name();
      case FromItem.Sample sample -> nameOf(sample.table());
      case FromItem.Derived derived -> derived.alias() == null ? null : derived.alias().name();
      case FromItem.FunctionTable table ->
          table.alias() == null ? table.calls().getFirst().name() : table.alias().name();
      case FromItem.RecordTable table -> table.name();
      case FromItem.AliasedJoin join -> join.alias().name();
      case FromItem.Joined _ -> null;
    };
  }
}
