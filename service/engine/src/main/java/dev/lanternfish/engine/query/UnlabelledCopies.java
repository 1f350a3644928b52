package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Function;

/**
 * Copies that a job made of PostgreSQL's rows before it knew the labels of their enums. It must not
 * order an enum by a copy that the labels do not fit.
 */
record UnlabelledCopies(StatementScope scope) {
  void check(Query query, Function<Query, PlannedQuery> planner) {
    if (!(scope.caller().stagingFolder().orElse(null) instanceof String folder)
        || SharedQueries.relations(query.rel()).stream()
            .flatMap(rel -> Rels.allNodes(rel).stream())
            .noneMatch(UnlabelledCopies::learnedItsLabels)
        || !RankEnums.ordersAny(query)) {
      return;
    }
    var remote = new RemoteReads(scope);
    Rel asText =
        SharedQueries.everywhere(
            query.rel(), rel -> Rels.rewrite(rel, UnlabelledCopies::withoutLabels));
    String copied =
        remote.nameOfCopies(
            PostgresRead.in(planner.apply(new Query(asText, query.outputs())).plan()), folder);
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

  private static Rel withoutLabels(Rel node) {
    return node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Remote source
        ? new Rel.Scan(source.withEnums(Map.of()), scan.variables(), scan.positions())
        : node;
  }

  private void requireLabels(PostgresRead read, ScanSource copy, int position) {
    Column column = read.source().columns().get(read.columns().get(position));
    if (!(read.source().enums().get(column.name()) instanceof List<String> labels)) {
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
