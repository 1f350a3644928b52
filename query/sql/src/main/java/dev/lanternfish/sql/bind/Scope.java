package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.syntax.Expression;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns that an expression can see, from its own query outwards. */
record Scope(
    Environment environment, @Nullable Scope outer, Source source, Level level, Clause clause) {
  static Scope root(Environment environment) {
    return new Scope(environment, null, Source.NONE, new Level(Map.of()), Clause.VALUES);
  }

  /** The scope of a query inside this one. */
  Scope inner(Source innerSource, Clause innerClause) {
    return inner(innerSource, new Level(Map.of()), innerClause);
  }

  Scope inner(Source innerSource, Level innerLevel, Clause innerClause) {
    return new Scope(environment, this, innerSource, innerLevel, innerClause);
  }

  Scope in(Clause other) {
    return new Scope(environment, outer, source, level, other);
  }

  Scope with(Environment other) {
    return new Scope(other, outer, source, level, clause);
  }

  /**
   * The scope of the body of a function that is called here.
   *
   * @param names of its parameters
   */
  Scope insideFunction(
      BinderCatalog catalog, String function, List<String> names, List<Term> arguments) {
    UnaryOperator<Term> forSubquery = UnaryOperator.identity();
    if (clause.followsGrouping()) {
      forSubquery = term -> level.grouping().fromSubquery(term, source, catalog::noteCopy);
    } else if (outer == null && environment.parameters() instanceof Parameters.Arguments callers) {
      forSubquery = callers.forSubquery();
    }
    return root(environment.forStoredText(
            catalog, new Parameters.Arguments(function, names, arguments, forSubquery)))
        .in(Clause.FUNCTION_BODY);
  }

  Typing typing() {
    return environment.typing();
  }

  Findings findings() {
    return environment.findings();
  }

  Term bind(Expression expression) {
    return new ExpressionBinder(this).bind(expression);
  }

  /**
   * A query's column. A regclass becomes its name, unless the query is an operand of an expression.
   */
  Term bindResult(Expression expression) {
    boolean inExpression = outer != null && outer.outer != null && outer.clause != Clause.FROM;
    return inExpression ? bind(expression) : new ExpressionBinder(this).printable(expression);
  }

  List<Term> bindAll(List<Expression> expressions) {
    return expressions.stream().map(this::bind).toList();
  }

  Term condition(Expression expression, String construct) {
    return typing().condition(bind(expression), construct);
  }

  Term column(List<String> parts) {
    String name = parts.getLast();
    List<String> qualifier = parts.subList(0, parts.size() - 1);
    boolean isColumn = qualifier.isEmpty() ? isColumn(name) : table(qualifier).isPresent();
    Optional<Term> parameter =
        isColumn ? Optional.empty() : environment.parameters().named(parts, this);
    if (parameter.isPresent()) {
      return findings().repeated(parameter.get());
    }
    if (!qualifier.isEmpty()) {
      Scope owner = owner(qualifier);
      return Source.find(owner.source.table(qualifier).orElseThrow().fields(), name)
          .map(field -> read(field, owner))
          .orElseThrow(() -> undefinedColumn(qualifier.getLast() + "." + name));
    }
    Optional<Scope> owner = nearest(source -> Source.find(source.fields(), name).isPresent());
    if (owner.isPresent()) {
      return read(Source.find(owner.get().source.fields(), name).orElseThrow(), owner.get());
    }
    Source.Table table = table(parts).orElseThrow(() -> undefinedColumn('"' + name + '"'));
    if (!table.scalar()) {
      throw SqlException.unsupported("the whole row of \"" + name + "\" as a value");
    }
    return star(parts).getFirst().value();
  }

  /**
   * Whether the expression is {@code table} or {@code table.*}, and its value is that table's row.
   */
  boolean hasWholeRow(Expression expression) {
    List<String> name = tableName(expression);
    return !name.isEmpty() && table(name).filter(table -> !table.scalar()).isPresent();
  }

  WholeRow wholeRow(Expression expression) {
    List<String> name = tableName(expression);
    Source.Table table = table(name).orElseThrow();
    Term present = table.present();
    findings().noteWholeRow(table.row());
    return new WholeRow(
        read(table.row(), owner(name)),
        present instanceof Variable ? read(new Field("present", present), owner(name)) : present);
  }

  /** The fields of a whole row that is only taken apart. */
  List<Field> partsOfRow(Expression expression) {
    List<String> name = tableName(expression);
    return read(table(name).orElseThrow().parts(), owner(name));
  }

  private List<String> tableName(Expression expression) {
    return switch (expression) {
      case Expression.Star star -> star.qualifier();
      case Expression.ColumnName(List<String> parts)
          when parts.size() == 1 && !isColumn(parts.getFirst()) ->
          parts;
      default -> List.of();
    };
  }

  /** The columns that {@code *} or {@code table.*} stands for. */
  List<Field> star(List<String> qualifier) {
    if (qualifier.isEmpty() && source == Source.NONE) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    Scope owner = qualifier.isEmpty() ? this : owner(qualifier);
    List<Field> fields =
        qualifier.isEmpty()
            ? source.fields()
            : owner.source.table(qualifier).orElseThrow().fields();
    return read(fields, owner);
  }

  boolean isColumn(String name) {
    return nearest(source -> Source.find(source.fields(), name).isPresent()).isPresent();
  }

  private Optional<Source.Table> table(List<String> qualifier) {
    return nearest(source -> source.table(qualifier).isPresent())
        .flatMap(owner -> owner.source.table(qualifier));
  }

  private Scope owner(List<String> qualifier) {
    return nearest(source -> source.table(qualifier).isPresent())
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "missing FROM-clause entry for table \"" + qualifier.getLast() + "\""));
  }

  /** How often a column of this query, or of one around it, has been read so far. */
  private int references() {
    return level.localReferences() + (outer == null ? 0 : outer.references());
  }

  /**
   * Binds a query or a function in FROM, which runs for each row if it reads a column from here.
   */
  <T> T mayCorrelate(Supplier<T> bind) {
    VolatileReads reads = findings().volatileReads();
    VolatileReads.Mark before = reads.mark();
    int referencesBefore = references();
    T bound = bind.get();
    if (references() > referencesBefore) {
      reads.noteCorrelated(before);
    }
    return bound;
  }

  private Optional<Scope> nearest(Predicate<Source> test) {
    return Stream.iterate(this, Objects::nonNull, Scope::outer)
        .filter(scope -> test.test(scope.source))
        .findFirst();
  }

  private List<Field> read(List<Field> fields, Scope owner) {
    return fields.stream().map(field -> field.withValue(read(field, owner))).toList();
  }

  private Term read(Field field, Scope owner) {
    for (Scope passed = this; passed != owner; passed = requireNonNull(passed.outer)) {
      passed.level.noteReference(false);
    }
    owner.level.noteReference(true);
    Term value = findings().read(field);
    return owner != this && owner.clause.followsGrouping()
        ? owner.level.grouping().fromSubquery(value, owner.source, environment.catalog()::noteCopy)
        : value;
  }

  private static SqlException undefinedColumn(String name) {
    return name.matches("(.*\\.|\")(ctid|tableoid|[xc]m(in|ax))\"?")
        ? SqlException.unsupported("system column " + name)
        : new SqlException(SqlState.UNDEFINED_COLUMN, "column " + name + " does not exist");
  }
}
