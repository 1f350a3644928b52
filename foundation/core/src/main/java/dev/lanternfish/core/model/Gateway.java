package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A CREATE GATEWAY. It names where each worker finds its secrets, and holds none.
 *
 * @param apiKeyEnv the environment variable that holds the key
 * @param apiKeyFile the file that holds the key instead, and may change
 * @param headersEnv environment variables that each hold lines of {@code Name: value}
 * @param caFile PEM certificates to trust in place of the JVM's
 * @param placedAtMillis when it was created or got its URL; 0 if an earlier release did that
 * @param oauth gives short-lived tokens, in place of a key
 */
public record Gateway(
    String name,
    URI url,
    Quota quota,
    @Nullable String apiKeyEnv,
    Duration timeout,
    Http http,
    @Nullable String apiKeyFile,
    List<String> headersEnv,
    @Nullable String caFile,
    long placedAtMillis,
    Api api,
    @Nullable OAuth oauth,
    Batching batching) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(120);

  public enum Http {
    /** HTTP/2 where TLS negotiates it, else HTTP/1.1. */
    AUTO,
    HTTP_1_1,
    HTTP_2
  }

  public enum Api {
    OPENAI,
    ANTHROPIC
  }

  /**
   * OAuth's client credentials grant.
   *
   * @param clientEnv the environment variable that holds {@code id:secret}
   */
  public record OAuth(URI tokenUrl, String clientEnv, @Nullable String scope) {}

  /**
   * The terms for work that can wait.
   *
   * @param discount the share that the flex tier or a batch takes off the price
   * @param flex whether jobs with a deadline use the flex tier
   * @param batch whether they use the batch API
   * @param queueTokens the most prompt tokens in open batches, or {@link Quota#NONE}
   */
  public record Batching(
      double discount,
      boolean flex,
      boolean batch,
      Duration poll,
      int maxRequests,
      long queueTokens) {
    public static final Batching DEFAULT =
        new Batching(0.5, false, false, Duration.ofSeconds(30), 50_000, Quota.NONE);

    public boolean queueHolds(long tokens) {
      return queueTokens == Quota.NONE || tokens <= queueTokens;
    }
  }

  /** A stored definition lacks the options that are newer than it. */
  public Gateway {
    headersEnv = requireNonNullElse(headersEnv, List.of());
    api = requireNonNullElse(api, Api.OPENAI);
    batching = requireNonNullElse(batching, Batching.DEFAULT);
  }

  public Gateway(
      String name, URI url, Quota quota, @Nullable String apiKeyEnv, Duration timeout, Http http) {
    this(name, url, quota, apiKeyEnv, timeout, http, null, List.of(), null);
  }

  public Gateway(
      String name,
      URI url,
      Quota quota,
      @Nullable String apiKeyEnv,
      Duration timeout,
      Http http,
      @Nullable String apiKeyFile,
      List<String> headersEnv,
      @Nullable String caFile) {
    this(
        name,
        url,
        quota,
        apiKeyEnv,
        timeout,
        http,
        apiKeyFile,
        headersEnv,
        caFile,
        0,
        Api.OPENAI,
        null,
        Batching.DEFAULT);
  }

  public Gateway placedAt(long millis) {
    return new Gateway(
        name,
        url,
        quota,
        apiKeyEnv,
        timeout,
        http,
        apiKeyFile,
        headersEnv,
        caFile,
        millis,
        api,
        oauth,
        batching);
  }

  /** The share of the list price that is paid in that tier. */
  public double priceShare(Tier tier) {
    return tier == Tier.STANDARD ? 1 : 1 - batching.discount();
  }

  /** Without its limits, which change apart from where and how requests are sent. */
  public Gateway endpoint() {
    return withQuota(new Quota(Quota.NONE, Quota.NONE, Quota.NONE, Quota.NONE));
  }

  private Gateway withQuota(Quota changed) {
    return new Gateway(
        name,
        url,
        changed,
        apiKeyEnv,
        timeout,
        http,
        apiKeyFile,
        headersEnv,
        caFile,
        placedAtMillis,
        api,
        oauth,
        batching);
  }
}
