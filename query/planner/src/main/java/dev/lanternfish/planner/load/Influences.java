package dev.lanternfish.planner.load;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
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
import dev.lanternfish.planner.load.Pick.End;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Influence} of terms and relations from that of their variables. */
final class Influences {
  /**
   * Where a term stands.
   *
   * @param outer the variables that its subquery takes from outside
   * @param negated whether it is under a NOT within that subquery
   */
  private record Place(Set<Variable> outer, boolean negated) {
    boolean isOuter(Term term) {
      return Terms.uses(term, outer) && outer.containsAll(Terms.variables(term));
    }
  }

  /** A call of a window or an aggregate. */
  private record Summary(
      List<Term> keys,
      String function,
      List<Term> arguments,
      @Nullable Term filter,
      List<Ordering> order) {}

  private static final String TIME_NAME =
      "(.*_)?(year|month|week|day|hour|minute|date|dt|time|timestamp|ts|at)";

  private final NewFiles files;
  private final Map<Variable, Influence> variables = new HashMap<>();

  /** The variables that a path alone gives. */
  private final Set<Variable> givenByPath = new HashSet<>();

  /** Those that number the route's rows that agree in some value. */
  private final Set<Variable> copyNumbers = new HashSet<>();

  private final Map<SharedQuery, Influence> sharedRows = new HashMap<>();

  /** For WITH queries, whose variables stand for other rows there than on a route through them. */
  private final Influences shared;

  private Place place = new Place(Set.of(), false);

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
    if (isGivenByPath(one.value())) {
      givenByPath.add(one.variable());
    }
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
      case Term.Literal _, Term.ModelError _ -> computed(term, parts(term));
      case Term.Subquery subquery ->
          at(new Place(Terms.variables(subquery), false), () -> ofSubquery(subquery));
      case Term.Let let -> {
        define(new Assignment(let.variable(), let.value()));
        yield of(let.body());
      }
      case Term.ModelAnswer call -> {
        Influence asked =
            of(call.arguments())
                .without(Trait.LIST, Trait.BOUND)
                .and(Trends.UNKNOWN)
                .with(Trait.ANSWER);
        yield files.isStored(call) ? asked : asked.with(Trait.DRAW);
      }
      case Term.Call call -> ofCall(call);
      case Term.Special _ ->
          at(
              new Place(place.outer, place.negated != Logic.is(term, Expr.Form.NOT)),
              () -> {
                Influence all = computed(term, parts(term));
                return isInequality(term) ? Picks.withoutEither(all) : all;
              });
    };
  }

  /** As {@link #of}, with the needs of its unused parts too, which a query of it must meet. */
  Influence ofWhole(Term term) {
    return of(term).and(of(Terms.variables(term)).needs());
  }

  private Influence at(Place inner, Supplier<Influence> find) {
    Place before = place;
    place = inner;
    Influence found = find.get();
    place = before;
    return found;
  }

  /** Whether a term spells {@code <>} otherwise. */
  private boolean isInequality(Term term) {
    return Logic.is(term, Expr.Form.NOT)
        ? isEquality(term.arguments().getFirst())
        : Logic.is(term, Expr.Form.IS_DISTINCT_FROM) && !place.negated;
  }

  /** With a subquery of one row, IN is one too. */
  private static boolean isEquality(Term term) {
    return term instanceof Term.Subquery one
        ? Rels.hasExactlyOneRow(one.query()) && isEquality(one.value())
        : term instanceof Term.Call call && call.function().equals("=");
  }

  private List<Influence> parts(Term term) {
    return term.arguments().stream().map(this::of).toList();
  }

  private static Influence computed(Term term, List<Influence> parts) {
    Influence all =
        Influence.all(parts).without(Trait.RISING, Trait.FALLING).and(Trends.of(term, parts));
    boolean isClock = term instanceof Term.Call && parts.isEmpty();
    if (isTime(term) && (isClock || (all.has(Trait.PATH) && !all.has(Trait.CONTENT)))) {
      all = all.with(Trait.TIME);
    }
    if (isClock && isTime(term) && !term.type().equals(SqlType.DATE) && !Terms.isVolatile(term)) {
      all = all.with(Trait.NOW);
    }
    return Trends.isQuantity(term) && !all.isOfFiles() ? all.with(Trait.BOUND) : all;
  }

  private static boolean isTime(Term term) {
    return Category.of(term.type()) == Category.DATETIME;
  }

  private Influence ofSubquery(Term.Subquery subquery) {
    Influence rows = ofRows(subquery.query());
    Influence all = overRows(rows).and(of(subquery.value()));
    Set<Variable> outer = Rels.free(subquery.query());
    if (!rows.has(Trait.OTHER_FILES)) {
      return outer.isEmpty() && !rows.has(Trait.TARGET) ? all.with(Trait.LIST) : all;
    }
    if (subquery.kind() == Term.Subquery.Kind.ARRAY) {
      all = all.and(Picks.ofRanking(keys(Rels.order(subquery.query())), false));
    }
    if (isGivenByPath(subquery.value()) && !Terms.variables(subquery.value()).isEmpty()) {
      all = all.mapPicks(Pick::ofFiles);
    }
    return of(outer).has(Trait.FIELD) ? all.mapPicks(Pick::forEachKey).with(Trait.FIELD) : all;
  }

  private Influence ofCall(Term.Call call) {
    List<Influence> parts =
        Equality.COMPARISONS.contains(call.function()) ? sides(call) : parts(call);
    Influence all = computed(call, parts);
    if (keepsFirstCopy(call)) {
      return all.withoutPath().with(Trait.CONTENT);
    }
    if (call.function().matches("-|=|[<>]=?")) {
      all = all.and(Picks.fromTheEnd(parts.getFirst(), parts.getLast()));
    }
    if (call.function().equals("=")) {
      all = all.and(Picks.fromTheEnd(parts.getLast(), parts.getFirst()));
    }
    if (call.function().matches("[<>]=?")
        && (place.negated ? parts.getFirst() : parts.getLast()).has(Trait.NOW)
        && (all.has(Trait.FIELD) || !all.has(Trait.PATH))) {
      all = all.with(Trait.DUE);
    }
    if (call.function().matches("[<>]=?") && all.has(Trait.PATH)) {
      all = all.with(Trait.TIME);
    }
    if (Equality.COMPARISONS.contains(call.function())
        && all.has(Trait.PATH)
        && parts.stream().anyMatch(part -> part.has(Trait.TARGET) && !part.has(Trait.PATH))) {
      return all.without(Trait.PATH).with(Trait.STORED_PATH);
    }
    return Terms.isVolatileFunction(call) ? all.with(Trait.DRAW).and(Trends.UNKNOWN) : all;
  }

  /** The sides of a comparison, with only the picks that it makes. */
  private List<Influence> sides(Term.Call call) {
    boolean descends = call.function().startsWith(">");
    List<Term> terms = descends ? call.arguments().reversed() : call.arguments();
    List<Influence> sides = terms.stream().map(this::of).toList();
    if (call.function().matches("[<>]=?")
        && !place.negated
        && !sides.stream().allMatch(Influence::isOfFiles)) {
      sides =
          List.of(
              withoutHolding(terms.getFirst(), 1, sides.getFirst()),
              withoutHolding(terms.getLast(), 0, sides.getLast()));
    }
    if (call.function().equals("<>") || !sides.stream().allMatch(Influence::isOfFiles)) {
      // A rank or a difference picks by itself, but an extreme only where files must match it.
      return sides.stream()
          .map(side -> side.trend().equals(Trends.UNKNOWN) ? side : Picks.withoutEither(side))
          .toList();
    }
    if (call.function().equals("=")) {
      return sides;
    }
    Influence lesser = sides.getFirst();
    Influence greater = sides.getLast();
    boolean rivalIsLess = place.isOuter(terms.getLast());
    if (!Influence.all(sides).picks().stream().allMatch(Pick::isForEachKey)) {
      return List.of(Picks.without(End.LEAST, lesser), Picks.without(End.GREATEST, greater));
    }
    if (rivalIsLess == place.isOuter(terms.getFirst())) {
      return List.of(lesser, greater.with(Trait.UNDIRECTED));
    }
    // If a repeat lets in more files, it is because a rival that passed this test has gone.
    End wins = rivalIsLess != place.negated ? End.LEAST : End.GREATEST;
    Influence pick = Picks.ofRanking(List.of(new Picks.Key(lesser.and(greater), wins)), false);
    return List.of(lesser, greater.and(pick));
  }

  /**
   * {@code max(day) - day >= 1} holds the newest back, as {@code day < max(day)} does.
   *
   * @param helping the operand of a difference that passes the test by being great
   */
  private Influence withoutHolding(Term side, int helping, Influence whole) {
    if (!(side instanceof Term.Call call
        && call.function().equals("-")
        && call.arguments().size() == 2)) {
      return whole;
    }
    List<Influence> operands = parts(call);
    Set<Pick> others = operands.get(1 - helping).picks();
    return operands.get(helping).trend().equals(Influence.of(Trait.RISING))
        ? whole.keepPicks(pick -> pick.end() == End.LEAST || others.contains(pick))
        : whole;
  }

  /** The others are then rejected as duplicates, even if their paths chose the one to keep. */
  private boolean keepsFirstCopy(Term.Call call) {
    if (!call.function().matches("[<>]=?|=")) {
      return false;
    }
    boolean isMirrored =
        call.function().startsWith(">")
            || (call.function().equals("=") && is(1, call.arguments().getFirst()));
    List<Term> sides = isMirrored ? call.arguments().reversed() : call.arguments();
    return sides.getFirst() instanceof Variable number
        && copyNumbers.contains(number)
        && is(call.function().endsWith("=") ? 1 : 2, sides.getLast());
  }

  private static boolean is(long number, Term term) {
    return Logic.is(term, Expr.Form.CAST)
        ? is(number, term.arguments().getFirst())
        : term instanceof Term.Literal(_, Long value) && value == number;
  }

  boolean isGivenByPath(Term term) {
    return !Terms.hasSubquery(term)
        && !Terms.hasCalls(term)
        && !Terms.isVolatile(term)
        && givenByPath.containsAll(Terms.variables(term));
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
    return inputs.and(ofNode(rel, inputs.has(Trait.OTHER_FILES)).asCause());
  }

  private Influence ofNode(Rel node, boolean readsFiles) {
    switch (node) {
      case Rel.Scan scan -> {
        return ofScan(scan);
      }
      case Rel.Shared reader -> {
        return ofReader(reader);
      }
      case Rel.Compute compute -> compute.assignments().forEach(this::define);
      case Rel.Window window -> defineCalls(window, readsFiles);
      case Rel.Aggregate aggregate -> {
        aggregate.keys().forEach(this::define);
        defineCalls(aggregate, readsFiles && !hasOnlyTies(aggregate.input()));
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
      case Rel.Sort _ -> {
        return of(Rels.terms(node)).withoutPicks();
      }
      case Rel.Limit limit -> {
        return readsFiles && !(limit.count() == 1 && hasOnlyTies(limit.input()))
            ? Picks.ofLimit(keys(NewFiles.writtenOrder(limit)))
            : Influence.NONE;
      }
      default -> {
        Influence all = of(Rels.terms(node));
        Rels.defined(node).forEach(variable -> set(variable, all.with(Trait.RISING)));
        return all;
      }
    }
    return Influence.NONE;
  }

  /** Whether the rows all equal one extreme of the files, so that taking one only breaks a tie. */
  private boolean hasOnlyTies(Rel rel) {
    return switch (rel) {
      case Rel.Sort _, Rel.Compute _ -> hasOnlyTies(((Rel.Unary) rel).input());
      case Rel.Filter filter ->
          Logic.conjuncts(filter.condition()).stream()
              .filter(Influences::isEquality)
              .flatMap(test -> Trail.append(test.arguments(), test).stream())
              .anyMatch(
                  side ->
                      side instanceof Term.Subquery extreme
                          && Rels.free(extreme.query()).isEmpty()
                          && !of(extreme.value()).picks().isEmpty());
      default -> false;
    };
  }

  private Influence ofScan(Rel.Scan scan) {
    Influence rows =
        switch (scan.source()) {
          case ScanSource.Files _ ->
              files.areReadBy(scan)
                  ? Influence.of(Trait.OTHER_FILES, Trait.FIELD)
                  : Influence.of(Trait.LIST);
          case ScanSource.Table table ->
              Influence.of(table.equals(files.target()) ? Trait.TARGET : Trait.LIST);
          case ScanSource.Remote _, ScanSource.Coordinator _ ->
              Influence.of(Trait.UNPINNED, Trait.LIST);
        };
    defineColumns(scan, rows.asCause(), rows);
    return rows;
  }

  void defineColumns(Rel.Scan scan, Influence inPath, Influence others) {
    Set<Integer> paths = files.areReadBy(scan) ? files.pathColumns() : Set.of();
    Streams.forEachPair(
        scan.variables().stream(),
        scan.positions().stream(),
        (variable, position) -> {
          if (paths.contains(position)) {
            Influence path = inPath.and(Influence.of(Trait.PATH, Trait.RISING));
            if (scan.source().columns().get(position).name().equals("filename")) {
              path = path.with(Trait.FILENAME);
            }
            set(variable, isTime(variable) ? path.with(Trait.TIME) : path);
            givenByPath.add(variable);
          } else {
            set(variable, others.with(Trait.RISING));
          }
          if (files.areReadBy(scan)
              && scan.source().columns().get(position).name().matches(TIME_NAME)) {
            add(List.of(variable), Influence.of(Trait.NAMED_TIME));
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
          if (shared.isGivenByPath(column)) {
            givenByPath.add(variable);
          }
        });
    return rows;
  }

  /**
   * @param picks whether its calls can choose among the new files
   */
  void defineCalls(Rel.Window window, boolean picks) {
    for (Rel.WindowValue call : window.calls()) {
      var summary =
          new Summary(
              window.partitionBy(),
              call.function(),
              call.arguments(),
              call.filter(),
              window.orderBy());
      Influence value = ofGroup(summary, picks);
      if (!call.function().matches("(first|last)_value") && !window.orderBy().isEmpty()) {
        Influence row =
            of(Lists.transform(window.orderBy(), Ordering::value)).and(of(call.arguments()));
        value = value.and(row.only(Trait.FIELD));
      }
      set(call.variable(), value);
      if (call.function().equals("row_number") && of(window.partitionBy()).has(Trait.OWN_ROWS)) {
        copyNumbers.add(call.variable());
      }
    }
  }

  void defineCalls(Rel.Aggregate aggregate, boolean picks) {
    for (Rel.AggregateValue call : aggregate.calls()) {
      var summary =
          new Summary(
              aggregate.keyValues(),
              call.function(),
              call.arguments(),
              call.filter(),
              call.orderBy());
      set(call.variable(), ofGroup(summary, picks));
      if (call.function().equals(EstimateCall.AGGREGATE)) {
        add(List.of(call.variable()), Influence.of(Trait.DRAW));
      }
    }
  }

  /** A path that only divides a group further, or breaks its ties, does not decide its value. */
  private Influence ofGroup(Summary call, boolean picks) {
    Influence arguments = of(call.arguments);
    Influence value = arguments.and(call.filter == null ? Influence.NONE : of(call.filter));
    boolean breaksTies = value.has(Trait.CONTENT);
    for (Ordering ordering : call.order) {
      Influence key = of(ordering.value());
      value = value.and(breaksTies ? key.withoutPath() : key);
      breaksTies |= key.has(Trait.CONTENT);
    }
    Influence group = of(call.keys).without(Trait.FILENAME);
    value = value.and(group.has(Trait.CONTENT) ? group.withoutPath() : group.without(Trait.TIME));
    if (picks && !call.function.matches("bool_or|bool_and|every")) {
      Influence pick = Picks.ofRanking(ranking(call), group.has(Trait.FIELD));
      if (group.has(Trait.FIELD) && !group.has(Trait.PATH) && !arguments.has(Trait.FIELD)) {
        // A test of a path can then only be about the file that was picked.
        pick = pick.mapPicks(one -> new Pick(one.end(), Pick.Among.COPIES));
      }
      value =
          value.withoutPicks().and(arguments.has(Trait.FIELD) ? pick.mapPicks(Pick::ofRows) : pick);
    }
    boolean keepsOrder = call.function.matches("min|max|avg|(first|last|any)_value");
    return overRows(value).asCause().and(keepsOrder ? arguments.trend() : Trends.UNKNOWN);
  }

  private static Influence overRows(Influence rows) {
    return rows.has(Trait.DUE) ? rows.with(Trait.DUE_ROWS) : rows;
  }

  private List<Picks.Key> ranking(Summary call) {
    List<Picks.Key> order =
        keys(call.order.stream().filter(one -> !call.keys.contains(one.value())).toList());
    return switch (call.function) {
      case "min" -> List.of(key(call.arguments.getFirst(), End.LEAST));
      case "max" -> List.of(key(call.arguments.getFirst(), End.GREATEST));
      case "last_value", "lead" ->
          Lists.transform(order, key -> new Picks.Key(key.value(), key.first().opposite()));
      case "row_number", "rank", "dense_rank", "first_value", "lag", "count", "sum", "array_agg" ->
          order;
      default -> List.of();
    };
  }

  private List<Picks.Key> keys(List<Ordering> order) {
    return order.stream()
        .map(one -> key(one.value(), one.descending() ? End.GREATEST : End.LEAST))
        .toList();
  }

  private Picks.Key key(Term value, End first) {
    Influence all = isTime(value) ? of(value).with(Trait.TIME) : of(value);
    return new Picks.Key(
        value.type().equals(SqlType.BOOLEAN) ? all.without(Trait.RISING, Trait.FALLING) : all,
        first);
  }
}
