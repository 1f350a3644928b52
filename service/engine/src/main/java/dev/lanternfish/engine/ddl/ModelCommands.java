package dev.lanternfish.engine.ddl;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.catalog.Access;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.ModelEntry;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.ModelStatement.AlterGateway;
import dev.lanternfish.sql.statement.ModelStatement.AlterModel;
import dev.lanternfish.sql.statement.ModelStatement.ClearModelCache;
import dev.lanternfish.sql.statement.ModelStatement.CreateGateway;
import dev.lanternfish.sql.statement.ModelStatement.CreateModel;
import dev.lanternfish.sql.statement.ModelStatement.DropGateway;
import dev.lanternfish.sql.statement.ModelStatement.DropModel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;

/** Defines gateways and models. */
public final class ModelCommands {
  private static final Duration QUOTA_WAIT = Duration.ofSeconds(90);

  private final Scope scope;

  public ModelCommands(Scope scope) {
    this.scope = scope;
  }

  /** Returns the command's tag. */
  public String run(ModelStatement statement) {

    return switch (statement) {
      case CreateGateway create -> createGateway(create);
      case AlterGateway alter -> alterGateway(alter);
      case DropGateway drop -> dropGateway(drop);
      case CreateModel create -> createModel(create);
      case AlterModel alter -> alterModel(alter);
      case DropModel drop -> dropModel(drop);
      case ClearModelCache clear -> clearCache(clear);
    };
  }

  private String createGateway(CreateGateway create) {
    Gateway gateway = GatewayOptions.parse(create.name(), create.options());
    if (!scope.skipsExisting(create.ifNotExists(), Keyspace.GATEWAYS, create.name())) {
      changeGateway(catalog -> catalog.create(Keyspace.GATEWAYS, create.name(), gateway));
    }
    return "CREATE GATEWAY";
  }

  private String alterGateway(AlterGateway alter) {
    changeGateway(
        catalog ->
            catalog.update(
                Keyspace.GATEWAYS,
                alter.name(),
                old ->
                    GatewayOptions.parse(
                        old.name(),
                        merge(GatewayOptions.of(old), alter.options(), alter.reset()))));
    return "ALTER GATEWAY";
  }

  private void changeGateway(Edit edit) {
    scope.change(edit);
    scope.transaction().afterCommit(this::awaitQuotas);
  }

  private void awaitQuotas(long catalogVersion) {
    try {
      Uninterruptibles.getUninterruptibly(
          scope.services().cluster().quotasInForce(catalogVersion), QUOTA_WAIT);
    } catch (ExecutionException | TimeoutException e) {
      throw new SqlException(
          SqlState.SYSTEM_ERROR, "the cluster has not confirmed that the new quota binds", e);
    }
  }

  private String dropGateway(DropGateway drop) {
    if (!scope.skipsMissing(drop.ifExists(), Keyspace.GATEWAYS, drop.name())) {
      scope.change(
          catalog -> {
            for (ModelEntry model : catalog.list(Keyspace.MODELS)) {
              if (drop.name().equals(model.options().get("gateway"))) {
                throw new SqlException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop gateway %s because model %s uses it"
                        .formatted(drop.name(), model.name()));
              }
            }
            catalog.remove(Keyspace.GATEWAYS, drop.name());
          });
    }
    return "DROP GATEWAY";
  }

  private String createModel(CreateModel create) {
    if (!scope.skipsExisting(create.ifNotExists(), Keyspace.MODELS, create.name())) {
      long generation = newGeneration();
      scope.change(
          catalog -> {
            long last =
                catalog.list(Keyspace.MODELS).stream()
                    .mapToLong(ModelEntry::position)
                    .max()
                    .orElse(0);
            var model =
                new ModelEntry(
                    create.name(),
                    create.options(),
                    last + 1,
                    generation,
                    Access.ownedBy(scope.user()));
            catalog.create(Keyspace.MODELS, create.name(), checked(model, catalog));
          });
    }
    return "CREATE MODEL";
  }

  private String alterModel(AlterModel alter) {
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.MODELS,
                alter.name(),
                old ->
                    checked(
                        old.withOptions(merge(old.options(), alter.options(), alter.reset())),
                        catalog)));
    return "ALTER MODEL";
  }

  private String dropModel(DropModel drop) {
    if (!scope.skipsMissing(drop.ifExists(), Keyspace.MODELS, drop.name())) {
      eraseAfterCommit(scope.catalog().require(Keyspace.MODELS, drop.name()));
      scope.change(catalog -> catalog.remove(Keyspace.MODELS, drop.name()));
    }
    return "DROP MODEL";
  }

  private String clearCache(ClearModelCache clear) {
    List<ModelEntry> models =
        clear.model() == null
            ? scope.catalog().list(Keyspace.MODELS)
            : List.of(scope.catalog().require(Keyspace.MODELS, clear.model()));
    for (ModelEntry model : models) {
      long generation = newGeneration();
      scope.change(
          catalog ->
              catalog.update(
                  Keyspace.MODELS, model.name(), old -> old.withCacheGeneration(generation)));
      eraseAfterCommit(model);
    }
    return "CLEAR MODEL CACHE";
  }

  private void eraseAfterCommit(ModelEntry entry) {
    Model retired = entry.resolve(scope.catalog());
    scope.transaction().afterCommit(_ -> scope.services().calls().erase(retired));
  }

  /** Random, so that a model never finds the answers of a dropped one with its name. */
  private static long newGeneration() {
    return ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
  }

  private static ModelEntry checked(ModelEntry model, Draft catalog) {
    model.resolve(catalog);
    return model;
  }

  private static Map<String, String> merge(
      Map<String, String> old, Map<String, String> set, List<String> reset) {
    Map<String, String> merged = new LinkedHashMap<>(old);
    for (String name : reset) {
      if (merged.remove(name) == null) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "the option \"" + name + "\" is not set");
      }
    }
    merged.putAll(set);
    return merged;
  }
}
