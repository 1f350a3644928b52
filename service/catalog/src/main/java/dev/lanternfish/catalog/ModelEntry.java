package dev.lanternfish.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A model as it was defined. Its gateways are looked up each time it is used.
 *
 * @param defaultOfKind whether it serves the calls that name no model
 * @param added the gateways from ADD GATEWAY, beside those that the options name
 * @param poolRevision see {@link Pool#revision}
 * @param lifetime null until its cache_ttl is changed
 * @param formerPools see {@link Pool#former}
 */
public record ModelEntry(
    String name,
    Map<String, String> options,
    boolean defaultOfKind,
    long cacheGeneration,
    Model.Origin origin,
    Access access,
    List<AddedGateway> added,
    long poolRevision,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable AnswerLifetime lifetime,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Pool> formerPools) {
  public static final String SHARE_ANSWERS = "share_answers";

  /**
   * @param options the name and prices that differ from the model's there
   */
  public record AddedGateway(String name, Map<String, String> options) {}

  /** A stored definition lacks the parts that are newer than it. */
  public ModelEntry {
    added = requireNonNullElse(added, List.of());
    formerPools = requireNonNullElse(formerPools, List.of());
  }

  public static ModelEntry ofNew(
      String name, Map<String, String> options, long generation, Access access) {
    return new ModelEntry(
        name,
        options,
        false,
        generation,
        Model.Origin.ofNew(generation),
        access,
        List.of(),
        0,
        null,
        List.of());
  }

  /** The pools that have or have had more than one gateway, which all nodes must know. */
  public static List<Pool> sharedPools(CatalogSnapshot snapshot) {
    var catalog = new CatalogView(snapshot);
    return catalog.list(Keyspace.MODELS).stream()
        .map(
            model ->
                PoolOptions.parse(model, new Options("model", model.options), catalog)
                    .after(model.formerPools))
        .filter(pool -> pool.revision() > 0 || pool.routes().size() > 1)
        .toList();
  }

  public static List<ModelEntry> ofKind(CatalogView catalog, Model.Kind kind) {
    return catalog.list(Keyspace.MODELS).stream()
        .filter(model -> model.resolve(catalog).kind() == kind)
        .toList();
  }

  /** Checks the options, and joins the model with its gateways. */
  public Model resolve(CatalogView catalog) {
    return ModelOptions.parse(this, catalog);
  }

  /** The role whose members share its answers, if it names one. */
  public Optional<String> sharingRole() {
    return Optional.ofNullable(options.get(SHARE_ANSWERS))
        .filter(value -> !value.equalsIgnoreCase("all") && !value.equalsIgnoreCase("user"));
  }

  public ModelEntry withOptions(Map<String, String> changed) {
    return new ModelEntry(
        name,
        changed,
        defaultOfKind,
        cacheGeneration,
        origin,
        access,
        added,
        poolRevision,
        lifetime,
        formerPools);
  }

  public ModelEntry withDefault(boolean isDefault) {
    return new ModelEntry(
        name,
        options,
        isDefault,
        cacheGeneration,
        origin,
        access,
        added,
        poolRevision,
        lifetime,
        formerPools);
  }

  public ModelEntry withCacheGeneration(long generation) {
    return new ModelEntry(
        name,
        options,
        defaultOfKind,
        generation,
        origin,
        access,
        added,
        poolRevision,
        lifetime,
        formerPools);
  }

  public ModelEntry withAccess(Access changed) {
    return new ModelEntry(
        name,
        options,
        defaultOfKind,
        cacheGeneration,
        origin,
        changed,
        added,
        poolRevision,
        lifetime,
        formerPools);
  }

  /** The next revision of its pool. */
  public ModelEntry withPool(List<AddedGateway> changed) {
    return new ModelEntry(
        name,
        options,
        defaultOfKind,
        cacheGeneration,
        origin,
        access,
        changed,
        poolRevision + 1,
        lifetime,
        formerPools);
  }

  public AnswerLifetime answerLifetime(CatalogView catalog) {
    return lifetime != null ? lifetime : AnswerLifetime.of(resolve(catalog).cacheTtl());
  }

  /** Notes what its cache_ttl and its name were in the definition that it replaces. */
  public ModelEntry succeeding(ModelEntry old, CatalogView catalog, long nowMillis) {
    Model model = resolve(catalog);
    Pool oldPool = old.resolve(catalog).pool().after(formerPools);
    AnswerLifetime before = old.answerLifetime(catalog);
    return new ModelEntry(
        name,
        options,
        defaultOfKind,
        cacheGeneration,
        origin,
        access,
        added,
        poolRevision,
        model.cacheTtl().toMillis() == before.ttlMillis()
            ? lifetime
            : before.changedTo(model.cacheTtl(), nowMillis),
        model.pool().baseName().equals(oldPool.baseName()) ? formerPools : oldPool.asFormer());
  }
}
