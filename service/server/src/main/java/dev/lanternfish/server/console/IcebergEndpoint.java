package dev.lanternfish.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import dev.lanternfish.tables.RestCatalogServer;
import java.util.Map;
import java.util.Optional;

/**
 * The read-only Iceberg REST catalog, behind SQL logins given as HTTP Basic credentials or as a
 * token.
 */
final class IcebergEndpoint {
  static final String ROOT = "/iceberg";

  private final Coordinator coordinator;

  IcebergEndpoint(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  Response handle(Request request) {
    Optional<String> user;
    try {
      user = user(request);
    } catch (SqlException e) {
      return refusal(503, "ServiceUnavailableException", ConsoleApi.describe(e));
    }
    if (user.isEmpty()) {
      return refusal(401, "NotAuthorizedException", "wrong user or password");
    }
    RestCatalogServer.Response reply =
        coordinator.icebergCatalog(
            user.get(), request.method(), request.uri().substring(ROOT.length()));
    return Response.of(reply.status(), "application/json", reply.json().getBytes(UTF_8));
  }

  private static Response refusal(int status, String type, String message) {
    return new Response(
        status,
        Map.of(
            "Content-Type", "application/json", "WWW-Authenticate", "Basic realm=\"Lanternfish\""),
        Json.write(Map.of("error", Map.of("code", status, "type", type, "message", message))));
  }

  /** Throws if the credentials could not be checked. */
  private Optional<String> user(Request request) {
    try {
      return request
          .credentials("Bearer")
          .map(token -> coordinator.logins().admitBearer(token, request.client()))
          .or(() -> request.credentials("Basic").flatMap(basic -> admit(basic, request.client())));
    } catch (SqlException e) {
      if (e.state() != SqlState.INVALID_PASSWORD
          && e.state() != SqlState.INVALID_AUTHORIZATION_SPECIFICATION) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private Optional<String> admit(String basic, String address) {
    if (!BaseEncoding.base64().canDecode(basic)) {
      return Optional.empty();
    }
    String[] login = new String(BaseEncoding.base64().decode(basic), UTF_8).split(":", 2);
    if (login.length < 2) {
      return Optional.empty();
    }
    coordinator.logins().admit(login[0], address, login[1]);
    return Optional.of(login[0]);
  }
}
