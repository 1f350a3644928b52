package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.Wildcard;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Collects a query's wildcards, and finds the tables of those that are select items. */
final class Wildcards {
  private final Map<Object, Wildcard> all = new IdentityHashMap<>();
  private final Map<FromItem.TableName, Mention> mentions = new IdentityHashMap<>();

  void add(Expression wildcard, int start, int end) {
    all.put(wildcard, new Wildcard(start, end, List.of()));
  }

  /** Its row is made of its tables' columns, as if by a star. */
  void add(FromItem.AliasedJoin join, int start, int end) {
    all.put(join, new Wildcard(start, end, List.of()));
  }

  void noteTable(FromItem.TableName table, Mention mention) {
    mentions.put(table, mention);
  }

  void endSelect(QueryBody.Select select) {
    for (QueryBody.SelectItem item : select.items()) {
      List<Wildcard.Table> tables = new ArrayList<>();
      if (item.value() instanceof Expression.Star(List<String> qualifier)
          && select.from().stream().allMatch(from -> collect(from, qualifier.isEmpty(), tables))) {
        tables.removeIf(
            table -> !qualifier.isEmpty() && !table.alias().equals(qualifier.getLast()));
        all.computeIfPresent(item.value(), (_, at) -> new Wildcard(at.start(), at.end(), tables));
      }
    }
  }

  /** False if the item has columns that no alias reaches, or that a bare star would merge. */
  private boolean collect(FromItem item, boolean bare, List<Wildcard.Table> tables) {
    return switch (item) {
      case FromItem.TableName table ->
          tables.add(
              new Wildcard.Table(
                  table.alias() == null ? table.name().name() : table.alias().name(),
                  mentions.get(table)));
      case FromItem.Sample sample -> collect(sample.table(), bare, tables);
      case FromItem.Derived(_, _, FromItem.Alias(String alias, _)) ->
          tables.add(new Wildcard.Table(alias, null));
      case FromItem.FunctionTable(_, _, FromItem.Alias(String alias, _)) ->
          tables.add(new Wildcard.Table(alias, null));
      case FromItem.Joined join when !bare || join.criteria() instanceof FromItem.On ->
          collect(join.left(), bare, tables) && collect(join.right(), bare, tables);
      default -> false;
    };
  }

  List<Wildcard> all() {
    return List.copyOf(all.values());
  }
}
