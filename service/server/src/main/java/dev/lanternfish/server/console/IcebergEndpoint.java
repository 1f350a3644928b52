package dev.lanternfish.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import dev.lanternfish.tables.RestCatalog;
import java.util.Map;
import java.util.Optional;

/** The read-only Iceberg REST catalog, behind SQL logins given as HTTP Basic credentials. */
final class IcebergEndpoint {
  static final String ROOT = "/iceberg";

  private static final Response UNAUTHORIZED =
      new Response(
          401,
          Map.of(
              "Content-Type",
              "application/json",
              "WWW-Authenticate",
              "Basic realm=\"Lanternfish\""),
          Json.write(
              Map.of(
                  "error",
                  Map.of(
                      "code",
                      401,
                      "type",
                      "NotAuthorizedException",
                      "message",
                      "wrong user or password"))));

  private final Coordinator coordinator;

  IcebergEndpoint(Coordinator coordinator) {
    this.coordinator = coordinator;
  }

  Response handle(Request request) {
    return user(request)
        .map(
            user -> {
              RestCatalog.Response reply =
                  coordinator.icebergCatalog(
                      user, request.method(), request.uri().substring(ROOT.length()));
              return Response.of(reply.status(), "application/json", reply.json().getBytes(UTF_8));
            })
        .orElse(UNAUTHORIZED);
  }

  private Optional<String> user(Request request) {
    return request
        .credentials("Basic")
        .filter(BaseEncoding.base64()::canDecode)
        .map(encoded -> new String(BaseEncoding.base64().decode(encoded), UTF_8).split(":", 2))
        .filter(login -> login.length == 2 && admits(login[0], request.client(), login[1]))
        .map(login -> login[0]);
  }

  private boolean admits(String user, String address, String password) {
    try {
      coordinator.logins().admit(user, address, password);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
