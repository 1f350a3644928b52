package dev.lanternfish.engine.admin;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement.AlterResourceGroup;
import dev.lanternfish.sql.statement.AccessStatement.CreateResourceGroup;
import dev.lanternfish.sql.statement.AccessStatement.DropResourceGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Defines resource groups, and puts roles in them. */
record ResourceGroupCommands(StatementScope scope) {
  private static final Keyspace<ResourceGroup> GROUPS = ResourceGroup.KEYSPACE;
  private static final String WEIGHT = "weight";
  private static final String MAX_RUNNING = "max_running";
  private static final String MONTHLY_MODEL_COST = "monthly_model_cost";
  private static final int MAX_WEIGHT = 1_000_000;

  String create(CreateResourceGroup create) {
    String name = create.name();
    ResourceGroup group =
        define(name, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), create.options());
    boolean exists = ResourceGroup.find(scope.catalog(), name).isPresent();
    if (!scope.skips(create.ifNotExists() && exists, () -> GROUPS.duplicate(name))) {
      if (exists) {
        throw GROUPS.duplicate(name);
      }
      scope.change(catalog -> catalog.create(GROUPS, name, group));
    }
    return "CREATE RESOURCE GROUP";
  }

  String alter(AlterResourceGroup alter) {
    scope.change(
        catalog -> {
          ResourceGroup old = ResourceGroup.require(catalog, alter.name());
          Map<String, String> options = optionsOf(old);
          options.putAll(alter.options());
          for (String option : alter.reset()) {
            if (List.of(WEIGHT, MAX_RUNNING, MONTHLY_MODEL_COST).contains(option)) {
              options.remove(option);
            } else {
              // It is then refused like any unknown option.
              options.put(option, "");
            }
          }
          catalog.put(GROUPS, old.name(), define(old.name(), old.id(), options));
        });
    return "ALTER RESOURCE GROUP";
  }

  String drop(DropResourceGroup drop) {
    String name = drop.name();
    if (name.equals(Workload.DEFAULT_GROUP)) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "the default resource group cannot be dropped");
    }
    if (!scope.skipsMissing(drop.ifExists(), GROUPS, name)) {
      scope.change(
          catalog -> {
            catalog.remove(GROUPS, name);
            for (RoleEntry role : catalog.list(Keyspace.ROLES)) {
              if (name.equals(role.resourceGroup())) {
                throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "resource group \"%s\" cannot be dropped because role \"%s\" is in it"
                        .formatted(name, role.name()));
              }
            }
          });
    }
    return "DROP RESOURCE GROUP";
  }

  /** With null, the role has no group of its own. */
  void assign(String role, @Nullable String group) {
    scope.change(
        catalog -> {
          if (group != null) {
            ResourceGroup.require(catalog, group);
          }
          catalog.update(Keyspace.ROLES, role, old -> old.withResourceGroup(group));
        });
  }

  private static ResourceGroup define(String name, long id, Map<String, String> options) {
    var given = new Options(GROUPS.noun(), options);
    var group =
        new ResourceGroup(
            name,
            id,
            given.optional(WEIGHT, upTo(MAX_WEIGHT)).orElse(Workload.DEFAULT_WEIGHT),
            given.optional(MAX_RUNNING, upTo(Integer.MAX_VALUE)).orElse(null),
            given.optional(MONTHLY_MODEL_COST, Quantities::amount).orElse(null));
    given.rejectUnknown();
    return group;
  }

  private static Function<String, Integer> upTo(int most) {
    return value -> (int) Quantities.integer(value, 1, most);
  }

  private static Map<String, String> optionsOf(ResourceGroup group) {
    Map<String, String> options = new HashMap<>(Map.of(WEIGHT, String.valueOf(group.weight())));
    if (group.maxRunning() instanceof Integer most) {
      options.put(MAX_RUNNING, most.toString());
    }
    if (group.monthlyModelCost() instanceof Double cost) {
      options.put(MONTHLY_MODEL_COST, cost.toString());
    }
    return options;
  }
}
