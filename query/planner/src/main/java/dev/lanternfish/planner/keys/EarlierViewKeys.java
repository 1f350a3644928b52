package dev.lanternfish.planner.keys;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.SharedQuery;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.RowOrigins.Traced;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import io.airlift.slice.Slices;
import io.airlift.slice.XxHash64;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the keys under which 0.4.0 and 0.5.0 stored a materialized view's random answers.
 *
 * <p>Those releases traced each row through the finished plan, and added the number of its call
 * site. None of this may change, and the upgrade tests hold it to what they wrote.
 *
 * @param knownByName null for a view of 0.5.0. For one of 0.4.0, the {@link #pathHash} of each
 *     outside file whose folder is left out of the keys.
 */
public record EarlierViewKeys(@Nullable List<Long> knownByName) implements EarlierKeys {
  /** As {@code text_hash} gives it. */
  public static long pathHash(String uri) {
    return XxHash64.hash(Slices.utf8Slice(uri));
  }

  /** Gives each random call of a finished plan its earlier key too, if it can have had one. */
  @Override
  public Rel addTo(Rel rel) {
    var origins = EarlierOrigins.ofFormat4();
    return addToCalls(SharedQueries.replace(rel, query -> addTo(query, origins)), origins);
  }

  /**
   * Whether each random call of a finished plan can find what the earlier release stored. That had
   * no key for sorted or limited rows, though today's plan gives them one in case it differed.
   */
  public static boolean findAll(Rel rel) {
    return SharedQueries.nodes(rel).stream()
        .flatMap(
            node ->
                node instanceof Rel.Calls calls && hasRandomCall(calls)
                    ? Stream.of(calls)
                    : Stream.empty())
        .allMatch(
            calls ->
                !isSortedOrLimited(calls.input())
                    && calls.steps().stream()
                        .flatMap(step -> step.calls().stream())
                        .allMatch(call -> !call.site().isRandom() || call.site().earlierKeys()));
  }

  private static boolean isSortedOrLimited(Rel rel) {
    return !Rels.hasAtMostOneRow(rel)
        && switch (rel) {
          case Rel.Sort _, Rel.Limit _ -> true;
          case Rel.Aggregate _ -> false;
          case Rel.Join join when !join.kind().putsOutPairs() || join.kind() == JoinKind.SINGLE ->
              isSortedOrLimited(join.left());
          default -> Rels.inputs(rel).stream().anyMatch(EarlierViewKeys::isSortedOrLimited);
        };
  }

  /** 0.4.0 keyed no call of a shared query. */
  private static SharedQuery addTo(SharedQuery query, EarlierOrigins origins) {
    if (!query.parameters().isEmpty()) {
      return query;
    }
    SharedQuery keyed = query.with(new EarlierViewKeys(null).addToCalls(query.rel(), origins));
    return isInRecursion(keyed.rel())
        ? keyed
        : origins.withLastingIds(keyed, rows -> byTable(rows, origins));
  }

  private Rel addToCalls(Rel rel, EarlierOrigins origins) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Calls calls && hasRandomCall(calls) && !isInRecursion(calls)
                ? ofFormat3(calls, origins).or(() -> ofFormat4(calls, origins)).orElse(calls)
                : node);
  }

  private static boolean hasRandomCall(Rel.Calls calls) {
    return calls.steps().stream()
        .flatMap(step -> step.calls().stream())
        .anyMatch(call -> call.site().isRandom());
  }

  private static boolean isInRecursion(Rel rel) {
    return Rels.nodes(rel).stream().anyMatch(Rel.LastRound.class::isInstance);
  }

  /** Where 0.4.0 gave no key, a refresh under 0.5.0 gave its own. */
  private Optional<Rel> ofFormat3(Rel.Calls calls, EarlierOrigins origins) {
    if (!(knownByName instanceof List<Long> files)) {
      return Optional.empty();
    }
    return EarlierOrigins.ofFormat3()
        .of(calls.input())
        .filter(rows -> rows.keys().stream().noneMatch(origins::isSharedId))
        .map(rows -> withKey(calls, rows, keyOf(byTable(rows, origins), files, false)));
  }

  private static Optional<Rel> ofFormat4(Rel.Calls calls, EarlierOrigins origins) {
    return (calls.isStopped() ? origins.withoutSorting() : origins)
        .of(calls.input())
        .map(rows -> withKey(calls, rows, keyOf(byTable(rows, origins), List.of(), true)));
  }

  private static Rel withKey(Rel.Calls calls, Traced rows, Term key) {
    return new Rel.Calls(
        rows.rel(),
        calls.steps().stream()
            .map(
                step ->
                    new Rel.CallStep(
                        step.calls().stream()
                            .map(call -> call.site().isRandom() ? call.withEarlierKey(key) : call)
                            .toList(),
                        step.keep()))
            .toList(),
        calls.limit(),
        calls.pace());
  }

  private static Term keyOf(List<Variable> origin, List<Long> knownByName, boolean tellsNullApart) {
    return OriginDraws.draw(origin, 0, file -> nameOf(file, knownByName), tellsNullApart);
  }

  private static Term nameOf(Variable file, List<Long> knownByName) {
    if (RowOrigins.isOwnFile(file)) {
      return file;
    }
    if (knownByName.isEmpty()) {
      return OriginDraws.wholePath(file);
    }
    List<Term> operands = new ArrayList<>();
    operands.add(new Term.Call("text_hash", List.of(file), SqlType.BIGINT));
    knownByName.forEach(hash -> operands.add(Terms.bigint(hash)));
    return Logic.choose(
        new Term.Special(Expr.Form.IN, operands, SqlType.BOOLEAN),
        file,
        OriginDraws.wholePath(file));
  }

  /** The origin, in an order that stays when a join's sides are swapped. */
  private static List<Variable> byTable(Traced rows, EarlierOrigins origins) {
    Map<Variable, String> tables = new HashMap<>();
    for (Rel node : Rels.nodes(rows.rel())) {
      if (node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Table table) {
        // The location starts with the table's folder, which never changes.
        scan.variables().forEach(variable -> tables.put(variable, table.metadataLocation()));
      }
    }
    return rows.keys().stream()
        .sorted(
            Comparator.comparing((Variable key) -> !origins.isLastingId(key))
                .thenComparing(key -> tables.getOrDefault(key, "")))
        .toList();
  }
}
