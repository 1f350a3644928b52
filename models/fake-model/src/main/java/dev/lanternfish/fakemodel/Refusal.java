package dev.lanternfish.fakemodel;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;

/** The errors that real gateways send, with the status, type and code they use. */
enum Refusal {
  NONE(200, "", "", ""),
  RATE_LIMIT(429, "requests", "rate_limit_exceeded", "Rate limit reached"),
  SLOW_DOWN(429, "requests", "slow_down", "Traffic is growing too fast"),
  TOO_LARGE(429, "tokens", "rate_limit_exceeded", "Request too large for this model's token limit"),
  INSUFFICIENT_QUOTA(
      429, "insufficient_quota", "credit_balance_exhausted", "The account has no credit left"),
  NO_CAPACITY(429, "resource_unavailable", "resource_unavailable", "The flex tier has no capacity"),
  MONTHLY_CAP(429, "insufficient_quota", "enforced_spend_limit_reached", "Try again next month"),
  NO_VERSION(400, "invalid_request_error", "invalid_request", "anthropic-version: it is required"),
  BUDGET_EXCEEDED(422, "budget_exceeded", "422", "The key's budget is spent"),
  UNAUTHORIZED(401, "invalid_request_error", "invalid_api_key", "Incorrect API key"),
  FORBIDDEN(
      403, "invalid_request_error", "unsupported_country_region_territory", "Region not supported"),
  UNKNOWN_MODEL(404, "invalid_request_error", "model_not_found", "The model does not exist"),
  NOT_FOUND(404, "invalid_request_error", "unknown_url", "No such path"),
  BAD_REQUEST(400, "invalid_request_error", "invalid_request", "The request is not valid"),
  UNSUPPORTED_PARAMETER(
      400, "invalid_request_error", "unsupported_parameter", "Unsupported parameter"),
  CONTEXT_LENGTH(
      400,
      "invalid_request_error",
      "context_length_exceeded",
      "The input exceeds the model's maximum context length"),
  CONTENT_FILTER(400, "invalid_request_error", "content_filter", "The prompt was filtered"),
  TIMEOUT(408, "timeout", "timeout", "The request timed out"),
  SERVER_ERROR(500, "server_error", "server_error", "The server had an error"),
  NO_RETRY(500, "server_error", "server_error", "The server cannot answer this"),
  NOT_IMPLEMENTED(501, "not_supported_error", "not_supported", "This server does not support that"),
  PROXY_PAGE(502, "", "", "<html><body><h1>502 Bad Gateway</h1></body></html>"),
  UNAVAILABLE(503, "server_error", "unavailable", "The server is busy");

  private final int status;
  private final String type;
  private final String code;
  private final String message;

  Refusal(int status, String type, String code, String message) {
    this.status = status;
    this.type = type;
    this.code = code;
    this.message = message;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  Reply reply(Gateway.Api api, Behavior behavior, String detail) {
    if (this == PROXY_PAGE) {
      return new Reply(status, message.getBytes(StandardCharsets.UTF_8), Map.of());
    }
    String words = detail.isEmpty() ? message : message + ": " + detail;
    if (api == Gateway.Api.ANTHROPIC) {
      return ofAnthropic(behavior, words);
    }
    Map<String, Object> error =
        Map.of(
            "message",
            words,
            "type",
            type,
            "param",
            this == UNSUPPORTED_PARAMETER ? behavior.rejectParameter : "",
            "code",
            behavior.integerErrorCodes ? status : code);
    return new Reply(status, Json.write(Map.of("error", error)), headers(behavior));
  }

  private Reply ofAnthropic(Behavior behavior, String words) {
    int own =
        switch (this) {
          case UNAVAILABLE -> 529;
          case INSUFFICIENT_QUOTA, BUDGET_EXCEEDED -> 402;
          default -> status;
        };
    ObjectNode body =
        Json.MAPPER.createObjectNode().put("type", "error").put("request_id", "req_fake");
    ObjectNode error =
        body.putObject("error")
            .put("message", this == CONTEXT_LENGTH ? "prompt is too long" : words);
    error.put(
        "type",
        switch (own) {
          case 401 -> "authentication_error";
          case 402 -> "billing_error";
          case 403 -> "permission_error";
          case 404 -> "not_found_error";
          case 429 -> "rate_limit_error";
          case 529 -> "overloaded_error";
          default -> own < 500 ? "invalid_request_error" : "api_error";
        });
    if (this == MONTHLY_CAP) {
      error.putObject("details").put("error_code", code);
    }
    return new Reply(own, Json.write(body), headers(behavior));
  }

  private Map<String, String> headers(Behavior behavior) {
    if (this == NO_RETRY) {
      return Map.of("x-should-retry", "false");
    }
    return status == 429
            && this != MONTHLY_CAP
            && this != NO_CAPACITY
            && !behavior.retryAfter.isEmpty()
        ? Map.of("retry-after", behavior.retryAfter)
        : Map.of();
  }
}
