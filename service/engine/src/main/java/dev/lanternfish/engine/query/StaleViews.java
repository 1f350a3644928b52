package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.tables.ConflictException;
import java.util.List;
import java.util.Optional;

/**
 * A transaction takes its views from its snapshot, but reads catalogs and files as they are now. A
 * view that has since been dropped or replaced must not lend it those.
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
    List<RelationEntry> newest = caller.definitions().list(Keyspace.RELATIONS);
    for (RelationEntry view : views) {
      if (newest.stream()
          .noneMatch(now -> now.oid() == view.oid() && textOf(now).equals(textOf(view)))) {
        throw new ConflictException(
            "another transaction dropped or replaced view \"" + view.name() + "\"");
      }
    }
  }

  private static boolean isOutsideSnapshots(RequiredPrivilege need) {
    return switch (need) {
      case RequiredPrivilege.OnRelation on ->
          on.relation().isOutside() || on.relation().body() instanceof RelationEntry.External;
      case RequiredPrivilege.OnLocation _, RequiredPrivilege.Administrator _ -> true;
      default -> false;
    };
  }

  private static Optional<String> textOf(RelationEntry view) {
    return view.query().map(RelationEntry.View::sql);
  }
}
