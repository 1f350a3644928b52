package dev.lanternfish.catalog;

import dev.lanternfish.core.model.Model;
import java.util.List;
import java.util.Map;

/**
 * A model as it was defined. Its gateway is looked up each time it is used.
 *
 * @param defaultOfKind whether it serves the calls that name no model
 */
public record ModelEntry(
    String name,
    Map<String, String> options,
    boolean defaultOfKind,
    long cacheGeneration,
    Model.Origin origin,
    Access access) {
  public static List<ModelEntry> ofKind(CatalogView catalog, Model.Kind kind) {
    return catalog.list(Keyspace.MODELS).stream()
        .filter(model -> model.resolve(catalog).kind() == kind)
        .toList();
  }

  /** Checks the options, and joins the model with its gateways. */
  public Model resolve(CatalogView catalog) {
    return ModelOptions.parse(this, catalog);
  }

  public ModelEntry withOptions(Map<String, String> changed) {
    return new ModelEntry(name, changed, defaultOfKind, cacheGeneration, origin, access);
  }

  public ModelEntry withDefault(boolean isDefault) {
    return new ModelEntry(name, options, isDefault, cacheGeneration, origin, access);
  }

  public ModelEntry withCacheGeneration(long generation) {
    return new ModelEntry(name, options, defaultOfKind, generation, origin, access);
  }

  public ModelEntry withAccess(Access changed) {
    return new ModelEntry(name, options, defaultOfKind, cacheGeneration, origin, changed);
  }
}
