package dev.lanternfish.engine.admin;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.engine.ddl.Dependents;
import dev.lanternfish.engine.proxy.ProxyStore;
import dev.lanternfish.engine.query.Erasures;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StagedGenerations;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.ViewGenerations;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.ModelStatement.AddToPool;
import dev.lanternfish.sql.statement.ModelStatement.AlterGateway;
import dev.lanternfish.sql.statement.ModelStatement.AlterModel;
import dev.lanternfish.sql.statement.ModelStatement.ClearModelCache;
import dev.lanternfish.sql.statement.ModelStatement.CreateGateway;
import dev.lanternfish.sql.statement.ModelStatement.CreateModel;
import dev.lanternfish.sql.statement.ModelStatement.DropFromPool;
import dev.lanternfish.sql.statement.ModelStatement.DropGateway;
import dev.lanternfish.sql.statement.ModelStatement.DropModel;
import dev.lanternfish.sql.statement.ModelStatement.SetDefaultModel;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Defines gateways and models. */
public final class ModelCommands {
  private static final Duration QUOTA_WAIT = Duration.ofSeconds(90);

  private final StatementScope scope;

  public ModelCommands(StatementScope scope) {
    this.scope = scope;
  }

  /** Returns the command's tag. */
  public String run(ModelStatement statement) {

    return switch (statement) {
      case CreateGateway create -> createGateway(create);
      case AlterGateway alter -> alterGateway(alter);
      case DropGateway drop -> dropGateway(drop);
      case CreateModel create -> createModel(create);
      case AlterModel alter ->
          alterModel(
              alter.name(),
              (old, _) ->
                  PoolEdits.setOptions(
                      old,
                      merge(old.options(), alter.options(), alter.reset()),
                      alter.options().keySet()));
      case AddToPool add -> addToPool(add);
      case DropFromPool drop ->
          alterModel(drop.model(), (old, catalog) -> PoolEdits.drop(old, drop.gateway(), catalog));
      case SetDefaultModel set -> setDefault(set);
      case DropModel drop -> dropModel(drop);
      case ClearModelCache clear -> clearCache(clear);
    };
  }

  private String createGateway(CreateGateway create) {
    Gateway gateway =
        GatewayOptions.parse(create.name(), create.options()).placedAt(System.currentTimeMillis());
    if (!scope.skipsExisting(create.ifNotExists(), Keyspace.GATEWAYS, create.name())) {
      changeGateway(catalog -> catalog.create(Keyspace.GATEWAYS, create.name(), gateway));
      noteRisksOfUrl(gateway);
    }
    return "CREATE GATEWAY";
  }

  private String alterGateway(AlterGateway alter) {
    Gateway before = scope.catalog().require(Keyspace.GATEWAYS, alter.name());
    changeGateway(
        catalog -> {
          catalog.update(Keyspace.GATEWAYS, alter.name(), old -> altered(old, alter));
          // Fails if another API cannot serve one of them.
          catalog.list(Keyspace.MODELS).forEach(model -> model.resolve(catalog));
        });
    Gateway after = scope.catalog().require(Keyspace.GATEWAYS, alter.name());
    if (!after.url().equals(before.url())) {
      notice("stored answers are kept; if the new URL serves other models, CLEAR MODEL CACHE");
    }
    if (!after.url().equals(before.url()) || !Objects.equals(after.oauth(), before.oauth())) {
      noteRisksOfUrl(after);
    }
    return "ALTER GATEWAY";
  }

  /** A round trip was vouched for on one route only. */
  private static Gateway altered(Gateway old, AlterGateway alter) {
    Map<String, String> options = merge(GatewayOptions.of(old), alter.options(), alter.reset());
    if (!old.url().toString().equals(options.get("url"))
        && !alter.options().containsKey("min_round_trip")) {
      options.remove("min_round_trip");
    }
    Gateway altered = GatewayOptions.parse(old.name(), options);
    return altered.placedAt(
        altered.url().equals(old.url())
            ? old.placedAtMillis()
            : Math.max(old.placedAtMillis() + 1, System.currentTimeMillis()));
  }

  private void noteRisksOfUrl(Gateway gateway) {
    if (gateway.oauth() instanceof Gateway.OAuth oauth && isExposed(oauth.tokenUrl())) {
      notice(
          "the token_url is plain http://, so the client's secret crosses the network unencrypted: use https://");
    }
    if (isExposed(gateway.url())) {
      notice(
          "the URL is plain http://, so the API key and the rows' texts cross the network unencrypted: use https://");
    }
    for (Gateway other : scope.catalog().list(Keyspace.GATEWAYS)) {
      if (!other.name().equals(gateway.name()) && other.url().equals(gateway.url())) {
        notice(
            "gateway \"%s\" has the same URL, where the two quotas add up".formatted(other.name()));
      }
    }
  }

  private static boolean isExposed(URI url) {
    return url.getScheme().equals("http") && !isLoopback(url.getHost());
  }

  /** By its spelling alone, since the workers resolve names. */
  private static boolean isLoopback(String host) {
    return InetAddresses.isUriInetAddress(host)
        ? InetAddresses.forUriString(host).isLoopbackAddress()
        : host.equalsIgnoreCase("localhost");
  }

  private void notice(String message) {
    scope.caller().notice(Notice.of(message));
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
              if (model.resolve(catalog).pool().routeThrough(drop.name()).isPresent()) {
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
      var model =
          ModelEntry.ofNew(
              create.name(), create.options(), generation, Access.ownedBy(CatalogEntry.OWNER));
      scope.change(
          catalog -> {
            StagedGenerations.requireNotErased(catalog, generation);
            catalog.create(Keyspace.MODELS, create.name(), defaultIfFirst(model, catalog));
          });
      if (model(create.name()).pool().routes().size() > 1) {
        scope.transaction().afterCommit(this::awaitQuotas);
      }
    }
    return "CREATE MODEL";
  }

  private static ModelEntry defaultIfFirst(ModelEntry model, CatalogView catalog) {
    return model.withDefault(ModelEntry.ofKind(catalog, model.resolve(catalog).kind()).isEmpty());
  }

  private String addToPool(AddToPool add) {
    var gateway = new ModelEntry.AddedGateway(add.gateway(), add.options());
    return alterModel(add.model(), (old, catalog) -> PoolEdits.add(old, gateway, catalog));
  }

  private String alterModel(String name, BiFunction<ModelEntry, CatalogView, ModelEntry> edit) {
    Model before = model(name);
    long now = System.currentTimeMillis();
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.MODELS,
                name,
                old -> {
                  ModelEntry changed = edit.apply(old, catalog).succeeding(old, catalog, now);
                  return changed.resolve(catalog).kind() == old.resolve(catalog).kind()
                      ? changed
                      : defaultIfFirst(changed, catalog);
                }));
    Model after = model(name);
    if (after.pool().revision() != before.pool().revision()) {
      scope.transaction().afterCommit(this::awaitQuotas);
    }
    notice(
        before.sharesAnswersWith(after)
            ? "stored answers are kept"
            : "the model starts afresh: its stored answers no longer apply");
    return "ALTER MODEL";
  }

  private String setDefault(SetDefaultModel set) {
    scope.change(
        catalog -> {
          Model.Kind kind = catalog.require(Keyspace.MODELS, set.name()).resolve(catalog).kind();
          for (ModelEntry model : ModelEntry.ofKind(catalog, kind)) {
            catalog.put(
                Keyspace.MODELS, model.name(), model.withDefault(model.name().equals(set.name())));
          }
        });
    return "ALTER MODEL";
  }

  private String dropModel(DropModel drop) {
    if (!scope.skipsMissing(drop.ifExists(), Keyspace.MODELS, drop.name())) {
      ModelEntry entry = scope.catalog().require(Keyspace.MODELS, drop.name());
      Model.Kind kind = entry.resolve(scope.catalog()).kind();
      scope.change(
          catalog -> {
            Dependents.requireNone(
                Dependents.ofModel(catalog, drop.name()),
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "drop model " + drop.name());
            ModelEntry dropped = catalog.require(Keyspace.MODELS, drop.name());
            Erasures.add(catalog, dropped.resolve(catalog));
            ViewGenerations.keptByViews(dropped, catalog)
                .forEach(kept -> Erasures.add(catalog, kept));
            catalog.remove(Keyspace.MODELS, drop.name());
          });
      // The leader erases the answers in the background.
      retireAfterCommit(drop.name()::equals, scope.services().tracker()::cancelRevokedEverywhere);
      if (entry.defaultOfKind() && !ModelEntry.ofKind(scope.catalog(), kind).isEmpty()) {
        notice(
            "there is no default %s model now; choose one with ALTER MODEL ... SET DEFAULT"
                .formatted(Quantities.print(kind)));
      }
    }
    return "DROP MODEL";
  }

  private Model model(String name) {
    return scope.catalog().require(Keyspace.MODELS, name).resolve(scope.catalog());
  }

  private String clearCache(ClearModelCache clear) {
    List<ModelEntry> models =
        clear.model() == null
            ? scope.catalog().list(Keyspace.MODELS)
            : List.of(scope.catalog().require(Keyspace.MODELS, clear.model()));
    for (ModelEntry model : models) {
      long generation = newGeneration();
      scope.change(
          catalog -> {
            StagedGenerations.requireNotErased(catalog, generation);
            ModelEntry old = catalog.require(Keyspace.MODELS, model.name());
            Erasures.add(catalog, old.resolve(catalog));
            catalog.put(Keyspace.MODELS, model.name(), old.withCacheGeneration(generation));
          });
    }
    scope.change(ViewGenerations::closeAll);
    Services services = scope.services();
    retireAfterCommit(
        name -> clear.model() == null || name.equals(clear.model()),
        () -> Erasures.finish(services.catalog(), services::eraseAnswers));
    return "CLEAR MODEL CACHE";
  }

  private void retireAfterCommit(Predicate<String> models, Runnable onceRetired) {
    Services services = scope.services();
    ProxyStore proxies = new ProxyStore(services.storage().store());
    // Not in the commit, whose later steps may still give a model one of those generations.
    scope.transaction().afterCommit(_ -> StagedGenerations.retire(services.catalog(), models));
    scope
        .transaction()
        .afterCommit(
            _ -> proxies.collect(services.catalog(), ViewGenerations::keptByViews, Instant.MIN));
    scope.transaction().afterCommit(_ -> onceRetired.run());
  }

  /** Random, so that a model never finds the answers of a dropped one with its name. */
  private static long newGeneration() {
    return ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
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
