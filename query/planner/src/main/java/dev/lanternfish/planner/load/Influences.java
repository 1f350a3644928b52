package dev.lanternfish.planner.load;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.load.Influence.Trait;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Influence} of terms and relations from that of their variables. */
final class Influences {
  private final NewFiles files;
  private final Map<Variable, Influence> variables = new HashMap<>();

  /** The variables that a path alone gives, as terms of {@link NewFiles#pathColumns}. */
  private final Map<Variable, Term> spelled = new HashMap<>();

  /** Those that number the route's rows that agree in some value. */
  private final Set<Variable> copyNumbers = new HashSet<>();

  private final Map<SharedQuery, Influence> sharedRows = new HashMap<>();

  /** For WITH queries, whose variables stand for other rows there than on a route through them. */
  private final Influences shared;

  Influences(NewFiles files) {
    this(files, new Influences(files, null));
  }

  private Influences(NewFiles files, @Nullable Influences shared) {
    this.files = files;
    this.shared = shared == null ? this : shared;
  }

  void set(Variable variable, Influence influence) {
    variables.put(variable, influence);
  }

  void add(Collection<Variable> some, Influence more) {
    some.forEach(variable -> set(variable, of(variable).and(more)));
  }

  void define(Assignment one) {
    set(one.variable(), of(one.value()));
    spell(one.value()).ifPresent(term -> spelled.put(one.variable(), term));
    if (one.value() instanceof Variable same && copyNumbers.contains(same)) {
      copyNumbers.add(one.variable());
    }
  }

  Influence of(Collection<? extends Term> terms) {
    return terms.stream().map(this::of).reduce(Influence.NONE, Influence::and);
  }

  Influence of(Term term) {
    return switch (term) {
      case Variable variable -> variables.getOrDefault(variable, Influence.of(Trait.OUTER_ROW));
      case Term.Literal _, Term.ModelError _ -> of(term.arguments());
      case Term.Subquery subquery -> ofRows(subquery.query()).and(of(subquery.value()));
      case Term.Let let -> {
        define(new Assignment(let.variable(), let.value()));
        yield of(let.body());
      }
      case Term.ModelAnswer call -> {
        Influence asked = of(call.arguments()).with(Trait.ANSWER);
        yield files.isStored(call) ? asked : asked.with(Trait.DRAW);
      }
      case Term.Call call -> ofCall(call);
      case Term.Special _ -> keyed(term, of(term.arguments()));
    };
  }

  /** As {@link #of}, with the needs of its unused parts too, which a query of it must meet. */
  Influence ofWhole(Term term) {
    return of(term).and(of(Terms.variables(term)).needs());
  }

  private Influence ofCall(Term.Call call) {
    List<Influence> parts = call.arguments().stream().map(this::of).toList();
    Influence all = parts.stream().reduce(Influence.NONE, Influence::and);
    if (keepsFirstCopy(call)) {
      return all.withoutPath().with(Trait.CONTENT);
    }
    if (call.function().matches("[<>]=?") && all.has(Trait.PATH)) {
      all = all.with(Trait.ORDER);
      if (all.ranks().isEmpty() && parts.stream().allMatch(part -> part.has(Trait.PATH))) {
        all =
            all.and(
                ranking(
                    Collections.min(parts, Comparator.comparingInt(part -> part.keys().size()))));
      }
    }
    if (Equality.COMPARISONS.contains(call.function())
        && all.has(Trait.PATH)
        && parts.stream().anyMatch(part -> part.has(Trait.TARGET) && !part.has(Trait.PATH))) {
      return all.without(Trait.PATH).with(Trait.STORED_PATH);
    }
    return Terms.isVolatileFunction(call) ? all.with(Trait.DRAW) : keyed(call, all);
  }

  /** The others are then rejected as duplicates, even if their paths chose the one to keep. */
  private boolean keepsFirstCopy(Term.Call call) {
    return call.function().matches("<|<?=")
        && call.arguments().getFirst() instanceof Variable number
        && copyNumbers.contains(number)
        && is(call.function().equals("<") ? 2 : 1, call.arguments().getLast());
  }

  private static boolean is(long number, Term term) {
    return Logic.is(term, Expr.Form.CAST)
        ? is(number, term.arguments().getFirst())
        : term instanceof Term.Literal(_, Long value) && value == number;
  }

  /** What is read out of a path's text takes its place as a key, since it may sort otherwise. */
  private Influence keyed(Term term, Influence parts) {
    boolean readsText =
        !parts.keys().isEmpty()
            && parts.keys().stream().allMatch(key -> Equality.isText(key.type()))
            && !term.type().equals(SqlType.BOOLEAN);
    if (readsText
        && Logic.is(term, Expr.Form.CASE)
        && term.arguments().get(1) instanceof Term.Literal) {
      // A preference among kinds is no order in time.
      return parts.withKeys(Set.of());
    }
    return readsText ? spell(term).map(key -> parts.withKeys(Set.of(key))).orElse(parts) : parts;
  }

  boolean isGivenByPath(Variable variable) {
    return spelled.containsKey(variable);
  }

  private Optional<Term> spell(Term term) {
    return Terms.hasSubquery(term)
            || Terms.hasCalls(term)
            || !spelled.keySet().containsAll(Terms.variables(term))
        ? Optional.empty()
        : Terms.inline(term, spelled);
  }

  /** What decides which rows a relation has. It also notes the influence of its variables. */
  Influence ofRows(Rel rel) {
    if (rel instanceof Rel.Recursive recursive) {
      set(recursive.round(), Influence.NONE);
    }
    Influence inputs = Influence.NONE;
    for (Rel input : Rels.inputs(rel)) {
      inputs = inputs.and(ofRows(input));
    }
    return inputs.and(ofNode(rel));
  }

  private Influence ofNode(Rel node) {
    switch (node) {
      case Rel.Scan scan -> {
        return ofScan(scan);
      }
      case Rel.Shared reader -> {
        return ofReader(reader);
      }
      case Rel.Compute compute -> compute.assignments().forEach(this::define);
      case Rel.Window window -> defineCalls(window);
      case Rel.Aggregate aggregate -> {
        aggregate.keys().forEach(this::define);
        defineCalls(aggregate);
        return of(aggregate.keyValues());
      }
      case Rel.SetOperation set -> {
        for (int i = 0; i < set.variables().size(); i++) {
          int column = i;
          set(
              set.variables().get(i),
              of(Lists.transform(set.branches(), branch -> branch.outputs().get(column))));
        }
        return set.kind() == Rel.SetKind.UNION_ALL ? Influence.NONE : of(set.variables());
      }
      case Rel.Limit limit -> {
        return ranking(Rels.order(limit)).with(Trait.LIMIT);
      }

      default -> {
        Influence all = of(Rels.terms(node));
        Rels.defined(node).forEach(variable -> set(variable, all));
        return all;
      }
    }
    return Influence.NONE;
  }

  private Influence ofScan(Rel.Scan scan) {
    Influence rows =
        switch (scan.source()) {
          case ScanSource.Files _ ->
              files.areReadBy(scan) ? Influence.of(Trait.OTHER_FILES) : Influence.NONE;
          case ScanSource.Table table ->
              table.equals(files.target()) ? Influence.of(Trait.TARGET) : Influence.NONE;
          case ScanSource.Remote _, ScanSource.Coordinator _ -> Influence.of(Trait.UNPINNED);
        };
    defineColumns(scan, rows, rows);
    return rows;
  }

  void defineColumns(Rel.Scan scan, Influence inPath, Influence others) {
    Map<Integer, Variable> paths = files.areReadBy(scan) ? files.pathColumns() : Map.of();
    Streams.forEachPair(
        scan.variables().stream(),
        scan.positions().stream(),
        (variable, position) -> {
          if (paths.get(position) instanceof Variable column) {
            set(variable, inPath.with(Trait.PATH).withKeys(Set.of(column)));
            spelled.put(variable, column);
          } else {
            set(variable, others);
          }
        });
  }

  private Influence ofReader(Rel.Shared reader) {
    Influence rows = shared.sharedRows.get(reader.query());
    if (rows == null) {
      rows = shared.ofRows(reader.query().rel());
      shared.sharedRows.put(reader.query(), rows);
    }
    Streams.forEachPair(
        reader.variables().stream(),
        reader.columns().stream(),
        (variable, column) -> {
          set(variable, shared.of(column));
          shared.spell(column).ifPresent(term -> spelled.put(variable, term));
        });
    return rows;
  }

  void defineCalls(Rel.Window window) {
    for (Rel.WindowValue call : window.calls()) {
      set(
          call.variable(),
          ofGroup(
              window.partitionBy(),
              call.function(),
              call.arguments(),
              call.filter(),
              window.orderBy()));
      if (call.function().equals("row_number") && of(window.partitionBy()).has(Trait.OWN_ROWS)) {
        copyNumbers.add(call.variable());
      }
    }
  }

  void defineCalls(Rel.Aggregate aggregate) {
    for (Rel.AggregateValue call : aggregate.calls()) {
      set(
          call.variable(),
          ofGroup(
              aggregate.keyValues(),
              call.function(),
              call.arguments(),
              call.filter(),
              call.orderBy()));
      if (call.function().equals(EstimateCall.AGGREGATE)) {
        add(List.of(call.variable()), Influence.of(Trait.DRAW));
      }
    }
  }

  /** A path that only divides a group further, or breaks its ties, does not decide its value. */
  private Influence ofGroup(
      List<Term> keys,
      String function,
      List<Term> arguments,
      @Nullable Term filter,
      List<Ordering> order) {
    Influence value = of(arguments).and(filter == null ? Influence.NONE : of(filter));
    boolean breaksTies = value.has(Trait.CONTENT);
    if (function.matches("min|max")) {
      value =
          value.and(ranking(of(arguments), function.equals("max") ? Trait.GREATEST : Trait.LEAST));
    } else if (!breaksTies) {
      value =
          value.and(ranking(order.stream().filter(one -> !keys.contains(one.value())).toList()));
    }
    for (Ordering ordering : order) {
      Influence key = of(ordering.value());
      value = value.and(breaksTies ? key.withoutPath() : key);
      breaksTies |= key.has(Trait.CONTENT);
    }
    Influence group = of(keys);
    return value.and(group.has(Trait.CONTENT) ? group.withoutPath() : group.withKeys(Set.of()));
  }

  /** The keys after one that no path gives only break its ties. */
  private Influence ranking(List<Ordering> order) {
    Influence all = Influence.NONE;
    for (Ordering ordering : order) {
      Influence next =
          ranking(of(ordering.value()), ordering.descending() ? Trait.DESCENDING : Trait.LEAST);
      all = all.and(next);
      if (next.ranks().isEmpty()) {
        break;
      }
    }
    return all;
  }

  private Influence ranking(Influence value, Trait... withoutKeys) {
    if (value.keys().isEmpty()) {
      return Influence.of(withoutKeys);
    }
    Collection<Variable> columns = new TreeMap<>(files.pathColumns()).values();
    Comparator<Term> outerFolderFirst =
        Comparator.comparing(key -> Iterables.indexOf(columns, Terms.variables(key)::contains));
    return Influence.NONE.withRanks(
        ImmutableSet.copyOf(ImmutableList.sortedCopyOf(outerFolderFirst, value.keys())));
  }
}
