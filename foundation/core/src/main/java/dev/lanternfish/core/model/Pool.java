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
   * The routes for a statement that began with this pool, given the newest one. Once a gateway has
   * joined or left, it takes them all as they are now: one that it knows may have been dropped and
   * added again. If they now serve another model, it keeps those of its own that are left.
   */
  public List<Route> routesUnder(Pool newest) {
    if (newest.revision <= revision) {
      return routes;
    }
    if (newest.baseName.equals(baseName)) {
      return newest.routes;
    }
    List<Route> current = new ArrayList<>();
    for (Route route : newest.routes) {
      routeThrough(route.gatewayName())
          .map(own -> new Route(own.gateway(), own.remoteName(), own.prices(), route.fallback()))
          .ifPresent(current::add);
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
