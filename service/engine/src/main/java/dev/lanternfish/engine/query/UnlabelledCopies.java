package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.rewrite.RankEnums;
import dev.lanternfish.tables.postgres.PostgresRead;
import dev.lanternfish.tables.postgres.PostgresTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Copies that a job made of PostgreSQL's rows before it knew the labels of their enums. It must not
 * order an enum by a copy that the labels do not fit.
 */
record UnlabelledCopies(StatementScope scope) {
  /** No label of PostgreSQL's has this character. */
  private static final String UNKNOWN = "\0";

  void check(Query query, Function<Query, PlannedQuery> planner) {
    if (!(scope.caller().stagingFolder().orElse(null) instanceof String folder)
        || SharedQueries.relations(query.rel()).stream()
            .flatMap(rel -> Rels.allNodes(rel).stream())
            .noneMatch(UnlabelledCopies::learnedItsLabels)) {
      return;
    }
    Set<String> ordered = RankEnums.orderedLabels(relabel(query, UnlabelledCopies::markUnknown));
    if (ordered.isEmpty()) {
      return;
    }
    refuseUnknown(ordered);
    var remote = new RemoteReads(scope);
    Query asText = relabel(query, _ -> Map.of());
    String copied = remote.nameOfCopies(PostgresRead.in(planner.apply(asText).plan()), folder);
    if (!scope.caller().hasKept(copied)) {
      return;
    }
    List<PostgresRead> reads = PostgresRead.in(planner.apply(query).plan());
    if (!remote.nameOfCopies(reads, folder).equals(copied)) {
      throw refusal("chose them by comparing an enum as text");
    }
    var copies = remote.staged(reads, folder);
    for (PostgresRead read : reads) {
      ScanSource copy = requireNonNull(requireNonNull(copies.get(read.source())).copy());
      for (int i = 0; i < read.columns().size(); i++) {
        requireLabels(read, copy, i);
      }
    }
  }

  private static boolean learnedItsLabels(Rel node) {
    return node instanceof Rel.Scan scan
        && scan.source() instanceof ScanSource.Remote source
        && !source.enums().isEmpty()
        && PostgresTable.lacksLabels(source);
  }

  private static Query relabel(
      Query query, Function<ScanSource.Remote, Map<String, List<String>>> labels) {
    UnaryOperator<Rel> rule =
        node ->
            node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote source
                ? new Rel.Scan(
                    source.withEnums(labels.apply(source)), scan.variables(), scan.positions())
                : node;
    return new Query(
        SharedQueries.everywhere(query.rel(), rel -> Rels.rewrite(rel, rule)), query.outputs());
  }

  /** Makes each column whose labels are lost an enum of one label, which names it. */
  private static Map<String, List<String>> markUnknown(ScanSource.Remote source) {
    return Maps.transformEntries(
        source.enums(),
        (column, labels) ->
            requireNonNull(labels).isEmpty()
                ? List.of(UNKNOWN + "column \"%s\" of \"%s\"".formatted(column, source.name()))
                : labels);
  }

  private static void refuseUnknown(Set<String> ordered) {
    if (ordered.stream()
            .filter(label -> label.startsWith(UNKNOWN))
            .sorted()
            .findFirst()
            .orElse(null)
        instanceof String marked) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this job orders %s, which is gone or has another type, and an earlier release did not record whether it was an enum: create it again with its former type, even without rows, and resume the job"
              .formatted(marked.substring(UNKNOWN.length())));
    }
  }

  private void requireLabels(PostgresRead read, ScanSource copy, int position) {
    Column column = read.source().columns().get(read.columns().get(position));
    if (!(read.source().enums().get(column.name()) instanceof List<String> labels)
        || labels.isEmpty()) {
      return;
    }
    var value = new Variable("value", column.type());
    Assignment key = Assignment.of("value", value);
    var distinct =
        new Rel.Aggregate(
            new Rel.Scan(copy, List.of(value), List.of(position)), List.of(key), List.of());
    if (!new Queries(scope)
        .collectAside(new Query(distinct, List.of(key.variable()))).stream()
            .<Object>flatMap(
                row -> row.getFirst() instanceof List<?> array ? array.stream() : row.stream())
            .filter(Objects::nonNull)
            .allMatch(each -> labels.contains(each.toString()))) {
      throw refusal("a label of column \"" + column.name() + "\" has been renamed since");
    }
  }

  private static SqlException refusal(String why) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "an earlier release copied this job's rows from PostgreSQL, and "
            + why
            + ": submit the job again");
  }
}
