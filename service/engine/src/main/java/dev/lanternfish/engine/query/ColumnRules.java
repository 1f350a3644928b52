package dev.lanternfish.engine.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Keeps columns from the models that they may not reach, and passes their rules on to copies. */
public final class ColumnRules {
  private final StatementScope scope;
  private final Query query;
  private final List<Term> written;
  private final CatalogView catalog;
  private final Supplier<ColumnLineage> lineage;
  private final Map<ScanSource, List<String>> columnIds = new HashMap<>();

  public ColumnRules(StatementScope scope, BoundStatement statement) {
    this.scope = scope;
    query = statement.query();
    written =
        statement instanceof BoundStatement.Rewrite rewrite ? rewrite.newRow() : query.outputs();
    catalog = scope.caller().definitions();
    lineage = Suppliers.memoize(() -> new ColumnLineage(query));
  }

  /** The ids under which the rules of a table's columns are kept, in order. */
  public static List<String> columnIds(StatementScope scope, RelationEntry table) {
    Storage storage = scope.services().storage();
    return columnIds(
        scope,
        table.body() instanceof RelationEntry.External external
            ? storage.newestIceberg(external.location())
            : scope.transaction().table(table).source());
  }

  private static List<String> columnIds(StatementScope scope, ScanSource table) {
    CatalogView catalog = scope.caller().definitions();
    return scope.services().storage().columnIds(table).stream()
        .map(id -> ColumnRule.firstId(catalog, id))
        .toList();
  }

  /** Fails with 42501, now or when a rule is set, if a call sends a column where it may not go. */
  public void require() {
    for (Term.ModelAnswer call : lineage.get().calls()) {
      // The call may itself be a function's result, and is still sent its arguments.
      for (String id : sources(call.arguments(), _ -> false)) {
        var raw = new RequiredPrivilege.SendColumn(id, call.model().name());
        scope.require(
            release(id, call.arguments()).orElse(null)
                    instanceof RequiredPrivilege.Released released
                ? new RequiredPrivilege.SendReleased(raw, released)
                : raw);
      }
    }
  }

  /** Tightens the rules of the table that the statement has filled. */
  public void passOnTo(QualifiedName table) {
    if (catalog.isEmpty(ColumnRule.KEYSPACE)) {
      return;
    }
    RelationEntry target = scope.names().require(table);
    inherited(target, columnIds(scope, target)).forEach(rule -> scope.change(rule::tighten));
  }

  /** The rules that a table's columns, which have these ids, take over from the written values. */
  public List<ColumnRule> inherited(RelationEntry target, List<String> ids) {
    return Streams.zip(
            ids.stream(),
            written.stream(),
            (id, value) ->
                rules(value).stream()
                    .filter(rule -> !rule.columnId().equals(id))
                    .reduce(ColumnRule::and)
                    .map(rule -> rule.on(id, target.oid())))
        .flatMap(Optional::stream)
        .toList();
  }

  private List<ColumnRule> rules(Term value) {
    List<ColumnRule> rules = new ArrayList<>();
    for (String id : sources(List.of(value), _ -> false)) {
      release(id, List.of(value))
          .filter(released -> released.isMet(catalog, scope.caller().principal()))
          .ifPresentOrElse(
              scope::require, () -> catalog.get(ColumnRule.KEYSPACE, id).ifPresent(rules::add));
    }
    return rules;
  }

  /**
   * Present if the column reaches the values only through the function that releases it. That is
   * looked up where the function's body was, in the snapshot, so no earlier body counts.
   */
  private Optional<RequiredPrivilege.Released> release(String id, List<Term> values) {
    CatalogView snapshot = scope.catalog();
    return snapshot
        .get(ColumnRule.KEYSPACE, id)
        .flatMap(rule -> rule.releaser(snapshot))
        .filter(
            function ->
                !sources(values, term -> scope.released().functionsOf(term).contains(function))
                    .contains(id))
        .map(function -> new RequiredPrivilege.Released(id, function));
  }

  /** The ids of the stored columns that values are made from. */
  private List<String> sources(List<Term> values, Predicate<Term> isBarrier) {
    return lineage.get().of(values, isBarrier).stream()
        .flatMap(
            column ->
                column.source() instanceof ScanSource.Table
                        || column.source() instanceof ScanSource.Remote
                    ? ruleKeys(column.source(), column.position())
                    : Stream.empty())
        .toList();
  }

  private Stream<String> ruleKeys(ScanSource table, int position) {
    String id = columnIds.computeIfAbsent(table, source -> columnIds(scope, source)).get(position);
    return table instanceof ScanSource.Table own && own.outside() == null
        ? Stream.of(id)
        : Stream.of(id, ColumnRule.keyByName(table.name(), table.columns().get(position).name()));
  }
}
