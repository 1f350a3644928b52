package dev.lanternfish.engine.catalog;

import dev.lanternfish.core.model.Model;
import java.util.Map;

/**
 * A model as it was defined. Its gateway is looked up each time it is used.
 *
 * @param position among the models, in order of creation
 */
public record ModelEntry(
    String name, Map<String, String> options, long position, long cacheGeneration, Access access) {
  /** Checks the options, and joins the model with its gateways. */
  public Model resolve(Draft catalog) {
    return ModelOptions.parse(this, catalog);
  }

  public ModelEntry withOptions(Map<String, String> changed) {
    return new ModelEntry(name, changed, position, cacheGeneration, access);
  }

  public ModelEntry withCacheGeneration(long generation) {
    return new ModelEntry(name, options, position, generation, access);
  }

  public ModelEntry withAccess(Access changed) {
    return new ModelEntry(name, options, position, cacheGeneration, changed);
  }
}
