package dev.lanternfish.planner.keys;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.keys.CallKeys.OuterRow;
import dev.lanternfish.planner.keys.KeyedRelation.Part;
import dev.lanternfish.planner.rewrite.NarrowShared;
import dev.lanternfish.planner.subquery.Decorrelate;
import dev.lanternfish.planner.subquery.Decorrelate.Form;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Gives each random call one more argument: a digest of its number in the statement's text and of
 * its row's origin. The call is then a function of its arguments, so a replay, a resumed job and a
 * view's next refresh all find the answer that was paid for.
 *
 * <pre>
 * Compute ai(t.body)        Compute ai(t.body, digest(1, t.file, t.position, n.file, n.position))
 *   Join                      Join
 *     tickets t                 tickets t, with each row's identity
 *     notes n                   notes n, with each row's identity
 * </pre>
 *
 * It runs once subqueries are joins, and before any rule that depends on statistics. Views keep
 * answers under these keys for ever, so a query's keys must never change.
 */
public final class KeyRandomAnswers {
  /** Whether the keys must hold in later runs too, as in a job or a materialized view. */
  private final boolean lasting;

  /** By a shared query and a reader's arguments. The last columns of each are its rows' origin. */
  private final Map<List<Object>, SharedQuery> sharedQueries = new HashMap<>();

  /** By the round of each recursion whose rows are traced, the positions of their origin. */
  private final Map<Term, List<Integer>> originInRound = new HashMap<>();

  private final Map<Term, List<Variable>> columnsOfRound = new HashMap<>();

  private KeyRandomAnswers(boolean lasting) {
    this.lasting = lasting;
  }

  public static Rel apply(Rel rel, List<Variable> outputs, boolean job) {
    if (!anyRandomCall(rel, _ -> true)) {
      return rel;
    }
    var rule = new KeyRandomAnswers(job || anyRandomCall(rel, call -> call.model().isOfView()));
    return NarrowShared.columns(rule.key(rel, false, List.of()).rel(), outputs);
  }

  private static boolean anyRandomCall(Rel rel, Predicate<Term.ModelAnswer> test) {
    return SharedQueries.nodes(rel).stream()
        .flatMap(node -> Rels.terms(node).stream())
        .anyMatch(
            term ->
                Terms.anyPart(
                    term,
                    part ->
                        part instanceof Term.ModelAnswer call
                            && call.isRandom()
                            && test.test(call)));
  }

  /**
   * @param traced whether a node above needs the rows' origin
   */
  private KeyedRelation key(Rel rel, boolean traced, List<OuterRow> outer) {
    if (traced && hasNoPlaces(rel)) {
      return lasting ? byContents(rel) : forThisRun(rel);
    }
    boolean asks = Rels.terms(rel).stream().anyMatch(Terms::takesRandomAnswer);
    return switch (rel) {
      case Rel.Scan scan when traced -> ofScan(scan);
      case Rel.Rows list when traced && list.rows().size() > 1 -> of(RowOrigins.numbered(list));
      case Rel.LastRound last when traced -> ofLastRound(last);
      case Rel.Scan _, Rel.Rows _, Rel.LastRound _ -> KeyedRelation.of(rel, List.of());
      case Rel.Shared reader -> ofReader(reader, outer);
      case Rel.Recursive recursive -> ofRecursion(recursive, traced, outer);
      case Rel.SetOperation union -> ofUnion(union, traced, outer);
      case Rel.Join join -> ofJoin(join, traced, asks, outer);
      case Rel.Unary node -> {
        boolean passesOrigin = !(node instanceof Rel.Aggregate) || differsByRound(node);
        KeyedRelation input = key(node.input(), asks || (traced && passesOrigin), outer);
        var keys =
            new CallKeys(Rels.withInput(node, input.rel()), input.parts(), outer, input.calls());
        Rel keyed = asks ? keys.keyed(List.of()) : Rels.withInput(node, input.rel());
        yield above(keyed, input, keys.calls(), traced);
      }
    };
  }

  private KeyedRelation above(
      Rel node, KeyedRelation input, Map<Term, Term> calls, boolean traced) {
    return switch (node) {
      case Rel.Filter _ -> new KeyedRelation(node, input.parts(), calls);
      case Rel.Aggregate groups -> ofGroups(groups, input, traced);
      case Rel.Expand expand ->
          KeyedRelation.of(node, plus(input.origin(), expand.setIndex()), calls);
      case Rel.Generate generate when traced -> {
        Variable ordinal =
            generate.ordinal() == null
                ? new Variable("position", SqlType.BIGINT)
                : generate.ordinal();
        yield KeyedRelation.of(
            new Rel.Generate(generate.input(), generate.functions(), ordinal, generate.outer()),
            plus(input.origin(), ordinal),
            calls);
      }
      default -> KeyedRelation.of(node, input.origin(), calls);
    };
  }

  private static KeyedRelation ofScan(Rel.Scan scan) {
    RowOrigins.Traced rows = RowOrigins.identified(scan);
    Term file = new Term.Call("text_hash", List.of(rows.keys().getFirst()), SqlType.BIGINT);
    return KeyedRelation.of(rows.rel(), List.of(file, rows.keys().getLast()));
  }

  /** The same rows with their origin in variables, so that a join copies no file's name. */
  private static KeyedRelation computed(KeyedRelation side) {
    if (side.parts().size() > 1 || side.origin().stream().allMatch(Variable.class::isInstance)) {
      return side;
    }
    List<Assignment> values = new ArrayList<>();
    List<Term> origin = new ArrayList<>();
    for (Term term : side.origin()) {
      if (term instanceof Variable) {
        origin.add(term);
      } else {
        values.add(Assignment.of("origin", term));
        origin.add(values.getLast().variable());
      }
    }
    return KeyedRelation.of(new Rel.Compute(side.rel(), values), origin, side.calls());
  }

  /**
   * Another database's rows, or a system table's. Filters and LIMITs stay on the scan, so that the
   * other database applies them.
   */
  private static boolean hasNoPlaces(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan ->
          scan.source() instanceof ScanSource.Remote
              || scan.source() instanceof ScanSource.Coordinator;
      case Rel.Filter filter ->
          !Terms.hasCalls(filter.condition())
              && hasNoPlaces(filter.input())
              && Rels.free(filter).isEmpty();
      case Rel.Limit limit -> hasNoPlaces(limit.input());
      default -> false;
    };
  }

  /** It takes a sort, which a statement that is never run again can do without. */
  private static KeyedRelation byContents(Rel rel) {
    return of(RowOrigins.byContents(rel));
  }

  private static KeyedRelation forThisRun(Rel rel) {
    var id = new Variable("row", SqlType.BYTEA);
    return KeyedRelation.of(new Rel.Numbered(rel, id), List.of(id));
  }

  private static KeyedRelation of(RowOrigins.Traced rows) {
    return KeyedRelation.of(rows.rel(), rows.keys());
  }

  /** A group is known by its keys. In a recursion, the same keys may come again in later rounds. */
  private KeyedRelation ofGroups(Rel.Aggregate groups, KeyedRelation input, boolean traced) {
    List<Term> keys = groups.keys().stream().map(key -> valueOf(key.variable())).toList();
    if (!traced || !differsByRound(groups)) {
      return KeyedRelation.of(groups, keys);
    }
    Term member = new Term.Call("md5", List.of(RowOrigins.digestOf(input.origin())), SqlType.TEXT);
    var first =
        new Rel.AggregateValue(
            new Variable("origin", SqlType.TEXT), "min", List.of(member), false, null, List.of());
    return KeyedRelation.of(
        new Rel.Aggregate(groups.input(), groups.keys(), plus(groups.calls(), first)),
        List.of(first.variable()));
  }

  /** A group may show 1.0 in one run and 1.00 in the next. */
  private static Term valueOf(Variable key) {
    return key.type().kind() == Kind.NUMERIC
        ? new Term.Call("trim_scale", List.of(key), SqlType.NUMERIC)
        : key;
  }

  private boolean differsByRound(Rel rel) {
    return !originInRound.isEmpty()
        && !Collections.disjoint(Rels.free(rel), originInRound.keySet());
  }

  private KeyedRelation ofJoin(Rel.Join join, boolean traced, boolean asks, List<OuterRow> outer) {
    boolean lateral = Rels.isLateral(join);
    boolean hasPairs = join.kind().putsOutPairs() && join.kind() != JoinKind.SINGLE;
    KeyedRelation left =
        key(
            join.left(),
            traced || asks || (lateral && anyRandomCall(join.right(), _ -> true)),
            outer);
    if (join.kind() == JoinKind.FULL && (traced || asks)) {
      left = marked(left);
    }
    Form form = lateral ? Decorrelate.formOf(join) : new Form.Joined(List.of());
    KeyedRelation right =
        key(
            join.right(),
            asks || (traced && hasPairs),
            lateral ? plus(outer, outerRow(join, left, form)) : outer);
    if (!lateral) {
      left = computed(left);
      right = computed(right);
    }
    Rel joined = Rels.rejoin(join, left.rel(), right.rel());
    List<Part> parts;
    if (!(form instanceof Form.Joined)) {
      parts = KeyedRelation.of(joined, concat(left.origin(), right.origin())).parts();
    } else if (join.kind() == JoinKind.INNER) {
      parts = concat(left.parts(), right.parts());
    } else {
      parts = List.of(whole(left), whole(right));
    }
    // Only a test of a side's call can repeat it above, and that must be about the same answer.
    Map<Term, Term> known = new HashMap<>(left.calls());
    if (hasPairs) {
      known.putAll(right.calls());
    }
    var keys = new CallKeys(joined, parts, outer, known);
    Rel keyed =
        asks ? keys.keyed(form instanceof Form.Joined(var links) ? links : List.of()) : joined;
    return join.kind() == JoinKind.INNER
        ? new KeyedRelation(keyed, parts, keys.calls())
        : KeyedRelation.of(keyed, hasPairs ? KeyedRelation.originOf(parts) : left.origin(), known);
  }

  private static Part whole(KeyedRelation rows) {
    return new Part(Rels.variables(rows.rel()), rows.origin());
  }

  private static OuterRow outerRow(Rel.Join join, KeyedRelation left, Form form) {
    return new OuterRow(
        whole(left), form, Sets.union(Rels.free(join.left()), Terms.variables(join.condition())));
  }

  /** Unmatched rows of both sides could otherwise have NULL in all of their origins. */
  private static KeyedRelation marked(KeyedRelation left) {
    Assignment mark = Assignment.of("present", Terms.bigint(0));
    return KeyedRelation.of(
        new Rel.Compute(left.rel(), List.of(mark)), plus(left.origin(), mark.variable()));
  }

  private KeyedRelation ofUnion(Rel.SetOperation union, boolean traced, List<OuterRow> outer) {
    // A branch that does not read the last round gives the same rows in every round.
    boolean repeats =
        differsByRound(union) && !Rels.inputs(union).stream().allMatch(this::differsByRound);
    if (!traced || repeats) {
      Rel keyed = Rels.mapInputs(union, branch -> key(branch, false, outer).rel());
      return traced ? forThisRun(keyed) : KeyedRelation.of(keyed, List.of());
    }
    List<KeyedRelation> inputs =
        Rels.inputs(union).stream().map(input -> key(input, true, outer)).toList();
    // The branches share columns: the nth value of a type in each one's origin goes in the same.
    Map<Slot, Variable> origin = new LinkedHashMap<>();
    List<Map<Slot, Term>> values = new ArrayList<>();
    for (KeyedRelation input : inputs) {
      values.add(bySlot(concat(List.of(Terms.bigint(values.size())), input.origin())));
      values
          .getLast()
          .keySet()
          .forEach(slot -> origin.computeIfAbsent(slot, _ -> new Variable("origin", slot.type)));
    }
    List<Query> branches = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Map<Slot, Term> own = values.get(i);
      List<Assignment> columns =
          origin.keySet().stream()
              .map(slot -> Assignment.of("origin", own.getOrDefault(slot, Terms.nullOf(slot.type))))
              .toList();
      branches.add(
          new Query(
              new Rel.Compute(inputs.get(i).rel(), columns),
              concat(
                  union.branches().get(i).outputs(),
                  Lists.transform(columns, Assignment::variable))));
    }
    List<Variable> added = List.copyOf(origin.values());
    return KeyedRelation.of(
        new Rel.SetOperation(union.kind(), branches, concat(union.variables(), added)), added);
  }

  private record Slot(SqlType type, long number) {}

  private static Map<Slot, Term> bySlot(List<Term> origin) {
    Map<Slot, Term> values = new LinkedHashMap<>();
    for (Term value : origin) {
      long earlier =
          values.keySet().stream().filter(slot -> slot.type.equals(value.type())).count();
      values.put(new Slot(value.type(), earlier), value);
    }
    return values;
  }

  /** The same query with one more output, a digest of its own number and its row's origin. */
  private Query withOrigin(Query query, int number, List<OuterRow> outer) {
    KeyedRelation rows = key(query.rel(), true, outer);
    var digest =
        new Assignment(newOrigin(), RowOrigins.digestOf(plus(rows.origin(), Terms.bigint(number))));
    return new Query(
        new Rel.Compute(rows.rel(), List.of(digest)), plus(query.outputs(), digest.variable()));
  }

  /** Under UNION the rows all differ. Otherwise each takes a digest of the rows that made it. */
  private KeyedRelation ofRecursion(Rel.Recursive recursive, boolean traced, List<OuterRow> outer) {
    boolean needsOrigin = traced || anyRandomCall(recursive.step().rel(), _ -> true);
    List<Variable> columns = recursive.variables();
    if (recursive.distinct() || !needsOrigin) {
      columnsOfRound.put(recursive.round(), columns);
      originInRound.put(recursive.round(), IntStream.range(0, columns.size()).boxed().toList());
      return KeyedRelation.of(
          Rels.mapInputs(recursive, input -> key(input, false, outer).rel()),
          columns.stream().map(KeyRandomAnswers::valueOf).toList());
    }
    List<Variable> wider = plus(columns, newOrigin());
    columnsOfRound.put(recursive.round(), wider);
    originInRound.put(recursive.round(), List.of(columns.size()));
    return KeyedRelation.of(
        new Rel.Recursive(
            withOrigin(recursive.start(), 0, outer),
            withOrigin(recursive.step(), 1, outer),
            wider,
            recursive.round(),
            recursive.repeat()),
        List.of(wider.getLast()));
  }

  private KeyedRelation ofLastRound(Rel.LastRound last) {
    List<Variable> columns = requireNonNull(columnsOfRound.get(last.round()));
    List<Integer> positions = requireNonNull(originInRound.get(last.round()));
    List<Variable> origin = positions.stream().map(each -> columns.get(each).fresh()).toList();
    return KeyedRelation.of(
        new Rel.LastRound(
            last.round(), concat(last.variables(), origin), concat(last.positions(), positions)),
        origin.stream().map(KeyRandomAnswers::valueOf).toList());
  }

  /** Every shared query gets the columns of its origin, since a later reader may need them. */
  private KeyedRelation ofReader(Rel.Shared reader, List<OuterRow> outer) {
    List<Object> rows = List.of(reader.query(), reader.arguments());
    List<Variable> columns = reader.query().columns();
    if (!sharedQueries.containsKey(rows)) {
      KeyedRelation keyed =
          key(Sharing.rowsOf(reader), true, reader.arguments().isEmpty() ? List.of() : outer);
      List<Assignment> origin =
          keyed.origin().stream().map(value -> Assignment.of("origin", value)).toList();
      Rel rel = Rels.compute(keyed.rel(), origin);
      sharedQueries.put(
          rows,
          new SharedQuery(
              rel,
              concat(columns, Lists.transform(origin, Assignment::variable)),
              List.copyOf(Rels.free(rel))));
    }
    SharedQuery query = requireNonNull(sharedQueries.get(rows));
    List<Variable> added = query.columns().subList(columns.size(), query.columns().size());
    List<Variable> origin = added.stream().map(Variable::fresh).toList();
    return KeyedRelation.of(
        new Rel.Shared(
            query,
            concat(reader.variables(), origin),
            concat(reader.columns(), added),
            List.copyOf(query.parameters())),
        origin);
  }

  private static Variable newOrigin() {
    return new Variable("origin", SqlType.BYTEA);
  }

  private static <T> List<T> plus(List<? extends T> items, T last) {
    return concat(items, List.of(last));
  }

  private static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return ImmutableList.copyOf(Iterables.concat(first, second));
  }
}
