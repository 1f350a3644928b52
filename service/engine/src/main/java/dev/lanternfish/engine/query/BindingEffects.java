package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.LookUpKeys;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.TableEntry;
import dev.lanternfish.tables.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a statement needs done before it runs, noted while it is bound. Binding alone changes
 * nothing, since it also serves Parse and EXPLAIN.
 */
final class BindingEffects {
  /** The catalog functions whose values follow from the role and the settings alone. */
  private static final Set<String> OF_ROLE_AND_SETTINGS =
      Set.of("current_database", "current_setting", "current_user", "version");

  /** The gateways of the models that the statement names. */
  final Set<String> gateways = new HashSet<>();

  final Set<Model> models = new HashSet<>();

  /** The tables, views and functions that the statement uses, by their keys. */
  final Map<String, RelationEntry> relations = new HashMap<>();

  private final Set<TableName> read = new HashSet<>();
  private final Set<TableName> insertedInto = new HashSet<>();
  private List<Set<Integer>> lookUpKeys = List.of();
  private boolean readsCatalog;
  private boolean hasActions;
  private boolean acting;
  private boolean repeatable = true;
  private @Nullable String foreignSight;

  /** Whether a function such as {@code set_config} may have its effect now. */
  boolean mayAct() {
    hasActions = true;
    return acting;
  }

  /** Notes that the same text may be bound to other values next time, on the same catalog. */
  void noteUnrepeatable() {
    repeatable = false;
  }

  /** The parts of an inlined function are judged like any others. */
  void call(String name, CatalogFunction function) {
    repeatable &=
        function instanceof CatalogFunction.Inlined || OF_ROLE_AND_SETTINGS.contains(name);
  }

  boolean isRepeatable() {
    return repeatable;
  }

  boolean hasActions() {
    return hasActions;
  }

  /** Notes that another user's view or function reads a table as the current user sees it. */
  void showToForeign(RelationEntry definition, QualifiedName builtIn) {
    foreignSight =
        "%s %s belongs to %s and reads %s"
            .formatted(definition.kind(), definition.name(), definition.access().owner(), builtIn);
  }

  /** Its owner may have replaced it in order to get a copy of what only the user may see. */
  void requireStorable() {
    if (foreignSight != null) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: " + foreignSight + ", so only they may store what it gives");
    }
  }

  void use(RelationEntry relation, Privilege privilege) {
    relations.put(relation.key(), relation);
    readsCatalog |=
        relation.body() instanceof RelationEntry.Outside && privilege == Privilege.SELECT;
    if (relation.body() instanceof RelationEntry.Stored) {
      if (privilege == Privilege.SELECT) {
        read.add(relation.tableName());
      } else if (privilege == Privilege.INSERT) {
        insertedInto.add(relation.tableName());
      }
    }
  }

  /** For a load whose snapshot is fixed: its files may have rows that need newer tables. */
  void requireUnchangedSources(SqlTransaction work, CatalogSnapshot newest) {
    if (readsCatalog) {
      throw SqlException.unsupported(
          "only_new beside a catalog's table after the first statement of a REPEATABLE READ transaction");
    }
    CatalogSnapshot own = work.tableCatalog().committed();
    for (TableName table : read) {
      if (!TableEntry.find(own, table).equals(TableEntry.find(newest, table))) {
        throw new ConflictException(
            "table \"%s\" has changed since this transaction's snapshot, and the new files may need that change: load them in the first statement, or under READ COMMITTED"
                .formatted(table.name()));
      }
    }
  }

  /** A statement that reads the table that it inserts into is taken to insert what is missing. */
  void noteReads(SqlTransaction work) {
    read.forEach(work::noteRead);
    for (TableName table : insertedInto) {
      if (!lookUpKeys.isEmpty()) {
        work.relyOnAbsence(table, lookUpKeys);
      } else if (read.contains(table)) {
        work.relyOnAbsence(table, List.of(Set.of()));
      }
    }
  }

  static List<Set<Integer>> lookUpKeys(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Rows _ -> List.of();
      case BoundStatement.Append append ->
          lookUpKeys(append.query(), List.of(append.query().outputs()), append.table());
      case BoundStatement.Rewrite rewrite ->
          lookUpKeys(rewrite.changes(), rewrite.inserted(), rewrite.table());
    };
  }

  private static List<Set<Integer>> lookUpKeys(
      Query query, List<List<Term>> inserted, Relation.Table target) {
    String location = ((ScanSource.Table) target.source()).metadataLocation();
    return LookUpKeys.of(
        query,
        inserted,
        source ->
            source instanceof ScanSource.Table table && table.metadataLocation().equals(location));
  }

  /** Returns whether the statement must be bound again, which then performs its actions. */
  boolean prepare(StatementScope scope, BoundStatement bound) {
    // A MERGE reads its target even if it names no column, and so needs no right to.
    if (!Collections.disjoint(read, insertedInto)
        || (bound instanceof BoundStatement.Rewrite && !insertedInto.isEmpty())) {
      lookUpKeys = lookUpKeys(bound);
    }
    if (!gateways.isEmpty()) {
      new ColumnRules(scope, bound).require();
    }
    if (hasActions) {
      // Only there is each action sure to be evaluated, and just once.
      if (!LiteralRows.isListOfConstants(bound) || scope.refreshing().isPresent()) {
        throw SqlException.unsupported(
            "set_config, pg_cancel_backend or pg_terminate_backend outside a plain SELECT list");
      }
      acting = true;
      return true;
    }
    var committed = new CatalogView(scope.services().catalog().cached());
    for (String gateway : gateways) {
      // The cluster deals out permits only for the gateways that are committed.
      if (!committed.contains(Keyspace.GATEWAYS, gateway)) {
        scope.caller().requireCommitted("calling the new gateway \"" + gateway + "\"");
      }
    }
    if (scope.transaction().hasChanges()) {
      models.forEach(model -> StagedGenerations.note(scope.services().catalog(), model));
    }
    return false;
  }
}
