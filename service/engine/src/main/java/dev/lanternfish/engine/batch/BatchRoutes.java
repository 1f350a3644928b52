package dev.lanternfish.engine.batch;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.core.model.Tier;
import java.util.Comparator;
import java.util.List;

/** Which gateways of a model's pool may get its batches. */
final class BatchRoutes {
  private BatchRoutes() {}

  /**
   * The routes that take batches for no more than any live call costs, the cheapest first. Requests
   * are worded for that one, so the others must have its API.
   */
  static List<Route> of(Model model) {
    List<Route> main = model.pool().mainRoutes();
    List<Route> cheap =
        main.stream()
            .filter(route -> model.via(route).hasBatches())
            .filter(
                route ->
                    main.stream()
                        .allMatch(other -> price(route, Tier.BATCH) <= price(other, Tier.STANDARD)))
            .sorted(Comparator.comparingDouble(route -> price(route, Tier.BATCH)))
            .toList();
    return cheap.stream()
        .filter(route -> route.gateway().api() == cheap.getFirst().gateway().api())
        .toList();
  }

  private static double price(Route route, Tier tier) {
    return (route.prices().input() + route.prices().output()) * route.gateway().priceShare(tier);
  }
}
