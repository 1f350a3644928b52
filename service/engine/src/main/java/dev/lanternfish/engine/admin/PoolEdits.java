package dev.lanternfish.engine.admin;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.ModelEntry.AddedGateway;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Pool;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What ALTER MODEL does to a model's gateways. */
final class PoolEdits {
  private static final List<String> GATEWAY_OPTIONS = List.of("gateway", "fallback_gateway");

  private PoolEdits() {}

  static ModelEntry add(ModelEntry model, AddedGateway gateway, CatalogView catalog) {
    if (model.resolve(catalog).pool().routeThrough(gateway.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "model \"%s\" already uses gateway \"%s\"".formatted(model.name(), gateway.name()));
    }
    return model.withPool(Stream.concat(model.added().stream(), Stream.of(gateway)).toList());
  }

  static ModelEntry drop(ModelEntry model, String gateway, CatalogView catalog) {
    Pool pool = model.resolve(catalog).pool();
    if (pool.routeThrough(gateway).isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "model \"%s\" does not use gateway \"%s\"".formatted(model.name(), gateway));
    }
    if (pool.routes().stream()
        .allMatch(route -> route.fallback() || route.gatewayName().equals(gateway))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot drop the last gateway of model \"%s\": add another first"
              .formatted(model.name()));
    }
    Map<String, String> options = new LinkedHashMap<>(model.options());
    GATEWAY_OPTIONS.forEach(option -> options.remove(option, gateway));
    return model.withOptions(options).withPool(without(model.added(), gateway));
  }

  /**
   * A new {@code name} means another model. A gateway that kept a name of its own would go on
   * serving the old one, and the answers of the two would mix. So would a {@code batch_name}.
   *
   * @param stated the options that the statement sets
   */
  static ModelEntry setOptions(ModelEntry model, Map<String, String> options, Set<String> stated) {
    Predicate<String> changes =
        name -> !Objects.equals(model.options().get(name), options.get(name));
    List<AddedGateway> added = model.added();
    if (changes.test("name")) {
      if (options.get("batch_name") instanceof String batchName && !stated.contains("batch_name")) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the batches of model \"%s\" would still go to \"%s\": set batch_name along with the name, or reset it first"
                .formatted(model.name(), batchName));
      }
      added = without(added, options.get("gateway"));
      for (AddedGateway gateway : added) {
        if (gateway.options().containsKey("name") || gateway.options().containsKey("batch_name")) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "gateway \"%s\" has its own name for model \"%s\", and would go on serving the old one: drop it from the model first, or set it as the model's gateway along with the name"
                  .formatted(gateway.name(), model.name()));
        }
      }
    }
    ModelEntry changed = model.withOptions(options);
    return GATEWAY_OPTIONS.stream().anyMatch(changes) ? changed.withPool(added) : changed;
  }

  private static List<AddedGateway> without(List<AddedGateway> added, @Nullable String gateway) {
    return added.stream().filter(each -> !each.name().equals(gateway)).toList();
  }
}
