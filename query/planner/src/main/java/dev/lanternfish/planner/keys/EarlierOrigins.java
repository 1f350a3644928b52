package dev.lanternfish.planner.keys;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.RowOrigins.Traced;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Traces the rows of a finished plan, for {@link EarlierViewKeys}. It passes through sorts and
 * LIMITs, where the earlier releases gave up. Today's plan may have one where theirs had none, and
 * a key that was never stored is simply not found.
 *
 * @param marksPadding whether a FULL JOIN's padding is told from a key that is NULL
 * @param sorts whether another database's rows are known by their values, which takes a sort
 * @param digests the columns that {@link #withLastingIds} has added
 * @param lastingIds for the ids of shared rows, which differ between runs, those columns
 */
record EarlierOrigins(
    boolean marksPadding,
    boolean sorts,
    Set<Variable> digests,
    Map<Variable, Variable> lastingIds) {
  static EarlierOrigins ofFormat3() {
    return new EarlierOrigins(false, false, Set.of(), Map.of());
  }

  static EarlierOrigins ofFormat4() {
    return new EarlierOrigins(true, true, new HashSet<>(), new HashMap<>());
  }

  /** Calls that a LIMIT stops may rely on the order of their rows. */
  EarlierOrigins withoutSorting() {
    return new EarlierOrigins(marksPadding, false, digests, lastingIds);
  }

  /**
   * If a query numbers its rows, as for a correlated subquery, it also tells its readers a digest
   * of their origins.
   *
   * @param order puts an origin's keys in a lasting order
   */
  SharedQuery withLastingIds(SharedQuery query, Function<Traced, List<Variable>> order) {
    Rel top = query.rel();
    while (top instanceof Rel.Filter
        || top instanceof Rel.Compute
        || top instanceof Rel.Calls
        || top instanceof Rel.Barrier) {
      top = ((Rel.Unary) top).input();
    }
    if (!(top instanceof Rel.Numbered numbered)
        || !(of(query.rel()).orElse(null) instanceof Traced rows)) {
      return query;
    }
    Variable digest =
        lastingIds
            .computeIfAbsent(numbered.id().origin(), _ -> new Variable("origin", SqlType.BYTEA))
            .fresh();
    digests.add(digest);
    return new SharedQuery(
        new Rel.Compute(
            rows.rel(), List.of(new Assignment(digest, RowOrigins.digestOf(order.apply(rows))))),
        concat(query.columns(), List.of(digest)),
        query.parameters());
  }

  /** Whether a key is the id of such a row. */
  boolean isSharedId(Variable key) {
    return lastingIds.containsKey(key.origin());
  }

  /** Whether a key is the digest that stands for one. */
  boolean isLastingId(Variable key) {
    return lastingIds.containsValue(key.origin());
  }

  Optional<Traced> of(Rel rel) {
    if (Rels.hasAtMostOneRow(rel)) {
      return Optional.of(new Traced(rel, List.of()));
    }
    return switch (rel) {
      case Rel _ when sorts && isRemoteRead(rel) -> Optional.of(RowOrigins.byContents(rel));
      case Rel.Scan _, Rel.Rows _ -> RowOrigins.acrossRuns().of(rel);
      case Rel.Shared reader -> ofReader(reader);
      case Rel.Join join -> ofJoin(join);
      case Rel.SetOperation union -> ofUnion(union);
      case Rel.Aggregate groups -> Optional.of(ofGroups(groups));
      case Rel.Expand expand ->
          of(expand.input())
              .map(input -> then(input, Rels.withInput(expand, input.rel()), expand.setIndex()));
      case Rel.Generate generate -> of(generate.input()).map(input -> generated(generate, input));
      case Rel.FirstPassing _, Rel.OfTrials _, Rel.Recursive _, Rel.LastRound _ -> Optional.empty();
      case Rel.Unary node ->
          of(node.input())
              .map(input -> new Traced(Rels.withInput(node, input.rel()), input.keys()));
    };
  }

  private static boolean isRemoteRead(Rel rel) {
    return rel instanceof Rel.Filter filter
        ? isRemoteRead(filter.input())
        : rel instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote;
  }

  private Optional<Traced> ofReader(Rel.Shared reader) {
    List<Variable> columns = reader.query().columns().stream().filter(digests::contains).toList();
    List<Variable> keys = columns.stream().map(Variable::fresh).toList();
    Rel read = SharedQueries.alsoReading(reader, keys, columns);
    return keys.isEmpty() ? Optional.empty() : Optional.of(new Traced(read, keys));
  }

  /** A key that is a shared row's id gives way to the lasting one. */
  private Traced ofGroups(Rel.Aggregate groups) {
    List<Variable> keys = groups.keys().stream().map(Assignment::variable).toList();
    if (keys.stream().noneMatch(this::isSharedId)
        || !(of(groups.input()).orElse(null) instanceof Traced input)) {
      return new Traced(groups, keys);
    }
    List<Variable> lasting = new ArrayList<>(keys);
    List<Rel.AggregateValue> calls = new ArrayList<>(groups.calls());
    for (Variable digest : input.keys()) {
      for (int i = 0; i < lasting.size(); i++) {
        if (lastingIds.get(lasting.get(i).origin()) == digest.origin()) {
          lasting.set(i, digest.fresh());
          calls.add(
              new Rel.AggregateValue(
                  lasting.get(i), "any_value", List.of(digest), false, null, List.of()));
        }
      }
    }
    return new Traced(new Rel.Aggregate(input.rel(), groups.keys(), calls), List.copyOf(lasting));
  }

  private Optional<Traced> ofJoin(Rel.Join join) {
    Optional<Traced> partners =
        join.kind().putsOutPairs() && join.kind() != JoinKind.SINGLE
            ? of(join.right())
            : Optional.of(new Traced(join.right(), List.of()));
    return partners.flatMap(
        right ->
            of(join.left())
                .map(left -> marked(join, left))
                .map(
                    left ->
                        new Traced(
                            Rels.rejoin(join, left.rel(), right.rel()),
                            concat(left.keys(), right.keys()))));
  }

  private Traced marked(Rel.Join join, Traced left) {
    if (!marksPadding
        || join.kind() != JoinKind.FULL
        || left.keys().stream().findFirst().filter(RowOrigins::isFile).isPresent()) {
      return left;
    }
    Assignment mark = new Assignment(position(), Terms.bigint(0));
    return then(left, new Rel.Compute(left.rel(), List.of(mark)), mark.variable());
  }

  private static Traced generated(Rel.Generate generate, Traced input) {
    Variable ordinal = Objects.requireNonNullElseGet(generate.ordinal(), EarlierOrigins::position);
    return then(
        input,
        new Rel.Generate(input.rel(), generate.functions(), ordinal, generate.outer()),
        ordinal);
  }

  private Optional<Traced> ofUnion(Rel.SetOperation union) {
    List<Traced> inputs =
        union.branches().stream().flatMap(branch -> of(branch.rel()).stream()).toList();
    return inputs.size() < union.branches().size()
        ? Optional.empty()
        : Optional.of(
            RowOrigins.byBranch(
                union,
                Lists.transform(inputs, Traced::rel),
                Lists.transform(inputs, Traced::keys)));
  }

  private static Traced then(Traced input, Rel above, Variable key) {
    return new Traced(above, concat(input.keys(), List.of(key)));
  }

  private static Variable position() {
    return new Variable("position", SqlType.BIGINT);
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return ImmutableList.copyOf(Iterables.concat(first, second));
  }
}
