package dev.lanternfish.fakemodel;

import dev.lanternfish.core.Json;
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

  Reply reply(Behavior behavior) {
    return reply(behavior, "");
  }

  Reply reply(Behavior behavior, String detail) {
    if (this == PROXY_PAGE) {
      return new Reply(status, message.getBytes(StandardCharsets.UTF_8), Map.of());
    }
    Map<String, Object> error =
        Map.of(
            "message", detail.isEmpty() ? message : message + ": " + detail,
            "type", type,
            "param", this == UNSUPPORTED_PARAMETER ? behavior.rejectParameter : "",
            "code", behavior.integerErrorCodes ? status : code);
    return new Reply(status, Json.write(Map.of("error", error)), headers(behavior));
  }

  private Map<String, String> headers(Behavior behavior) {
    if (this == NO_RETRY) {
      return Map.of("x-should-retry", "false");
    }
    return status == 429 && !behavior.retryAfter.isEmpty()
        ? Map.of("retry-after", behavior.retryAfter)
        : Map.of();
  }
}
