package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.http.GatewayClient.Trouble;
import dev.lanternfish.net.Transport;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's OAuth access tokens, by the client credentials grant (RFC 6749, 4.4). A token is
 * renewed halfway through its life, so requests do not wait for the next, and outlast a short
 * outage of the token service. It belongs to the transport's one thread.
 */
final class AccessTokens implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_AFTER = SECONDS.toNanos(1);
  private static final long UNSTATED_LIFE_SECONDS = 600;
  private static final long LONGEST_LIFE_SECONDS = 86_400;
  private static final int MAX_REPLY_BYTES = 64 << 10;
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");

  /** The codes of RFC 6749. Nothing else in a refusal is shown, since it may quote the secret. */
  private static final Pattern ERROR_CODE =
      Pattern.compile(
          "invalid_(request|client|grant|scope)|unauthorized_client|unsupported_grant_type");

  /** If a token so new is refused and none was {@link #accepted}, another would do no better. */
  private static final long NEW_FOR = SECONDS.toNanos(10);

  /**
   * Tokens that are refused one after another are not the cause: the gateway denies a model or a
   * row. So a token takes the blame only if none was revoked for this long.
   */
  private static final long CALM_FOR = SECONDS.toNanos(60);

  /** Not a record, so that no toString shows it. */
  final class Token implements Target.StatusListener {
    final String value;
    private final long askedAt;
    private final long life;
    private boolean revoked;
    private boolean takesBlame;

    private Token(String value, long askedAt, long life) {
      this.value = value;
      this.askedAt = askedAt;
      this.life = life;
    }

    @Override
    public void drew(int status) {
      if (revoked) {
        return;
      }
      accepted |= status == 200;
      if (status == 401) {
        long now = System.nanoTime();
        if (askedAt - lastRevokedAt > 0 && (accepted || now - askedAt > NEW_FOR)) {
          lastRevocationStoodAlone = accepted && now - lastRevokedAt >= CALM_FOR;
          lastRevokedAt = now;
          accepted = false;
        }
        // One revocation takes every token that had been asked for by then.
        revoked = askedAt - lastRevokedAt <= 0;
        takesBlame = revoked && lastRevocationStoodAlone;
      }
    }

    @Override
    public boolean excuses(int status) {
      return status == 401 && takesBlame;
    }

    /** The last tenth of its life is left for a request to arrive in. */
    private boolean isUsable(long now) {
      return !revoked && now - askedAt < life - life / 10;
    }
  }

  private final EventLoop loop;
  private final GatewayClient client;
  private final Target service;
  private final Post grant;
  private final Runnable onReady;
  private @Nullable Token token;
  private @Nullable Trouble trouble;
  private boolean busy;
  private long lastRevokedAt = System.nanoTime() - CALM_FOR;
  private boolean lastRevocationStoodAlone;

  /** Whether the gateway has taken a token since the last revocation. */
  private boolean accepted;

  /**
   * @param login {@code id:secret}
   * @param onReady runs when it is worth asking {@link #current} again after a null
   */
  AccessTokens(
      Transport transport, Gateway gateway, Gateway.OAuth oauth, String login, Runnable onReady) {
    this.onReady = onReady;
    loop = transport.group().next();
    var endpoint =
        new Gateway(
            gateway.name(),
            oauth.tokenUrl(),
            gateway.quota(),
            null,
            TIMEOUT,
            Gateway.Http.AUTO,
            null,
            List.of(),
            gateway.caFile());
    client = new GatewayClient(transport, endpoint, TIMEOUT, onReady);
    int colon = login.indexOf(':');
    String basic = encode(login.substring(0, colon)) + ":" + encode(login.substring(colon + 1));
    service =
        new Target(
            oauth.tokenUrl(),
            Map.of(
                HttpHeaderNames.AUTHORIZATION,
                AsciiString.of(
                    "Basic " + Base64.getEncoder().encodeToString(basic.getBytes(UTF_8)))),
            HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED,
            Target.StatusListener.NONE);
    String form =
        "grant_type=client_credentials"
            + (oauth.scope() == null ? "" : "&scope=" + encode(oauth.scope()));
    grant = new Post("", form.getBytes(UTF_8), MAX_REPLY_BYTES);
  }

  private static String encode(String value) {
    return URLEncoder.encode(value, UTF_8);
  }

  /** Null while there is none. Asks for the next when that is due. */
  @Nullable Token current(long now) {
    Token usable = token != null && token.isUsable(now) ? token : null;
    if ((usable == null || now - usable.askedAt > usable.life / 2) && !busy && client.ready(1)) {
      busy = true;
      client.send(service, grant, new Renewal(System.nanoTime()));
      client.flush(() -> true);
    }
    return usable;
  }

  /** Why the last try gave no token. */
  @Nullable Trouble trouble() {
    return client.trouble() instanceof Trouble unreachable
        ? new Trouble("its token_url: " + unreachable.cause(), unreachable.lasting())
        : trouble;
  }

  @Override
  public void close() {
    client.close();
  }

  private final class Renewal implements Exchange.Listener {
    private final long askedAt;

    Renewal(long askedAt) {
      this.askedAt = askedAt;
    }

    @Override
    public void replied(Reply reply) {
      JsonNode body = parse(reply.body());
      String value = body.path("access_token").asText("");
      int status = reply.status();
      if (status == 200 && TOKEN.matcher(value).matches()) {
        long seconds = body.path("expires_in").asLong(UNSTATED_LIFE_SECONDS);
        token =
            new Token(
                value, askedAt, SECONDS.toNanos(Math.clamp(seconds, 1, LONGEST_LIFE_SECONDS)));
        end(null, 0);
        return;
      }
      String code = body.path("error").asText("");
      boolean lasting = status >= 300 && status < 500 && status != 408 && status != 429;
      String cause =
          "its token_url gave no token (HTTP %d%s)"
              .formatted(status, ERROR_CODE.matcher(code).matches() ? " " + code : "");
      end(new Trouble(cause, lasting), Math.max(RETRY_AFTER, reply.retryAfter().toNanos()));
    }

    @Override
    public void failed(String cause) {
      end(new Trouble("its token_url: " + cause, false), RETRY_AFTER);
    }

    @Override
    public void turnedAway() {
      failed("it turned the request away");
    }

    @Override
    public void arrived() {}

    private void end(@Nullable Trouble failure, long pause) {
      trouble = failure;
      var _ =
          loop.schedule(
              () -> {
                busy = false;
                onReady.run();
              },
              pause,
              NANOSECONDS);
    }

    private static JsonNode parse(byte[] body) {
      try {
        return Json.MAPPER.readTree(body);
      } catch (IOException _) {
        return MissingNode.getInstance();
      }
    }
  }
}
