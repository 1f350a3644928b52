package dev.lanternfish.core.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The routes of one model. An administrator vouches that they all give the same answers.
 *
 * @param id tells the model from any other, including a dropped one of its name
 * @param revision rises whenever a gateway joins or leaves
 * @param baseName the model's option {@code name}. It says which model the routes serve, and is
 *     part of each answer's key, whatever a route calls the model
 * @param former what it was just before each of its last few changes of name, the latest first
 */
public record Pool(
    String id,
    long revision,
    String baseName,
    List<Route> routes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Pool> former) {
  private static final int MOST_FORMER = 3;

  public Pool(String id, long revision, String baseName, List<Route> routes) {
    this(id, revision, baseName, routes, List.of());
  }

  public Pool {
    former = List.copyOf(requireNonNullElse(former, List.of()));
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
   * added again. If they now serve another model, it keeps those that are left of the last to serve
   * its own.
   */
  public List<Route> routesUnder(Pool newest) {
    if (newest.revision <= revision) {
      return routes;
    }
    if (newest.baseName.equals(baseName)) {
      return newest.routes;
    }
    for (Pool last : newest.former) {
      if (last.baseName.equals(baseName) && last.revision > revision) {
        return last.routesUnder(newest);
      }
    }
    List<Route> current = new ArrayList<>();
    for (Route route : newest.routes) {
      routeThrough(route.gatewayName())
          .map(
              own ->
                  new Route(
                      own.gateway(),
                      own.remoteName(),
                      own.prices(),
                      route.fallback(),
                      own.batchName()))
          .ifPresent(current::add);
    }
    return current.isEmpty() ? routes : current;
  }

  /** Only the pools that nodes follow need their past. Plans leave it out. */
  public Pool after(List<Pool> earlier) {
    return new Pool(id, revision, baseName, routes, earlier);
  }

  /** What {@link #former} is once the model has another name. */
  public List<Pool> asFormer() {
    return Stream.concat(Stream.of(new Pool(id, revision, baseName, routes)), former.stream())
        .limit(MOST_FORMER)
        .toList();
  }

  Pool startingWith(Route first) {
    List<Route> reordered = new ArrayList<>(routes);
    reordered.removeIf(route -> route.gatewayName().equals(first.gatewayName()));
    reordered.addFirst(first);
    return new Pool(id, revision, baseName, reordered, former);
  }
}
