package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's key or token and further headers, as this node has them. It belongs to one thread.
 */
public final class Credentials implements AutoCloseable {
  private static final String ANTHROPIC_VERSION = "2026-10-21";
  private static final long REREAD_INTERVAL = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_KEY_BYTES = 16 << 10;
  private static final Pattern KEY = Pattern.compile("[ -~]{1," + (MAX_KEY_BYTES - 1) + "}");
  private static final Pattern HEADER = Pattern.compile("([\\w!#$%&'*+.^`|~-]+) *: *([ -~]+)");
  private static final Set<String> OUR_HEADERS =
      Set.of(
          "host",
          "content-type",
          "content-length",
          "accept-encoding",
          "transfer-encoding",
          "connection",
          "keep-alive",
          "te",
          "upgrade");

  private final Gateway gateway;
  private final Map<String, String> environment;
  private final Transport transport;
  private final Runnable onReady;
  private @Nullable AccessTokens tokens;
  private AccessTokens.@Nullable Token token;
  private @Nullable Target target;
  private long readAt;

  /**
   * @param onReady runs when it is worth asking for the {@link #target} again after a null
   */
  public Credentials(
      Transport transport, Gateway gateway, Map<String, String> environment, Runnable onReady) {
    this.transport = transport;
    this.onReady = onReady;
    this.gateway = gateway;
    this.environment = environment;
  }

  /**
   * A key file is read again each second. While it is being replaced, the last key is used.
   *
   * @return null while an access token is awaited
   * @throws SqlException naming the variable or file that is of no use, but never its content
   */
  public @Nullable Target target(long nowNanos) {
    if (gateway.oauth() instanceof Gateway.OAuth oauth) {
      AccessTokens.Token newest = tokens(oauth).current(nowNanos);
      target = newest == token ? target : null;
      token = newest;
      if (token == null) {
        return null;
      }
    }
    if (target == null
        || (gateway.apiKeyFile() != null
            && (nowNanos - readAt > REREAD_INTERVAL || target.onStatus.excuses(401)))) {
      target = read();
      readAt = nowNanos;
    }
    return target;
  }

  /** Reads the key file again at once. */
  boolean hasOtherKeyThan(Target used) {
    target = read();
    return !target.headers.equals(used.headers);
  }

  /** Why there is no target, if a try for a token has failed. */
  public GatewayClient.@Nullable Trouble trouble() {
    return tokens != null && token == null ? tokens.trouble() : null;
  }

  @Override
  public void close() {
    if (tokens != null) {
      tokens.close();
    }
  }

  private AccessTokens tokens(Gateway.OAuth oauth) {
    if (tokens == null) {
      String login = usable(environment.get(oauth.clientEnv()));
      if (login == null || !login.contains(":")) {
        throw missing(
            "an OAuth client", "environment has no \"id:secret\" in " + oauth.clientEnv());
      }
      tokens = new AccessTokens(transport, gateway, oauth, login, onReady);
    }
    return tokens;
  }

  private Target read() {
    Map<AsciiString, AsciiString> headers = new LinkedHashMap<>();
    boolean anthropic = gateway.api() == Gateway.Api.ANTHROPIC;
    if (anthropic) {
      headers.put(AsciiString.of("anthropic-version"), AsciiString.of(ANTHROPIC_VERSION));
    }
    if (token != null) {
      headers.put(HttpHeaderNames.AUTHORIZATION, AsciiString.of("Bearer " + token.value));
    }
    Target.StatusListener listener = token == null ? Target.StatusListener.NONE : token;
    String variable = gateway.apiKeyEnv();
    String file = gateway.apiKeyFile();
    if (variable != null || file != null) {
      String key =
          file == null
              ? usable(environment.get(variable))
              : KeyFile.of(gateway, file).choose(readKey(file));
      if (key == null) {
        throw missing(
            "an API key",
            file == null ? "environment has no usable " + variable : "file " + file + " has none");
      }
      if (file != null) {
        listener = KeyFile.of(gateway, file).listenerFor(key);
      }
      if (anthropic) {
        headers.put(AsciiString.of("x-api-key"), AsciiString.of(key));
      } else {
        headers.put(HttpHeaderNames.AUTHORIZATION, AsciiString.of("Bearer " + key));
      }
    }
    gateway.headersEnv().forEach(name -> addHeaders(name, headers));
    return new Target(gateway.url(), headers, HttpHeaderValues.APPLICATION_JSON, listener);
  }

  private void addHeaders(String variable, Map<AsciiString, AsciiString> headers) {
    String lines = environment.getOrDefault(variable, "").strip();
    for (String line : Splitter.onPattern("\\R+").trimResults().split(lines)) {
      Matcher header = HEADER.matcher(line);
      AsciiString name = AsciiString.of(header.matches() ? header.group(1) : "").toLowerCase();
      if (name.isEmpty() || OUR_HEADERS.contains(name.toString())) {
        throw missing("headers", "environment has no usable \"Name: value\" in " + variable);
      }
      headers.put(name, AsciiString.of(header.group(2)));
    }
  }

  private static @Nullable String readKey(String file) {
    Path path = Path.of(file);
    if (!Files.isRegularFile(path)) {
      return null;
    }
    try (InputStream in = Files.newInputStream(path)) {
      return usable(new String(in.readNBytes(MAX_KEY_BYTES), UTF_8).replace("\uFEFF", ""));
    } catch (IOException _) {
      return null;
    }
  }

  private static @Nullable String usable(@Nullable String key) {
    return key != null && KEY.matcher(key.strip()).matches() ? key.strip() : null;
  }

  private SqlException missing(String what, String why) {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        "gateway \"%s\" needs %s, but a worker's %s".formatted(gateway.name(), what, why));
  }
}
