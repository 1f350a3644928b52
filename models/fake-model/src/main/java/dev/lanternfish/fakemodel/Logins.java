package dev.lanternfish.fakemodel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Checks API keys, and issues and checks OAuth access tokens. */
final class Logins {
  private record Grant(long expiresAt, int generation) {}

  /** By the header that carries the token. */
  private final Map<String, Grant> grants = new ConcurrentHashMap<>();

  Refusal check(Exchange exchange, Gateway.Api api, Behavior rules) {
    boolean anthropic = api == Gateway.Api.ANTHROPIC;
    if (anthropic && exchange.header("anthropic-version").isEmpty()) {
      return Refusal.NO_VERSION;
    }
    String authorization = exchange.header("authorization");
    boolean known =
        rules.oauthClient.isEmpty()
            ? rules.apiKey.isEmpty()
                || authorization.equals("Bearer " + rules.apiKey)
                || (anthropic && exchange.header("x-api-key").equals(rules.apiKey))
            : grants.get(authorization) instanceof Grant grant
                && grant.generation() == rules.tokenGeneration
                && System.nanoTime() < grant.expiresAt();
    return known ? Refusal.NONE : Refusal.UNAUTHORIZED;
  }

  /** POST /oauth/token. */
  Reply issue(Exchange exchange, byte[] body, Behavior rules) {
    if (rules.tokenServiceDown) {
      return error(503, "temporarily_unavailable");
    }
    try {
      Map<String, List<String>> form =
          new QueryStringDecoder(new String(body, UTF_8), false).parameters();
      byte[] basic =
          Base64.getDecoder().decode(exchange.header("authorization").replaceFirst("^Basic ", ""));
      if (!exchange.header("content-type").startsWith("application/x-www-form-urlencoded")) {
        return error(400, "invalid_request");
      } else if (!URLDecoder.decode(new String(basic, UTF_8), UTF_8).equals(rules.oauthClient)) {
        return error(401, "invalid_client");
      } else if (!List.of("client_credentials").equals(form.get("grant_type"))) {
        return error(400, "unsupported_grant_type");
      } else if (!rules.oauthScope.isEmpty()
          && !List.of(rules.oauthScope).equals(form.get("scope"))) {
        return error(400, "invalid_scope");
      }
    } catch (IllegalArgumentException _) {
      return error(400, "invalid_request");
    }
    long now = System.nanoTime();
    grants.values().removeIf(grant -> grant.expiresAt() < now);
    String token = UUID.randomUUID().toString();
    grants.put(
        "Bearer " + token, new Grant(now + rules.tokenLife.toNanos(), rules.tokenGeneration));
    return Reply.json(
        Map.of(
            "access_token",
            token,
            "token_type",
            "Bearer",
            "expires_in",
            rules.tokenLife.toSeconds()));
  }

  private static Reply error(int status, String code) {
    return new Reply(status, Json.write(Map.of("error", code)), Map.of());
  }
}
