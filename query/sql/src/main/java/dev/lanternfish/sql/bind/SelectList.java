package dev.lanternfish.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query's result columns, followed by the hidden ones that only ORDER BY or DISTINCT ON needs.
 * GROUP BY and ORDER BY may name a result column by its position or its name.
 */
final class SelectList {
  private final Scope scope;
  private final List<String> names = new ArrayList<>();
  private final List<Field.Place> places = new ArrayList<>();
  private final List<@Nullable Expression> written = new ArrayList<>();

  /** Null until it is known whether GROUP BY claims the column. */
  private final List<@Nullable Term> terms = new ArrayList<>();

  /** A key with a subquery binds differently each time, so it is known by how it is written. */
  private final Map<Expression, Integer> sortColumns = new HashMap<>();

  private final Map<Term, Integer> columnOfKey = new HashMap<>();

  private final Set<Integer> namedByGroupBy = new HashSet<>();

  /** Those of them that grouping sets give by position or by name. */
  private final Set<Integer> referredTo = new HashSet<>();

  /** The expression of each column that is a second key with it. */
  private final Map<Term, Term> originals = new HashMap<>();

  SelectList(Scope scope, List<Field> fields) {
    this.scope = scope;
    fields.forEach(this::add);
  }

  static SelectList of(List<QueryBody.SelectItem> items, Scope scope) {
    SelectList list = new SelectList(scope, List.of());
    for (QueryBody.SelectItem item : items) {
      if (item.value() instanceof Expression.Star star) {
        scope.star(star.qualifier()).forEach(list::add);
      } else if (item.value() instanceof Expression.FieldOf(Expression row, String name)
          && name.equals("*")) {
        new RowBinder(scope).allFields(row).forEach(list::add);
      } else {
        list.add(
            item.alias() == null ? ColumnNames.of(item.value()) : item.alias(),
            item.value(),
            null,
            Field.Place.DECLARED);
      }
    }
    return list;
  }

  private void add(Field field) {
    add(field.name(), null, field.value(), field.place());
  }

  private void add(
      String name, @Nullable Expression expression, @Nullable Term term, Field.Place place) {
    places.add(place);
    names.add(name);
    written.add(expression);
    terms.add(term);
    StatementLimits.check(names.size(), StatementLimits.MAX_COLUMNS, "columns in a result");
  }

  List<String> names() {
    return names;
  }

  List<Field.Place> places() {
    return places;
  }

  List<Term> values() {
    return terms.stream().map(term -> requireNonNull(term)).toList();
  }

  void bindRest() {
    for (int i = 0; i < names.size(); i++) {
      term(i, scope);
    }
  }

  /** Unlike ORDER BY, GROUP BY takes a name as an input column's before a result column's. */
  Term groupKey(Expression key, boolean severalSets) {
    Scope inGroupBy = scope.in(Clause.GROUP_BY);
    boolean input =
        key instanceof Expression.ColumnName(List<String> parts)
            && parts.size() == 1
            && Source.find(scope.source().fields(), parts.getFirst()).isPresent();
    int index = input ? written.indexOf(key) : resultColumn(key, "GROUP BY", inGroupBy);
    Term term = index < 0 ? scope.typing().key(inGroupBy.bind(key)) : asKey(index, inGroupBy);
    boolean isExpression = input || index < 0 || !isReference(key);
    if (severalSets && isExpression) {
      index = firstColumnWith(unnumbered(term), inGroupBy).orElse(index);
    }
    if (index < 0) {
      return term;
    }
    namedByGroupBy.add(index);
    if (severalSets && !isExpression) {
      referredTo.add(index);
    }
    return severalSets ? keyOfSets(index, inGroupBy) : term;
  }

  /** Whether a key that is no input column gives a result column's position or name. */
  private static boolean isReference(Expression key) {
    return key instanceof Expression.NumberLiteral
        || (key instanceof Expression.ColumnName(List<String> parts) && parts.size() == 1);
  }

  /**
   * An expression stands for the first column that equals it, however they are spelled. Of those
   * that are not bound yet, only plain columns can be compared, since others may need all the keys.
   */
  private OptionalInt firstColumnWith(Term key, Scope place) {
    return IntStream.range(0, names.size())
        .filter(i -> terms.get(i) != null || written.get(i) instanceof Expression.ColumnName)
        .filter(i -> !isOuterName(written.get(i)))
        .filter(i -> unnumbered(term(i, place)).equals(key))
        .findFirst();
  }

  /** A function's parameters are bound as their arguments, so two of them can look alike. */
  private boolean isOuterName(@Nullable Expression column) {
    return column instanceof Expression.ColumnName(List<String> parts)
        && parts.size() == 1
        && Source.find(scope.source().fields(), parts.getFirst()).isEmpty();
  }

  /** Two columns with one expression are two keys, of which a grouping set may have just one. */
  private Term keyOfSets(int index, Scope place) {
    Term term = asKey(index, place);
    int holder = columnOfKey.getOrDefault(term, index);
    // An expression that took a later column, before this one was bound, meant this one.
    if (holder == index || (holder > index && !referredTo.contains(holder))) {
      columnOfKey.put(term, index);
      return term;
    }
    Term own = Draws.numbered(term, index);
    terms.set(index, own);
    originals.put(own, term);
    return own;
  }

  private Term unnumbered(Term term) {
    return originals.getOrDefault(term, term);
  }

  /** A result column that is a constant is a key only if GROUP BY names it. */
  boolean mayBeKey(int index) {
    return index >= names.size()
        || namedByGroupBy.contains(index)
        || !Grouping.isConstant(requireNonNull(terms.get(index)));
  }

  /** The index of the column to sort by, which is added if there is none yet. */
  int sortColumn(Expression key, String clause) {
    return sortColumns.computeIfAbsent(key, _ -> findOrAdd(key, clause));
  }

  private int findOrAdd(Expression key, String clause) {
    int index = resultColumn(key, clause, scope);
    if (index < 0) {
      Term term = scope.bind(key);
      index = Draws.indexAmong(values(), term);
      if (index < 0) {
        index = terms.size();
        terms.add(term);
        StatementLimits.check(terms.size(), StatementLimits.MAX_COLUMNS, "columns in a result");
      }
    }
    asKey(index, scope);
    return index;
  }

  Term asKey(int index, Scope place) {
    Term key = scope.typing().key(term(index, place));
    terms.set(index, key);
    return key;
  }

  private int resultColumn(Expression key, String clause, Scope place) {
    return switch (key) {
      case Expression.NumberLiteral _, Expression.UntypedLiteral _, Expression.BooleanLiteral _ ->
          position(key, clause);
      case Expression.ColumnName(List<String> parts) when parts.size() == 1 ->
          named(parts.getFirst(), clause, place);
      default -> written.indexOf(key);
    };
  }

  private int position(Expression constant, String clause) {
    Integer position =
        constant instanceof Expression.NumberLiteral(String text) ? Ints.tryParse(text) : null;
    if (position == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
    }
    if (position < 1 || position > names.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          clause + " position " + position + " is not in select list");
    }
    FileStars.requirePlaces(
        IntStream.range(0, position)
            .filter(i -> written.get(i) == null)
            .mapToObj(i -> new Field(names.get(i), requireNonNull(terms.get(i)), places.get(i)))
            .toList(),
        clause + " " + position);
    return position - 1;
  }

  private int named(String name, String clause, Scope place) {
    int first = names.indexOf(name);
    for (int i = first + 1; first >= 0 && i < names.size(); i++) {
      if (names.get(i).equals(name) && !term(i, place).equals(term(first, place))) {
        throw new SqlException(
            SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous");
      }
    }
    return first;
  }

  private Term term(int index, Scope place) {
    Term term = terms.get(index);
    if (term == null) {
      term = place.bindResult(requireNonNull(written.get(index)));
      terms.set(index, term);
    }
    return term;
  }
}
