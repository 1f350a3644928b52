package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.AllowedRows;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where in a statement's views, functions and policies the binder is.
 *
 * @param inside the nearest view or function, if any
 * @param text the stored text being bound, if any: that of {@code inside}, or a policy's condition
 *     in it
 * @param foreign the outermost definition on the way here that is neither the user's nor an
 *     administrator's
 * @param inOthersView whether the way here leads through a policy, or a view that is not the user's
 *     own
 * @param views the plain views on the way here
 * @param conditions the policies' conditions on the way here
 * @param testsPrivilege whether this is the body of a function such as {@code has_table_privilege}
 */
record BindingPlace(
    @Nullable RelationEntry inside,
    RelationEntry.@Nullable View text,
    @Nullable RelationEntry foreign,
    boolean inOthersView,
    List<RelationEntry> views,
    List<RelationEntry.View> conditions,
    boolean testsPrivilege) {

  /** A statement's own text, which in a refresh is the materialized view's. */
  static BindingPlace start(Optional<RelationEntry> refreshed) {
    return new BindingPlace(
        refreshed.orElse(null),
        refreshed.flatMap(RelationEntry::query).orElse(null),
        null,
        false,
        List.of(),
        List.of(),
        false);
  }

  /** A condition whose names are still to be looked up. */
  static BindingPlace inNewPolicy(String sql) {
    var condition = new RelationEntry.View(sql, List.of(), List.of(), List.of());
    return new BindingPlace(null, null, null, false, List.of(), List.of(condition), false);
  }

  BindingPlace enter(RelationEntry entry, Viewer viewer) {
    boolean othersView = entry.routine().isEmpty() && !entry.access().owner().equals(viewer.user());
    return new BindingPlace(
        entry,
        entry.query().orElse(null),
        foreignIn(entry, viewer),
        inOthersView || othersView,
        entry.body() instanceof RelationEntry.View
            ? Stream.concat(views.stream(), Stream.of(entry)).toList()
            : views,
        conditions,
        false);
  }

  /** A condition has its own names, and the privileges of the place that reads its table. */
  BindingPlace enterPolicy(RelationEntry table, RelationEntry.View condition, Viewer viewer) {
    if (conditions.contains(condition)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in policy for relation \"" + table.name() + "\"");
    }
    return new BindingPlace(
        inside,
        condition,
        foreignIn(table, viewer),
        true,
        views,
        Stream.concat(conditions.stream(), Stream.of(condition)).toList(),
        false);
  }

  BindingPlace enterPrivilegeTest() {
    return new BindingPlace(inside, text, null, inOthersView, views, List.of(), true);
  }

  /** The view whose owner's privileges and policies apply here. Empty if the user's do. */
  Optional<RelationEntry> lender() {
    return Optional.ofNullable(inside).filter(entry -> entry.routine().isEmpty());
  }

  /** Whether this is a policy's condition, or the body of a function on its behalf. */
  boolean isInPolicy() {
    return !conditions.isEmpty() && (conditions.getLast().equals(text) || lender().isEmpty());
  }

  /**
   * The user's own policies choose rows as {@code current_user} does. That holds for one who is
   * exempt too, since whoever wrote the statement may not have been.
   */
  AllowedRows allowedRows(RelationEntry table, Privilege command, StatementScope scope) {
    if (!table.access().rowSecurity().enabled()) {
      return AllowedRows.ALL;
    }
    Viewer viewer = scope.viewer();
    return lender()
        .map(view -> view.access().owner())
        .filter(owner -> !owner.equals(viewer.user()))
        .map(viewer::principalOf)
        .orElseGet(scope::principal)
        .allowedRows(command, table.access());
  }

  private @Nullable RelationEntry foreignIn(RelationEntry entry, Viewer viewer) {
    Principal user = viewer.principal();
    boolean trusted =
        viewer.principalOf(entry.access().owner()).administrator()
            || (!user.administrator() && user.owns(entry.access()));
    return foreign != null || trusted ? foreign : entry;
  }
}
