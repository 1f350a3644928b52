package dev.lanternfish.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The routes of one model. An administrator vouches that they all give the same answers.
 *
 * @param id tells the model from any other, including a dropped one of its name
 * @param revision rises whenever a gateway joins or leaves
 * @param baseName the model's option {@code name}. It says which model the routes serve, and is
 *     part of each answer's key, whatever a route calls the model
 */
public record Pool(String id, long revision, String baseName, List<Route> routes) {
  public Pool {
    checkArgument(!routes.isEmpty(), "a pool needs a route");
    routes = List.copyOf(routes);
  }

  public List<String> gatewayNames() {
    return routes.stream().map(Route::gatewayName).toList();
  }

  /** All but the fallback. */
  public List<Route> mainRoutes() {
    return routes.stream().filter(route -> !route.fallback()).toList();
  }

  public Optional<Route> routeThrough(String gateway) {
    return routes.stream().filter(route -> route.gatewayName().equals(gateway)).findAny();
  }

  /**
   * The routes for a statement that began with this pool, given the newest one. It keeps its own
   * names and prices at the gateways that stay. It takes up added gateways only while they serve
   * the model that it began with.
   */
  public List<Route> routesUnder(Pool newest) {
    if (newest.revision <= revision) {
      return routes;
    }
    List<Route> current = new ArrayList<>();
    for (Route route : newest.routes) {
      Optional<Route> own = routeThrough(route.gatewayName());
      if (own.isPresent() || newest.baseName.equals(baseName)) {
        Route kept = own.orElse(route);
        current.add(new Route(kept.gateway(), kept.remoteName(), kept.prices(), route.fallback()));
      }
    }
    return current.isEmpty() ? routes : current;
  }

  Pool startingWith(Route first) {
    List<Route> reordered = new ArrayList<>(routes);
    reordered.removeIf(route -> route.gatewayName().equals(first.gatewayName()));
    reordered.addFirst(first);
    return new Pool(id, revision, baseName, reordered);
  }
}
