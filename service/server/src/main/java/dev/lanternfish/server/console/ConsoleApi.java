package dev.lanternfish.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Coordinator;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.pgwire.ScramVerifier;
import dev.lanternfish.server.http.Request;
import dev.lanternfish.server.http.Response;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/**
 * What the console's page asks for. A sign-in is a session on one coordinator, which its token
 * names. Any other passes the call on, so a load balancer may send it anywhere.
 */
final class ConsoleApi {
  private static final Method<Call, Reply> CALL =
      new Method<>("console.call", Call.class, Reply.class);
  private static final int UNAUTHORIZED = 401;
  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(5);

  /** For this long, a coordinator that has fallen silent may yet come back with its sessions. */
  private static final Duration ABSENCE = Duration.ofMinutes(10);

  record Call(String action, String token, JsonNode body) {}

  record Reply(int status, JsonNode body) {
    static Reply ok(Object body) {
      return new Reply(200, Json.MAPPER.valueToTree(body));
    }

    static Reply error(int status, String message) {
      return new Reply(status, Json.MAPPER.valueToTree(Map.of("error", message)));
    }
  }

  /**
   * @param password a new one ends the sign-in
   */
  private record SignIn(
      String user, String address, Optional<ScramVerifier> password, QueryBox box) {}

  private final Coordinator coordinator;
  private final Overview overview;
  private final Rpc rpc;
  private final Cache<String, Peer> lately =
      Caffeine.newBuilder().expireAfterWrite(ABSENCE).build();
  private volatile Map<String, Peer> byHome = Map.of();
  private final Cache<String, SignIn> byToken =
      Caffeine.newBuilder()
          .maximumSize(10_000)
          .expireAfterWrite(Duration.ofHours(12))
          .scheduler(Scheduler.systemScheduler())
          .<String, SignIn>evictionListener((_, signIn, _) -> requireNonNull(signIn).box().close())
          .build();

  ConsoleApi(Coordinator coordinator, Overview overview, Membership membership, Rpc rpc) {
    this.coordinator = coordinator;
    this.overview = overview;
    this.rpc = rpc;
    rpc.handleBlocking(CALL, (_, call) -> answer(call));
    membership.onChange(this::noteCoordinators);
    noteCoordinators(membership);
  }

  private synchronized void noteCoordinators(Membership membership) {
    lately.putAll(byHome);
    byHome =
        membership.members().stream()
            .filter(member -> member.role() == Member.Role.COORDINATOR)
            .collect(Collectors.toMap(member -> home(member.peer()), Member::peer));
  }

  Response handle(String action, Request request) {
    Reply reply;
    try {
      JsonNode body = Json.MAPPER.readTree(request.body());
      reply =
          action.equals("sign-in")
              ? signIn(body.path("user").asText(), body.path("password").asText(), request.client())
              : route(new Call(action, request.credentials("Bearer").orElse(""), body));
    } catch (IOException _) {
      reply = Reply.error(400, "The request is not JSON.");
    }
    return Response.json(reply.status(), reply.body());
  }

  static String describe(SqlException error) {
    return error.getMessage() + " (SQLSTATE " + error.state().code() + ")";
  }

  private Reply signIn(String user, String password, String address) {
    try {
      coordinator.logins().admit(user, address, password);
      var box = new QueryBox(coordinator.openLocal(user, address));
      String token = home(rpc.self()) + UUID.randomUUID();
      byToken.put(token, new SignIn(user, address, coordinator.logins().verifier(user), box));
      return Reply.ok(Map.of("token", token));
    } catch (SqlException e) {
      return Reply.error(
          e.state() == SqlState.CANNOT_CONNECT_NOW ? 503 : UNAUTHORIZED,
          e.state() == SqlState.INVALID_PASSWORD ? "Wrong user or password." : describe(e));
    }
  }

  private static String home(Peer coordinator) {
    return URLEncoder.encode(coordinator.name(), UTF_8) + "/";
  }

  private Reply route(Call call) {
    if (call.token().startsWith(home(rpc.self()))) {
      return answer(call);
    }
    String home = call.token().substring(0, call.token().indexOf('/') + 1);
    Peer member = byHome.get(home);
    if (!((member != null ? member : lately.getIfPresent(home)) instanceof Peer peer)) {
      return signedOut();
    }
    try {
      return rpc.call(peer, CALL, call).join();
    } catch (CompletionException e) {
      return e.getCause() instanceof PeerLostException lost && lost.hasEnded()
          ? signedOut()
          : Reply.error(503, peer.name() + " is not answering.");
    }
  }

  private Reply answer(Call call) {
    SignIn signIn = byToken.getIfPresent(call.token());
    if (signIn == null) {
      return signedOut();
    }
    try {
      Optional<SqlException> termination = signIn.box().session().termination();
      if (call.action().equals("sign-out")
          || termination.isPresent()
          || hasNewPassword(signIn, call)) {
        byToken.invalidate(call.token());
        signIn.box().close();
        return termination
            .map(reason -> Reply.error(UNAUTHORIZED, "Signed out: " + describe(reason)))
            .orElseGet(ConsoleApi::signedOut);
      }
      return act(signIn, call.action(), call.body());
    } catch (SqlException e) {
      return Reply.error(400, describe(e));
    }
  }

  /**
   * This reads the store, whose error must never pass for that of a run which goes on. So for a run
   * it does that only before the start, and the run is then over for good if that fails.
   */
  private boolean hasNewPassword(SignIn signIn, Call call) {
    String id = call.body().path("id").asText();
    boolean isRun = call.action().equals("query") && !id.isEmpty();
    if (Set.of("result", "stop").contains(call.action()) || (isRun && signIn.box().knows(id))) {
      return !signIn.password().equals(coordinator.logins().lastKnownVerifier(signIn.user()));
    }
    try {
      return !signIn.password().equals(coordinator.logins().verifier(signIn.user()));
    } catch (SqlException e) {
      if (!isRun) {
        throw e;
      }
      signIn.box().refuse(id, e);
      return false;
    }
  }

  private Reply act(SignIn signIn, String action, JsonNode body) {
    String id = body.path("id").asText();
    QueryBox box = signIn.box();
    return switch (action) {
      case "overview" -> {
        Map<String, Object> view =
            new HashMap<>(
                overview.read(
                    signIn.user(), body.path("jobs").asInt(), body.path("statements").asInt()));
        view.putAll(Map.of("user", signIn.user(), "status", box.session().status()));
        yield Reply.ok(view);
      }
      case "history" ->
          Reply.ok(
              overview.history(
                  signIn.user(), body.path("days").asInt(), body.path("text").asText()));
      case "details" -> Reply.ok(overview.details(signIn.user(), id, body.path("ended").asText()));
      case "step" -> Reply.ok(overview.step(signIn.user(), id));
      case "query" ->
          Reply.ok(
              box.run(id.isEmpty() ? UUID.randomUUID().toString() : id, body.path("sql").asText()));
      case "result" -> Reply.ok(box.poll(id));
      case "stop" -> {
        box.stop(id);
        yield Reply.ok(Map.of());
      }
      case "cancel-statement" -> cancelStatement(signIn, id);
      case "cancel-job" -> cancelJob(signIn, id, body.path("queryId").asText());
      case "run-job" -> runApart(signIn, "RUN JOB " + quoted(id, "\""));
      case "resume-job" -> resumeJob(signIn, id);
      default -> Reply.error(404, "No such action.");
    };
  }

  /** A cancel can lose to a commit that is under way, so this reports how the statement ended. */
  private Reply cancelStatement(SignIn signIn, String id) {
    Reply asked = runApart(signIn, "CANCEL QUERY " + quoted(id, "'"));
    return switch (awaitEnd(signIn.user(), id).orElse("running")) {
      case "cancelled" -> asked;
      case "running" ->
          Reply.error(409, "That statement has not stopped yet, and may still commit.");
      case "finished" ->
          Reply.error(409, "Too late: that statement had finished, and any change is committed.");
      case String other ->
          Reply.error(409, "Too late: that statement had ended (" + other.replace('_', ' ') + ").");
    };
  }

  private Optional<String> awaitEnd(String user, String id) {
    String sql = "SELECT state FROM system.queries WHERE query_id = $1 AND ended_at IS NOT NULL";
    try (LocalSession session = coordinator.openUnlisted(user)) {
      Stopwatch waited = Stopwatch.createStarted();
      while (waited.elapsed().compareTo(CANCEL_PATIENCE) < 0) {
        var rows = session.query(sql, id).rows();
        if (!rows.isEmpty()) {
          return Optional.ofNullable(rows.getFirst().getFirst());
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
      return Optional.empty();
    }
  }

  /** The name may be another job's by the time that the user has confirmed. */
  private Reply cancelJob(SignIn signIn, String name, String queryId) {
    String sql =
        "SELECT ended_at IS NULL, state, name IN (SELECT name FROM system.schedules) FROM system.jobs WHERE name = $1 AND query_id = $2";
    try (LocalSession session = coordinator.openUnlisted(signIn.user())) {
      var rows = session.query(sql, name, queryId).rows();
      if (rows.isEmpty()) {
        return Reply.error(409, "That job has been dropped, so nothing was cancelled.");
      }
      var job = rows.getFirst();
      if ("t".equals(job.getLast())) {
        // A schedule is known only by its name.
        Reply paused = runApart(signIn, "CANCEL JOB " + quoted(name, "\""));
        return session.query(sql, name, queryId).rows().stream()
                .anyMatch(run -> "committed".equals(run.get(1)))
            ? Reply.error(409, "Too late: that run had committed. Its schedule is now paused.")
            : paused;
      }
      return "t".equals(job.getFirst())
          ? runApart(signIn, "CANCEL QUERY " + quoted(queryId, "'"))
          : Reply.error(409, "Too late: that job had ended (" + job.get(1) + ").");
    }
  }

  /** The query box's session may be busy, or in a failed transaction. */
  private Reply runApart(SignIn signIn, String sql) {
    try (LocalSession session = coordinator.openLocal(signIn.user(), signIn.address())) {
      return run(session, sql);
    }
  }

  private Reply resumeJob(SignIn signIn, String name) {
    try (LocalSession session = coordinator.openLocal(signIn.user(), signIn.address())) {
      session.takePolicyAndBudgetsOf(signIn.box().session());
      return run(session, "RESUME JOB " + quoted(name, "\""));
    }
  }

  private static Reply run(LocalSession session, String sql) {
    return Reply.ok(Map.of("notices", session.query(sql).notices()));
  }

  private static Reply signedOut() {
    return Reply.error(UNAUTHORIZED, "Your session has ended. Please sign in.");
  }

  private static String quoted(String text, String quote) {
    return quote + text.replace(quote, quote + quote) + quote;
  }
}
