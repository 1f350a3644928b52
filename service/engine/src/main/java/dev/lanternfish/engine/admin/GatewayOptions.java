package dev.lanternfish.engine.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the options of CREATE GATEWAY into a gateway, and back. */
public final class GatewayOptions {
  private static final Duration MAX_ROUND_TRIP = Duration.ofMillis(500);
  private static final int MAX_BATCH_REQUESTS = 100_000;
  private static final long MAX_RATE = 1_000_000_000_000L;
  private static final Map<String, Gateway.Http> HTTP_VERSIONS =
      Map.of("auto", Gateway.Http.AUTO, "1.1", Gateway.Http.HTTP_1_1, "2", Gateway.Http.HTTP_2);

  private static final List<String> LOGINS = List.of("api_key_env", "api_key_file", "token_url");

  private GatewayOptions() {}

  /**
   * These options are off by default.
   *
   * <ul>
   *   <li>{@code requests_per_second} and {@code requests_per_minute} keep the cluster within a
   *       quota with no 429s, using 98.8% of it at a round trip of 5 to 10 ms. Only the
   *       administrator knows the quota, so set them whenever the gateway has one. See
   *       journal/quota-scheme.md.
   *   <li>{@code tokens_per_minute} does so for tokens, and is off and to be set for the same
   *       reason. A {@code token_counting} of 'usage' used 95% of such a limit, where the default
   *       used 86%. The default counts most, so change it only to the gateway's own rule. See
   *       journal/token-limits.md.
   *   <li>{@code output_tokens_per_minute} does so for a provider that limits output apart, and
   *       {@code token_url} reaches one that takes no fixed key. Set them only for those. See
   *       journal/providers.md.
   *   <li>{@code batch} and {@code flex} halve the bill of a job with a deadline. They are off,
   *       since not every gateway has them, and a batch leaves texts at the provider for hours.
   *       Turn them on where the provider has them, with {@code batch_queue_tokens} if it limits
   *       its queue. See journal/batches.md.
   *   <li>{@code max_in_flight} keeps a server with fixed slots from queueing. It is off, since it
   *       caps the rate: 512 slots gave 1,485 requests a second. Set it for vLLM or llama.cpp. See
   *       journal/hedging.md and journal/quota-scheme.md.
   *   <li>{@code min_round_trip} raised the use of a quota 80 ms away from 91.3% to 98.8%. It is
   *       off, since too high a figure can pass the quota. Set it for a distant gateway. See
   *       journal/gateway-client.md and journal/moving-shares.md.
   *   <li>{@code http = '2'} on a plain URL saves a connection for each open request. It is off,
   *       since many servers do not take it. Turn it on for one that does.
   *   <li>{@code ca_file} and {@code headers_env} reach a gateway that has a private certificate or
   *       wants more headers. Most need neither, so set them only for one that does. The gains of
   *       these last three were not measured, and they have no journal entry.
   * </ul>
   */
  static Gateway parse(String name, Map<String, String> options) {
    var given = new Options("gateway", options);
    Gateway.Api api =
        given
            .optional("api", value -> Quantities.constant(value, Gateway.Api.class))
            .orElse(Gateway.Api.OPENAI);
    var gateway =
        new Gateway(
            name,
            given.required("url", value -> Options.url(value, "api_key_env")),
            quota(given, api),
            given.optional("api_key_env", Options::variableName).orElse(null),
            given.optional("timeout", GatewayOptions::timeout).orElse(Gateway.DEFAULT_TIMEOUT),
            given
                .optional(
                    "http",
                    value -> HTTP_VERSIONS.get(Quantities.choice(value, "auto", "1.1", "2")))
                .orElse(Gateway.Http.AUTO),
            given.optional("api_key_file", GatewayOptions::file).orElse(null),
            given.optional("headers_env", GatewayOptions::variableNames).orElse(List.of()),
            given.optional("ca_file", GatewayOptions::file).orElse(null),
            0,
            api,
            oauth(given, options),
            batching(given));
    given.rejectUnknown();
    if (gateway.batching().flex() && api == Gateway.Api.ANTHROPIC) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "Anthropic's API has no flex tier");
    }
    List<String> logins = LOGINS.stream().filter(options::containsKey).toList();
    if (logins.size() > 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a gateway takes %s or %s, not both".formatted(logins.get(0), logins.get(1)));
    }
    return gateway;
  }

  private static Quota quota(Options given, Gateway.Api api) {
    return new Quota(
        limit(given, "requests_per_second"),
        limit(given, "requests_per_minute"),
        limit(given, "tokens_per_minute"),
        limit(given, "output_tokens_per_minute"),
        limit(given, "max_in_flight"),
        given
            .optional(
                "token_counting", value -> Quantities.constant(value, Quota.TokenCounting.class))
            .orElse(usualCounting(api)),
        given.optional("min_round_trip", GatewayOptions::roundTrip).orElse(Duration.ZERO),
        null);
  }

  private static Quota.TokenCounting usualCounting(Gateway.Api api) {
    return switch (api) {
      case OPENAI -> Quota.TokenCounting.PROMPT_PLUS_CAP;
      case ANTHROPIC -> Quota.TokenCounting.UNCACHED_PROMPT;
    };
  }

  private static Gateway.@Nullable OAuth oauth(Options given, Map<String, String> options) {
    if (Stream.of("token_url", "client_env", "scope").noneMatch(options::containsKey)) {
      return null;
    }
    return new Gateway.OAuth(
        given.required("token_url", value -> Options.url(value, "api_key_env")),
        given.required("client_env", Options::variableName),
        given.optional("scope", String::strip).orElse(null));
  }

  private static Gateway.Batching batching(Options given) {
    Gateway.Batching usual = Gateway.Batching.DEFAULT;
    return new Gateway.Batching(
        given.optional("batch_discount", GatewayOptions::discount).orElse(usual.discount()),
        given.optional("flex", Quantities::flag).orElse(usual.flex()),
        given.optional("batch", Quantities::flag).orElse(usual.batch()),
        given.optional("batch_poll", GatewayOptions::timeout).orElse(usual.poll()),
        given
            .optional(
                "batch_max_requests",
                value -> (int) Quantities.integer(value, 1, MAX_BATCH_REQUESTS))
            .orElse(usual.maxRequests()),
        limit(given, "batch_queue_tokens"));
  }

  private static double discount(String value) {
    double share = Quantities.amount(value);
    checkArgument(share < 1, "expected a share below 1, such as 0.5");
    return share;
  }

  static Map<String, String> of(Gateway gateway) {
    Map<String, String> options = new LinkedHashMap<>();
    options.put("url", gateway.url().toString());
    Quota quota = gateway.quota();
    putLimit(options, "requests_per_second", quota.requestsPerSecond());
    putLimit(options, "requests_per_minute", quota.requestsPerMinute());
    putLimit(options, "tokens_per_minute", quota.tokensPerMinute());
    putLimit(options, "output_tokens_per_minute", quota.outputTokensPerMinute());
    putLimit(options, "max_in_flight", quota.maxInFlight());
    if (quota.tokenCounting() != usualCounting(gateway.api())) {
      options.put("token_counting", Quantities.print(quota.tokenCounting()));
    }
    options.put("api", Quantities.print(gateway.api()));
    Gateway.Batching batching = gateway.batching();
    options.put("flex", batching.flex() ? "on" : "off");
    options.put("batch", batching.batch() ? "on" : "off");
    options.put("batch_discount", Double.toString(batching.discount()));
    options.put("batch_poll", Quantities.print(batching.poll()));
    options.put("batch_max_requests", Integer.toString(batching.maxRequests()));
    putLimit(options, "batch_queue_tokens", batching.queueTokens());
    if (gateway.oauth() instanceof Gateway.OAuth oauth) {
      options.put("token_url", oauth.tokenUrl().toString());
      options.put("client_env", oauth.clientEnv());
      options.compute("scope", (_, _) -> oauth.scope());
    }
    options.put("min_round_trip", Quantities.print(quota.minRoundTrip()));
    options.compute("api_key_env", (_, _) -> gateway.apiKeyEnv());
    options.compute("api_key_file", (_, _) -> gateway.apiKeyFile());
    options.compute("ca_file", (_, _) -> gateway.caFile());
    if (!gateway.headersEnv().isEmpty()) {
      options.put("headers_env", String.join(", ", gateway.headersEnv()));
    }
    options.put("timeout", Quantities.print(gateway.timeout()));
    Maps.filterValues(HTTP_VERSIONS, gateway.http()::equals)
        .forEach((version, _) -> options.put("http", version));
    return options;
  }

  private static long limit(Options given, String name) {
    return given.optional(name, value -> Quantities.integer(value, 1, MAX_RATE)).orElse(Quota.NONE);
  }

  private static void putLimit(Map<String, String> options, String name, long limit) {
    if (limit != Quota.NONE) {
      options.put(name, Long.toString(limit));
    }
  }

  private static List<String> variableNames(String value) {
    return Splitter.on(',').trimResults().splitToStream(value).map(Options::variableName).toList();
  }

  private static String file(String value) {
    checkArgument(value.startsWith("/"), "expected the absolute path of a file on each worker");
    return value;
  }

  private static Duration roundTrip(String value) {
    Duration trip = Quantities.duration(value, ChronoUnit.MILLIS);
    checkArgument(trip.compareTo(MAX_ROUND_TRIP) <= 0, "expected at most 500ms");
    return trip;
  }

  private static Duration timeout(String value) {
    Duration timeout = Quantities.duration(value, ChronoUnit.SECONDS);
    checkArgument(timeout.isPositive(), "expected more than 0");
    return timeout;
  }
}
