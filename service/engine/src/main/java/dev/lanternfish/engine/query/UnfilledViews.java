package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.ScanSource;
import java.util.stream.Stream;

/** Keeps a plan from scanning a materialized view that awaits its first refresh. */
final class UnfilledViews {
  private UnfilledViews() {}

  /** As in PostgreSQL, only a plan that runs and scans a view needs it to be filled. */
  static void refuse(StatementScope scope, DistributedPlan plan) {
    scope.tracked().needs().stream()
        .flatMap(UnfilledViews::read)
        .filter(RelationEntry::awaitsRefresh)
        // A job's needs may be those of an earlier snapshot.
        .flatMap(view -> scope.catalog().get(Keyspace.RELATIONS, view.key()).stream())
        .filter(RelationEntry::awaitsRefresh)
        // Its own refresh reads its last rows.
        .filter(view -> scope.refreshing().filter(own -> own.oid() == view.oid()).isEmpty())
        .filter(view -> scans(plan, scope.transaction().table(view).source()))
        .findFirst()
        .ifPresent(
            view -> {
              throw new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "materialized view \"%s\" has not been populated: use REFRESH MATERIALIZED VIEW"
                      .formatted(view.name()));
            });
  }

  private static Stream<RelationEntry> read(RequiredPrivilege need) {
    return switch (need) {
      case RequiredPrivilege.InView(var _, RequiredPrivilege inner) -> read(inner);
      case RequiredPrivilege.OnRelation on when on.readsRows() -> Stream.of(on.relation());
      default -> Stream.empty();
    };
  }

  private static boolean scans(DistributedPlan plan, ScanSource.Table table) {
    return plan.fragments().stream()
        .flatMap(fragment -> fragment.scan().stream())
        .anyMatch(
            scan ->
                scan.source() instanceof ScanSource.Table read
                    && read.metadataLocation().equals(table.metadataLocation()));
  }
}
