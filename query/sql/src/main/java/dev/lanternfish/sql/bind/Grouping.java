package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.StatementLimits;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys, grouping sets and aggregates of one SELECT. */
final class Grouping {
  private static final int MAX_GROUPING_ARGUMENTS = 31;

  private final List<Term> keys = new ArrayList<>();
  private final List<Variable> keyVariables = new ArrayList<>();
  private final List<List<Integer>> sets = new ArrayList<>();
  private final List<Rel.AggregateValue> aggregates = new ArrayList<>();
  private final Variable setIndex = new Variable("grouping_set", SqlType.INTEGER);

  /** It is an error only if the query turns out to be grouped, which may show later. */
  private @Nullable String ungroupedInSubquery;

  void addSet(List<Term> terms, boolean unlessRepeated) {
    List<Integer> set = terms.stream().map(this::keyIndex).distinct().sorted().toList();
    if (!unlessRepeated || !sets.contains(set)) {
      sets.add(set);
    }
  }

  private int keyIndex(Term term) {
    if (!keys.contains(term)) {
      keys.add(term);
      keyVariables.add(
          Variable.holding(term instanceof Variable column ? column.name() : "key", term));
    }
    return keys.indexOf(term);
  }

  /** The variable that holds the result. Equal calls share one. */
  Variable add(Rel.AggregateValue call) {
    for (Rel.AggregateValue known : aggregates) {
      if (known.function().equals(call.function())
          && known.arguments().equals(call.arguments())
          && known.distinct() == call.distinct()
          && Objects.equals(known.filter(), call.filter())
          && known.orderBy().equals(call.orderBy())) {
        return known.variable();
      }
    }
    aggregates.add(call);
    StatementLimits.check(aggregates.size(), StatementLimits.MAX_COLUMNS, "aggregates in a query");
    return call.variable();
  }

  static Rel.AggregateValue countRows(Variable result) {
    return new Rel.AggregateValue(result, "count", List.of(), false, null, List.of());
  }

  boolean isGrouped() {
    return !sets.isEmpty() || !aggregates.isEmpty();
  }

  /** GROUPING(...): a bit for each argument, set where the row's grouping set lacks it. */
  Term membership(List<Term> arguments) {
    StatementLimits.check(arguments.size(), MAX_GROUPING_ARGUMENTS, "arguments of GROUPING");
    List<Integer> indexes = arguments.stream().map(term -> Draws.indexAmong(keys, term)).toList();
    if (indexes.isEmpty() || indexes.contains(-1)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    List<Term> branches = new ArrayList<>();
    for (int i = 0; i < sets.size(); i++) {
      long mask = 0;
      for (int index : indexes) {
        mask = mask << 1 | (sets.get(i).contains(index) ? 0 : 1);
      }
      if (mask != 0) {
        branches.addAll(
            List.of(Terms.compare("=", setIndex, Terms.integer(i)), Terms.integer(mask)));
      }
    }
    return Terms.choose(branches, Terms.integer(0));
  }

  /** A column as a subquery in the select list or HAVING sees it. */
  Term fromSubquery(Term column, Source source, BiConsumer<Term, Term> onCopy) {
    return substitute(
        column, keyVariables, columnNames(source), name -> ungroupedInSubquery = name, onCopy);
  }

  /** What rewrites a term over input rows as one over groups. */
  UnaryOperator<Term> overGroups(Source source, BiConsumer<Term, Term> onCopy) {
    if (!isGrouped()) {
      return UnaryOperator.identity();
    }
    if (ungroupedInSubquery != null) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "subquery uses ungrouped column \"" + ungroupedInSubquery + "\" from outer query");
    }
    Map<Term, String> columns = columnNames(source);
    return term -> substitute(term, keyVariables, columns, Grouping::refuseUngrouped, onCopy);
  }

  private static void refuseUngrouped(String column) {
    throw new SqlException(
        SqlState.GROUPING_ERROR,
        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
            .formatted(column));
  }

  private Term substitute(
      Term term,
      List<Variable> forKeys,
      Map<Term, String> columns,
      Consumer<String> onUngrouped,
      BiConsumer<Term, Term> onCopy) {
    int key = Draws.indexAmong(keys, term);
    if (key >= 0 && !isConstant(term)) {
      return forKeys.get(key);
    }
    if (term instanceof Variable && columns.containsKey(term)) {
      onUngrouped.accept(columns.get(term));
    }
    Term copy =
        term instanceof Term.Subquery(var kind, Rel query, Term value)
            ? new Term.Subquery(
                kind, query, substitute(value, forKeys, columns, onUngrouped, onCopy))
            : term.mapArguments(
                argument -> substitute(argument, forKeys, columns, onUngrouped, onCopy));
    onCopy.accept(term, copy);
    return copy;
  }

  /** Such a term keeps its value in every grouping set, even one that lacks an equal key. */
  static boolean isConstant(Term term) {
    return Typing.isConstant(term) && !Typing.draws(term) && !readsTimeOrSession(term);
  }

  /** PostgreSQL does not fold these, so it takes them for keys like any column. */
  private static boolean readsTimeOrSession(Term term) {
    return Draws.isNumbered(term)
        || (term instanceof Term.Call call
            && call.arguments().isEmpty()
            && Category.of(call.type()) == Category.DATETIME)
        || term.arguments().stream().anyMatch(Grouping::readsTimeOrSession);
  }

  /** A whole select item can be a key even if it is a constant. */
  Optional<Term> key(Term term) {
    return keys.contains(term)
        ? Optional.of(keyVariables.get(keys.indexOf(term)))
        : Optional.empty();
  }

  private static Map<Term, String> columnNames(Source source) {
    Map<Term, String> names = new IdentityHashMap<>();
    for (Field field : source.fields()) {
      Terms.inputs(field.value()).forEach(input -> names.put(input, field.name()));
    }
    for (Source.Table table : source.tables()) {
      names.put(table.present(), table.name().name() + ".*");
      Terms.concat(table.row(), table.fields())
          .forEach(field -> names.put(field.value(), table.name().name() + "." + field.name()));
    }
    return names;
  }

  Rel apply(Rel input) {
    if (!isGrouped()) {
      return input;
    }
    if (sets.size() <= 1) {
      return new Rel.Aggregate(input, assign(keyVariables, keys), aggregates);
    }
    List<Variable> copies = keyVariables.stream().map(Variable::fresh).toList();
    Variable index = setIndex.fresh();
    return new Rel.Aggregate(
        new Rel.Expand(input, assign(copies, keys), sets, index),
        Terms.concat(assign(keyVariables, copies), List.of(new Assignment(setIndex, index))),
        aggregates.stream().map(call -> withDirectArguments(call, copies)).toList());
  }

  /** A percentile's fraction belongs to the group, so it reads the keys as each set has them. */
  private Rel.AggregateValue withDirectArguments(Rel.AggregateValue call, List<Variable> copies) {
    if (!Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.ORDERED_SET))) {
      return call;
    }
    List<Term> arguments = new ArrayList<>(call.arguments());
    arguments
        .subList(1, arguments.size())
        .replaceAll(term -> substitute(term, copies, Map.of(), _ -> {}, (_, _) -> {}));
    return new Rel.AggregateValue(
        call.variable(),
        call.function(),
        arguments,
        call.distinct(),
        call.filter(),
        call.orderBy());
  }

  private static List<Assignment> assign(List<Variable> variables, List<? extends Term> values) {
    return IntStream.range(0, variables.size())
        .mapToObj(i -> new Assignment(variables.get(i), values.get(i)))
        .toList();
  }
}
