package dev.lanternfish.engine.system;

import com.google.common.base.Suppliers;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.engine.activity.GroupUse;
import dev.lanternfish.engine.activity.UsageLedger;
import dev.lanternfish.engine.query.StatementScope;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** system.resource_groups. A user sees their own group, and an administrator all of them. */
final class ResourceGroupTable {

  /** The uses cost a question to every coordinator, so they are fetched only if wanted. */
  private record Row(
      ResourceGroup group,
      Supplier<Map<String, GroupUse>> uses,
      double spent,
      boolean administrator) {
    /** A member sees what others use only where a limit makes that their concern. */
    <T> @Nullable T under(@Nullable Number limit, Supplier<T> figure) {
      return administrator || limit != null ? figure.get() : null;
    }

    GroupUse use() {
      return uses.get().getOrDefault(group.name(), GroupUse.none(group.name()));
    }
  }

  private ResourceGroupTable() {}

  static BuiltInTable<?> table() {
    return BuiltInTable.inSystem("resource_groups", ResourceGroupTable::rows)
        .text("name", row -> row.group().name())
        .integer("weight", row -> row.group().weight())
        .integer("max_running", row -> row.group().maxRunning())
        .number("monthly_model_cost", row -> row.group().monthlyModelCost())
        .number("cost_this_month", row -> row.under(row.group().monthlyModelCost(), row::spent))
        .integer("running", row -> row.under(row.group().maxRunning(), () -> row.use().running()))
        .integer(
            "running_large", row -> row.under(row.group().maxRunning(), () -> row.use().large()))
        .integer("queued", row -> row.under(row.group().maxRunning(), () -> row.use().queued()))
        .number(
            "processor_seconds", row -> row.administrator() ? row.use().processorSeconds() : null)
        .bigint("calls", row -> row.administrator() ? row.use().calls() : null);
  }

  private static List<Row> rows(StatementScope scope) {
    Principal viewer = scope.sessionUser();
    List<ResourceGroup> groups =
        viewer.administrator()
            ? ResourceGroup.all(scope.catalog())
            : List.of(ResourceGroup.of(scope.catalog(), viewer.name()));
    var uses = Suppliers.memoize(() -> scope.services().admission().use(scope.tracked()));

    return groups.stream()
        .map(
            group ->
                new Row(
                    group,
                    uses,
                    UsageLedger.spentThisMonth(scope.catalog(), group),
                    viewer.administrator()))
        .toList();
  }
}
