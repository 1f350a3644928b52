package dev.lanternfish.server.console;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.QueryResult;
import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the console's page asks for. All of it is SQL run as the signed-in user, so their grants
 * apply.
 */
final class ConsoleApi {
  private static final int MAX_ROWS = 500;

  private static final String JOBS =
      """
      SELECT name, query_id, user_name, state, left(sql, 300) AS sql, progress, rows_done AS rows, failed_rows, calls, cost,
             extract(epoch FROM coalesce(ended_at, now()) - submitted_at) AS seconds
      FROM system.jobs ORDER BY ended_at DESC NULLS FIRST, name LIMIT 20""";
  private static final String STATEMENTS =
      """
      SELECT query_id, user_name, state, left(sql, 300) AS sql, progress, greatest(rows, rows_done) AS rows, failed_rows, calls, cost,
             extract(epoch FROM coalesce(ended_at, now()) - started_at) AS seconds
      FROM system.queries WHERE job IS NULL AND (ended_at IS NULL OR query_id IN (
        SELECT query_id FROM system.queries WHERE job IS NULL AND ended_at IS NOT NULL ORDER BY ended_at DESC LIMIT 8))
      ORDER BY ended_at DESC NULLS FIRST, started_at""";
  private static final String SPEND =
      "SELECT * FROM system.usage WHERE day = (now() AT TIME ZONE 'UTC')::date ORDER BY cost DESC, calls DESC";
  private static final String NODES =
      "SELECT * FROM system.nodes ORDER BY role, length(name), name";
  private static final String STATEMENT =
      """
      SELECT sql, error, failure_reasons, plan FROM system.queries JOIN system.query_plans USING (query_id)
      WHERE query_id = $1 ORDER BY started_at DESC LIMIT 1""";
  private static final String SITES =
      "SELECT * FROM system.call_sites WHERE query_id = $1 ORDER BY site";

  private record Rows(
      List<String> columns, List<List<@Nullable String>> rows, List<String> messages) {}

  /** A new password, or a dropped user, changes the verifier and so ends the sign-in. */
  private record SignIn(String user, String verifier) {}

  private final Coordinator coordinator;
  private final GatewayHistory history;
  private final MissingNodes missingNodes;
  private final Cache<String, SignIn> byToken =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofHours(12)).build();

  ConsoleApi(Coordinator coordinator, GatewayHistory history, MissingNodes missingNodes) {
    this.coordinator = coordinator;
    this.history = history;
    this.missingNodes = missingNodes;
  }

  Response handle(String action, Request request) {
    try {
      JsonNode body = Json.MAPPER.readTree(request.body());
      if (action.equals("sign-in")) {
        return signIn(body.path("user").asText(), body.path("password").asText());
      }
      String token = request.credentials("Bearer").orElse("");
      SignIn signIn = byToken.getIfPresent(token);
      if (signIn == null || !signIn.equals(current(signIn.user))) {
        return error(401, "Please sign in.");
      }
      String user = signIn.user;
      String id = body.path("id").asText();
      return switch (action) {
        case "overview" -> overview(user);
        case "details" ->
            Response.json(
                200,
                Map.of(
                    "statement", inspect(user, STATEMENT, id), "sites", inspect(user, SITES, id)));
        case "query" -> run(user, body.path("sql").asText());
        case "cancel-statement" -> run(user, "CANCEL QUERY " + quoted(id, "'"));
        case "cancel-job" -> run(user, "CANCEL JOB " + quoted(id, "\""));
        case "sign-out" -> {
          byToken.invalidate(token);
          yield Response.json(200, Map.of());
        }
        default -> error(404, "No such action.");
      };
    } catch (IOException _) {
      return error(400, "The request is not JSON.");
    } catch (SqlException e) {
      return error(400, e.getMessage() + " (SQLSTATE " + e.state().code() + ")");
    }
  }

  private Response overview(String user) {
    return Response.json(
        200,
        Map.of(
            "gateways", history.samples(),
            "jobs", inspect(user, JOBS),
            "statements", inspect(user, STATEMENTS),
            "spend", inspect(user, SPEND),
            "nodes", inspect(user, NODES),
            "missingNodes", missingNodes.list()));
  }

  private Response signIn(String user, String password) {
    if (!coordinator.checkPassword(user, password)) {
      return error(401, "Wrong user or password.");
    }
    String token = UUID.randomUUID().toString();
    byToken.put(token, current(user));
    return Response.json(200, Map.of("token", token));
  }

  private SignIn current(String user) {
    return new SignIn(user, Json.MAPPER.valueToTree(coordinator.verifier(user)).toString());
  }

  private Rows inspect(String user, String sql, String... parameters) {
    return rows(coordinator.inspect(user, sql, parameters));
  }

  private Response run(String user, String sql) {
    return Response.json(200, rows(coordinator.query(user, sql, MAX_ROWS)));
  }

  private static Rows rows(QueryResult result) {
    List<String> messages = new ArrayList<>(result.notices());
    messages.add(result.truncated() ? "The first " + MAX_ROWS + " rows." : result.tag());
    return new Rows(result.columns().stream().map(Column::name).toList(), result.rows(), messages);
  }

  private static String quoted(String text, String quote) {
    return quote + text.replace(quote, quote + quote) + quote;
  }

  private static Response error(int status, String message) {
    return Response.json(status, Map.of("error", message));
  }
}
