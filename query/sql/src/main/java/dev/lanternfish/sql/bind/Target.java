package dev.lanternfish.sql.bind;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.ColumnCheck;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The table that a statement writes, and the rules for the values stored in it. */
record Target(Environment environment, Relation.Table table) {
  static Target of(Change change, Environment environment) {
    Relation relation = TableBinder.find(change.target().name(), environment);
    if (relation instanceof Relation.Table table && table.source() instanceof ScanSource.Table) {
      return new Target(environment, table);
    }
    throw SqlException.unsupported(
        "changing view or system table \"" + relation.name().name() + "\"");
  }

  /** A grant on any column passes. See {@link #checkWritten}. */
  @CanIgnoreReturnValue
  ColumnCheck check(Privilege privilege) {
    return environment.catalog().checkByColumn(table, privilege);
  }

  /** Requires the privilege on each column that the statement gives a value. */
  void checkWritten(Privilege privilege, Collection<ColumnDefinition> written) {
    ColumnCheck check = check(privilege);
    if (!check.equals(ColumnCheck.NONE)) {
      written.forEach(column -> check.require(columns().indexOf(column)));
    }
  }

  Optional<RowPolicies> policies(Privilege command) {
    return environment.catalog().policies(table, command);
  }

  /** That is the same for all commands. */
  boolean isUnderPolicies() {
    return policies(Privilege.INSERT).isPresent();
  }

  /** A row's values under the names of the table's columns. */
  Output named(Rel rel, List<Term> row) {
    return new Output(
        rel,
        Streams.zip(columns().stream().map(ColumnDefinition::name), row.stream(), Field::new)
            .toList());
  }

  List<ColumnDefinition> columns() {
    return table.columns();
  }

  ColumnDefinition column(String name) {
    return columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist"
                        .formatted(name, table.name().name())));
  }

  /** The columns that an INSERT with this column list may fill, in order. */
  List<ColumnDefinition> fillable(List<String> names) {
    return names.isEmpty() ? columns() : names.stream().map(this::column).toList();
  }

  /** The columns that an INSERT with this column list and this many values fills. */
  List<ColumnDefinition> inserted(List<String> names, int values) {
    List<ColumnDefinition> named = fillable(names);
    checkDistinct(names);
    if (values > named.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
    }
    if (values < names.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "INSERT has more target columns than expressions");
    }
    return named.subList(0, values);
  }

  static void checkDistinct(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }

  /** A written value or DEFAULT, in the column's type. */
  Term value(ColumnDefinition column, Expression written, Scope scope) {
    return written instanceof Expression.Default
        ? defaultValue(environment, column)
        : assign(environment, column, scope.bind(written));
  }

  /** A whole new row, from values for some of its columns. */
  List<Term> row(List<ColumnDefinition> given, List<? extends Term> values) {
    List<Term> row = new ArrayList<>();
    for (ColumnDefinition column : columns()) {
      int index = given.indexOf(column);
      row.add(
          checked(
              column,
              index < 0
                  ? defaultValue(environment, column)
                  : assign(environment, column, values.get(index))));
    }
    return row;
  }

  /**
   * The new values of an UPDATE's columns.
   *
   * @param subqueries those that give several columns at once
   */
  record Assignments(Map<ColumnDefinition, Term> values, List<Rel> subqueries) {
    /** The rows with the subqueries' variables, where the condition holds. */
    Rel over(Rel rows, Term condition) {
      Rel joined = rows;
      for (Rel subquery : subqueries) {
        joined =
            new Rel.Join(
                JoinKind.SINGLE, joined, subquery, Terms.coalesce(List.of(condition, Terms.FALSE)));
      }
      return joined;
    }
  }

  Assignments assignments(List<Change.SetClause> clauses, Scope outer) {
    Scope scope = outer.in(Clause.ASSIGNMENT);
    Map<ColumnDefinition, Term> values = new HashMap<>();
    List<Output> subqueries = new ArrayList<>();
    for (Change.SetClause clause : clauses) {
      ColumnDefinition column = column(clause.column());
      Term value;
      if (clause.value() instanceof Expression.QueryColumn part) {
        if (part.index() == 0) {
          subqueries.add(QueryBinder.typed(part.query(), scope).computed());
          FileStars.requirePlaces(subqueries.getLast().fields(), "SET");
        }
        if (subqueries.getLast().fields().size() != part.width()) {
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        value = assign(environment, column, subqueries.getLast().values().get(part.index()));
      } else {
        value = value(column, clause.value(), scope);
      }
      if (values.put(column, checked(column, value)) != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "multiple assignments to same column \"" + column.name() + "\"");
      }
    }
    checkWritten(Privilege.UPDATE, values.keySet());
    return new Assignments(values, subqueries.stream().map(Output::rel).toList());
  }

  private Term checked(ColumnDefinition column, Term value) {
    if (!column.notNull()) {
      return value;
    }
    String message =
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(column.name(), table.name().name());
    return Terms.coalesce(
        List.of(value, Terms.failure(SqlState.NOT_NULL_VIOLATION, message, column.type())));
  }

  static Term defaultValue(Environment environment, ColumnDefinition column) {
    return column.defaultSql() == null
        ? Terms.nullOf(column.type())
        : defaultValue(
            environment.forStoredText(environment.catalog(), Parameters.none()),
            column,
            column.defaultSql());
  }

  static Term defaultValue(Environment environment, ColumnDefinition column, String sql) {
    Term value =
        Scope.root(environment).in(Clause.DEFAULT).bind(StatementParser.parseExpression(sql));
    if (Terms.inputs(value).findAny().isPresent()) {
      throw SqlException.unsupported("a subquery in a DEFAULT expression");
    }
    return assign(environment, column, value);
  }

  private static Term assign(Environment environment, ColumnDefinition column, Term value) {
    if (!Typing.isAssignable(value, column.type())) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(column.name(), column.type().unbounded(), value.type().unbounded()));
    }
    return environment.typing().cast(value, column.type(), CastContext.ASSIGNMENT);
  }
}
