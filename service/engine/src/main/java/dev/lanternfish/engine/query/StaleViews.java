package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Definition;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.tables.ConflictException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A transaction takes its views from its snapshot, but reads catalogs and files as they are now. A
 * view that has since been dropped or replaced must not lend it those. Nor must it lend a job what
 * the job has not kept from its start.
 */
final class StaleViews {
  private StaleViews() {}

  /**
   * @param views those through which the statement has this need
   */
  static void refuse(StatementScope scope, List<RelationEntry> views, RequiredPrivilege need) {
    Caller caller = scope.caller();
    if (views.isEmpty()
        || !isOutsideSnapshots(need)
        || caller.keepsWhatItReads()
        || need.isMet(caller.definitions(), scope.holder())) {
      return;
    }
    requireUnchanged(scope, views);
  }

  /**
   * A view may have been narrowed before it was granted, and rows or columns removed. So a grant
   * that is newer than the snapshot opens only a relation that is still as it was then.
   *
   * @param held the need as the statement's role must meet it
   */
  static void refuseIfGrantedSince(
      StatementScope scope, RequiredPrivilege need, RequiredPrivilege held) {
    CatalogView snapshot = scope.catalog();
    if (need instanceof RequiredPrivilege.OnRelation on
        && on.readsRows()
        && !scope.caller().keepsWhatItReads()
        && !held.isMet(snapshot, Principal.evenIfDropped(snapshot, scope.role()))) {
      Set<RelationEntry> definitions = definitionsIn(snapshot, List.of(on.relation()));
      requireUnchanged(scope, definitions);
      Stream.concat(
              Stream.of(on.relation()),
              definitions.stream()
                  .flatMap(used -> used.query().stream())
                  .flatMap(query -> query.reads(snapshot).stream()))
          .filter(relation -> relation.body() instanceof RelationEntry.Stored)
          .forEach(table -> requireSameRows(scope, table));
    }
  }

  private static void requireSameRows(StatementScope scope, RelationEntry table) {
    SqlTransaction work = scope.transaction();
    // Under policies, the transaction may already have seen fewer of its rows.
    if (table.access().rowSecurity().enabled()
        || work.latest(table.tableName()).filter(work.table(table)::hasContentOf).isEmpty()) {
      throw new ConflictException(
          "%s \"%s\" was opened to this user after the transaction's snapshot, and has changed or has policies"
              .formatted(table.kind(), table.name()));
    }
  }

  /** The plain views and functions among these relations, and all those that they use in turn. */
  static Set<RelationEntry> definitionsIn(CatalogView catalog, List<RelationEntry> relations) {
    Set<RelationEntry> found = new LinkedHashSet<>();
    Deque<RelationEntry> pending = new ArrayDeque<>(relations);
    while (pending.poll() instanceof RelationEntry used) {
      if (used.materialized().isEmpty()
          && used.query().orElse(null) instanceof RelationEntry.View query
          && found.add(used)) {
        pending.addAll(query.reads(catalog));
      }
    }
    return found;
  }

  private static void requireUnchanged(StatementScope scope, Collection<RelationEntry> views) {
    CatalogView newest = scope.caller().definitions();
    for (RelationEntry view : views) {
      Definition then = Definition.of(view, scope.catalog());
      if (newest.list(Keyspace.RELATIONS).stream()
          .noneMatch(now -> now.oid() == view.oid() && then.isKeptBy(now, newest))) {
        throw new ConflictException(
            "another transaction dropped or replaced %s \"%s\""
                .formatted(view.kind(), view.name()));
      }
    }
  }

  /**
   * Fails a job that is about to read something as it is now. A view that was made again counts if
   * it has the same text and still lends as much, so that a night's work outlasts a deployment.
   *
   * @param isReadNow picks the needs for that
   */
  static void refuseInJob(StatementScope scope, Predicate<RequiredPrivilege> isReadNow) {
    if (scope.caller().keepsWhatItReads()) {
      for (RequiredPrivilege need : List.copyOf(scope.tracked().needs())) {
        if (need instanceof RequiredPrivilege.InView lent && isReadNow.test(lent.need())) {
          requireStillLent(scope, lent.view(), lent.need());
        }
      }
    }
  }

  private static void requireStillLent(
      StatementScope scope, RelationEntry view, RequiredPrivilege need) {
    CatalogView newest = scope.caller().definitions();
    if (need.isMet(newest, scope.holder())) {
      return;
    }
    RelationEntry now =
        newest.list(Keyspace.RELATIONS).stream()
            .filter(found -> found.oid() == view.oid() || found.key().equals(view.key()))
            .filter(found -> Definition.of(view, scope.catalog()).isKeptBy(found, newest))
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "view \"%s\" was dropped or replaced since the job was submitted: create it as it was and resume the job, or submit the job again"
                            .formatted(view.name())));
    new RequiredPrivilege.InView(now, need).check(newest, scope.holder());

    var reading = new RequiredPrivilege.OnRelation(now, Privilege.SELECT);
    for (RequiredPrivilege other : List.copyOf(scope.tracked().needs())) {
      if (isOn(view, other)) {
        scope.require(reading);
      } else if (other instanceof RequiredPrivilege.InView outer && isOn(view, outer.need())) {
        requireStillLent(scope, outer.view(), reading);
      }
    }
  }

  private static boolean isOn(RelationEntry view, RequiredPrivilege need) {
    return need instanceof RequiredPrivilege.OnRelation on && on.relation().oid() == view.oid();
  }

  private static boolean isOutsideSnapshots(RequiredPrivilege need) {
    return switch (need) {
      case RequiredPrivilege.OnRelation on ->
          on.relation().isOutside() || on.relation().body() instanceof RelationEntry.External;
      case RequiredPrivilege.OnLocation _, RequiredPrivilege.Administrator _ -> true;
      default -> false;
    };
  }
}
