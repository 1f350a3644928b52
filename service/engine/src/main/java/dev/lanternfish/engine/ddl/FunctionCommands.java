package dev.lanternfish.engine.ddl;

import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.bind.Binder;
import dev.lanternfish.sql.statement.FunctionDefinition;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Optional;

/** Creates and replaces functions. */
final class FunctionCommands {
  private final StatementScope scope;

  FunctionCommands(StatementScope scope) {
    this.scope = scope;
  }

  void create(SchemaStatement.CreateFunction create) {
    QualifiedName name = scope.names().forCreation(create.signature(), false);
    RelationEntry.Routine function = define(create);
    if (!scope.names().temporarySchema().equals(name.schema())
        && function.query().reads(scope.catalog()).stream().anyMatch(RelationEntry::temporary)) {
      throw SqlException.unsupported("a function outside pg_temp that uses temporary objects");
    }
    Optional<RelationEntry> old = scope.catalog().get(Keyspace.RELATIONS, RelationEntry.key(name));
    if (create.orReplace() && old.isPresent()) {
      replace(old.get(), function);
    } else {
      new RelationCommands(scope).register(name, function);
    }
  }

  private RelationEntry.Routine define(SchemaStatement.CreateFunction create) {
    var catalog = new StatementCatalog(scope);
    Binder.SettledFunction settled = new Queries(scope).binder(catalog).settleFunction(create);
    FunctionDefinition function = settled.definition();
    var query =
        new RelationEntry.View(
            function.sql(), List.of(), List.of(), catalog.dependencies(settled.columnsUsed()));
    if (query.lacksCalls()) {
      Binder binder = new Queries(scope).binder();
      query = query.withCalls(binder.callsInFunction(create.name().name(), function));
    }
    new ViewCommands(scope).relyOn(query);
    return new RelationEntry.Routine(
        query,
        function.parameters(),
        function.result(),
        function.strict(),
        function.unstable(),
        false);
  }

  private void replace(RelationEntry old, RelationEntry.Routine function) {
    RelationCommands.requireKind(old, RelationKind.FUNCTION);
    scope.changeRelation(
        old,
        entry -> {
          requireCallsStayValid(entry.routine().orElseThrow(), function);
          return entry.withBody(function);
        });
    scope.change(
        catalog -> {
          if (Dependents.isCircular(catalog, old)) {
            throw SqlException.unsupported("a function that calls itself");
          }
        });
  }

  private static void requireCallsStayValid(
      RelationEntry.Routine before, RelationEntry.Routine function) {
    refuseIf(!before.result().equals(function.result()), "change return type of existing function");
    Streams.forEachPair(
        before.parameters().stream(),
        function.parameters().stream(),
        (was, is) -> {
          refuseIf(
              !was.name().isEmpty() && !was.name().equals(is.name()),
              "change name of input parameter \"" + was.name() + "\"");
          refuseIf(
              was.defaultSql() != null && is.defaultSql() == null,
              "remove parameter defaults from existing function");
        });
  }

  private static void refuseIf(boolean condition, String action) {
    if (condition) {
      throw new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, "cannot " + action);
    }
  }
}
