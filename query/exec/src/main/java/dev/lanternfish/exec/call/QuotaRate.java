package dev.lanternfish.exec.call;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.plan.Ask;
import java.util.List;

/** A first guess of how many rows a second a quota allows. */
public final class QuotaRate {
  private static final double GUESSED_REQUESTS_PER_SECOND = 1000;
  private static final double GUESSED_TOKENS_PER_ROW = 200;
  private static final int GUESSED_ROWS_PER_EMBEDDING_REQUEST = 64;

  private QuotaRate() {}

  /** The rate at which the most generous of the asks' pools could answer rows. */
  public static double rowsPerSecond(List<Ask> asks) {
    return asks.stream().mapToDouble(ask -> rowsPerSecond(ask.site().model())).max().orElse(1);
  }

  private static double rowsPerSecond(Model model) {
    return model.pool().mainRoutes().stream()
        .mapToDouble(route -> rowsPerSecond(model, route.gateway().quota()))
        .sum();
  }

  private static double rowsPerSecond(Model model, Quota quota) {
    double requests =
        Math.min(orInfinite(quota.requestsPerSecond()), orInfinite(quota.requestsPerMinute()) / 60);
    if (Double.isInfinite(requests)) {
      requests =
          quota.maxInFlight() == Quota.NONE ? GUESSED_REQUESTS_PER_SECOND : quota.maxInFlight();
    }
    return Math.min(
        requests * rowsPerRequest(model),
        orInfinite(quota.tokensPerMinute()) / 60 / GUESSED_TOKENS_PER_ROW);
  }

  /** The time between two requests, or a second if that is longer. */
  static double secondsPerTurn(Model model) {
    double perMinute =
        model.pool().mainRoutes().stream()
            .mapToDouble(route -> orInfinite(route.gateway().quota().requestsPerMinute()))
            .sum();
    return Math.max(1, 60 / perMinute);
  }

  static int rowsPerRequest(Model model) {
    return model.kind() == Model.Kind.EMBEDDING
        ? GUESSED_ROWS_PER_EMBEDDING_REQUEST
        : model.packRows();
  }

  private static double orInfinite(long limit) {
    return limit == Quota.NONE ? Double.POSITIVE_INFINITY : limit;
  }
}
