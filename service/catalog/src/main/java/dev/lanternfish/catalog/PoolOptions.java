package dev.lanternfish.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Prices;
import dev.lanternfish.core.model.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the options that name a model's gateways, remote names and prices into its pool. */
final class PoolOptions {
  private PoolOptions() {}

  static Pool parse(ModelEntry entry, Options given, CatalogView catalog) {
    Function<String, Gateway> gateways = name -> catalog.require(Keyspace.GATEWAYS, name);
    String baseName = remoteName(given).orElse(entry.name());
    Prices prices = prices(given);
    String batchName = batchName(given);
    List<Route> routes = new ArrayList<>();
    Optional<Gateway> first =
        entry.added().isEmpty()
            ? Optional.of(given.required("gateway", gateways))
            : given.optional("gateway", gateways);
    first.ifPresent(gateway -> routes.add(new Route(gateway, baseName, prices, false, batchName)));
    for (ModelEntry.AddedGateway added : entry.added()) {
      routes.add(route(gateways.apply(added.name()), added.options(), entry));
    }
    given
        .optional("fallback_gateway", gateways)
        .ifPresent(gateway -> routes.add(new Route(gateway, baseName, prices, true)));
    var pool =
        new Pool(
            entry.origin().generation() + " " + entry.name(),
            entry.poolRevision(),
            baseName,
            routes);
    if (Set.copyOf(pool.gatewayNames()).size() < routes.size()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a model's gateways, with its fallback_gateway, must differ from one another");
    }
    return pool;
  }

  /** What the gateway's own options leave out is as in the model's. */
  private static Route route(Gateway gateway, Map<String, String> own, ModelEntry model) {
    var checked = new Options("ADD GATEWAY", own);
    remoteName(checked);
    prices(checked);
    batchName(checked);
    checked.rejectUnknown();
    Map<String, String> merged = new HashMap<>(model.options());
    merged.putAll(own);
    var given = new Options("model", merged);
    return new Route(
        gateway, remoteName(given).orElse(model.name()), prices(given), false, batchName(given));
  }

  private static Optional<String> remoteName(Options given) {
    return given.optional("name", PoolOptions::name);
  }

  private static String name(String value) {
    checkArgument(!value.isBlank(), "expected the gateway's name for the model");
    return value;
  }

  private static Prices prices(Options given) {
    Optional<Double> input = given.optional("input_price", Quantities::amount);
    Optional<Double> output = given.optional("output_price", Quantities::amount);
    return new Prices(
        input.orElse(0.0),
        given.optional("cached_input_price", Quantities::amount).or(() -> input).orElse(0.0),
        given.optional("cache_write_price", Quantities::amount).or(() -> input).orElse(0.0),
        output.orElse(0.0),
        input.isPresent() || output.isPresent(),
        longPrompts(given, input.orElse(0.0), output.orElse(0.0)));
  }

  private static Prices.@Nullable LongPrompts longPrompts(
      Options given, double input, double output) {
    Optional<Long> tokens =
        given.optional(
            "long_prompt_tokens", value -> Quantities.integer(value, 1, Integer.MAX_VALUE));
    double longInput = given.optional("long_input_price", Quantities::amount).orElse(input);
    double longOutput = given.optional("long_output_price", Quantities::amount).orElse(output);
    return tokens.map(least -> new Prices.LongPrompts(least, longInput, longOutput)).orElse(null);
  }

  private static @Nullable String batchName(Options given) {
    return given.optional("batch_name", PoolOptions::name).orElse(null);
  }
}
