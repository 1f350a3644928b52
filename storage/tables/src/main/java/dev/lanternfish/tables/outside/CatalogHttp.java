package dev.lanternfish.tables.outside;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.DefaultHttpRequestRetryStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.BaseHTTPClient;
import org.apache.iceberg.rest.ErrorHandler;
import org.apache.iceberg.rest.HTTPHeaders;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.auth.AuthSession;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.jspecify.annotations.Nullable;

/** Carries the requests of Iceberg's client, whose own transport holds each reply as one text. */
final class CatalogHttp extends BaseHTTPClient {
  private static final int CONNECTIONS = 100;
  private static final int RETRIES = 2;
  private static final int MOST_ERROR_BYTES = 1 << 20;
  private static final ScopedValue<Boolean> WITHOUT_HISTORY = ScopedValue.newInstance();
  private static final ScopedValue<UUID> IDEMPOTENCY_KEY = ScopedValue.newInstance();

  private final URI uri;
  private final Map<String, String> ownHeaders;
  private final CloseableHttpClient http;
  private final AuthSession session;

  CatalogHttp(URI uri, Map<String, String> headers) {
    this(uri, headers, connect(), AuthSession.EMPTY);
  }

  private CatalogHttp(
      URI uri, Map<String, String> headers, CloseableHttpClient http, AuthSession session) {
    this.uri = uri;
    this.ownHeaders = headers;
    this.http = http;
    this.session = session;
  }

  private static CloseableHttpClient connect() {
    return HttpClients.custom()
        .setConnectionManager(
            PoolingHttpClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setMaxConnTotal(CONNECTIONS)
                .setMaxConnPerRoute(CONNECTIONS)
                .setDefaultConnectionConfig(
                    ConnectionConfig.custom()
                        .setConnectTimeout(5, TimeUnit.SECONDS)
                        .setSocketTimeout(20, TimeUnit.SECONDS)
                        .build())
                .build())
        .setRetryStrategy(
            new DefaultHttpRequestRetryStrategy(RETRIES, TimeValue.ofSeconds(1)) {
              @Override
              public boolean retryRequest(HttpResponse reply, int tries, HttpContext context) {
                boolean reads =
                    Method.isSafe(HttpClientContext.cast(context).getRequest().getMethod());
                return tries <= RETRIES
                    && (reply.getCode() == HttpStatus.SC_TOO_MANY_REQUESTS
                        || (reads && reply.getCode() >= HttpStatus.SC_SERVER_ERROR));
              }
            })
        .build();
  }

  /** The tables that the step loads have only their current snapshots. */
  static <T> T withoutHistory(Supplier<T> step) {
    return ScopedValue.where(WITHOUT_HISTORY, true).call(step::get);
  }

  /** Iceberg's client makes a new key for each request, and only if the catalog takes such keys. */
  static void withIdempotencyKey(UUID key, Runnable request) {
    ScopedValue.where(IDEMPOTENCY_KEY, key).run(request);
  }

  @Override
  public RESTClient withAuthSession(AuthSession other) {
    return new CatalogHttp(uri, ownHeaders, http, other);
  }

  @Override
  protected HTTPRequest buildRequest(
      HTTPRequest.HTTPMethod method,
      String path,
      @Nullable Map<String, String> parameters,
      @Nullable Map<String, String> headers,
      @Nullable Object body) {
    Map<String, String> all = new HashMap<>(ownHeaders);
    all.put(HttpHeaders.ACCEPT, "application/json");
    all.put(
        HttpHeaders.CONTENT_TYPE,
        body instanceof Map ? "application/x-www-form-urlencoded" : "application/json");
    all.putAll(requireNonNullElse(headers, Map.of()));
    if (IDEMPOTENCY_KEY.isBound()) {
      all.replace(RESTUtil.IDEMPOTENCY_KEY_HEADER, IDEMPOTENCY_KEY.get().toString());
    }
    Map<String, String> query = new HashMap<>(requireNonNullElse(parameters, Map.of()));
    if (WITHOUT_HISTORY.isBound()) {
      query.replace("snapshots", "refs");
    }
    return session.authenticate(
        ImmutableHTTPRequest.builder()
            .baseUri(uri)
            .method(method)
            .path(path)
            .queryParameters(query)
            .headers(HTTPHeaders.of(all))
            .body(body)
            .build());
  }

  @Override
  protected <T extends RESTResponse> @Nullable T execute(
      HTTPRequest request,
      @Nullable Class<T> type,
      Consumer<ErrorResponse> errors,
      Consumer<Map<String, String>> replyHeaders) {
    var sent = new HttpUriRequestBase(request.method().name(), request.requestUri());
    request.headers().entries().forEach(header -> sent.addHeader(header.name(), header.value()));
    if (request.encodedBody() instanceof String body) {
      sent.setEntity(new StringEntity(body, UTF_8));
    }
    try {
      return http.execute(
          sent,
          reply -> {
            if (reply.getCode() >= HttpStatus.SC_REDIRECTION) {
              errors.accept(error(reply, errors));
              throw new RESTException("status %d", reply.getCode());
            }
            return type == null || reply.getEntity() == null
                ? null
                : read(sent, reply.getEntity().getContent(), type);
          });
    } catch (IOException e) {
      throw new RESTException(e, "the request failed");
    }
  }

  private static <T> T read(HttpUriRequestBase request, InputStream body, Class<T> type)
      throws IOException {
    try {
      return CatalogReply.read(body, type, !WITHOUT_HISTORY.isBound());
    } catch (RuntimeException | Error e) {
      // Closing the reply would read the rest of it.
      request.abort();
      throw e;
    }
  }

  private static ErrorResponse error(ClassicHttpResponse reply, Consumer<ErrorResponse> handler)
      throws IOException {
    String body =
        reply.getEntity() == null
            ? ""
            : new String(reply.getEntity().getContent().readNBytes(MOST_ERROR_BYTES), UTF_8);
    try {
      return ((ErrorHandler) handler).parseResponse(reply.getCode(), body);
    } catch (RuntimeException _) {
      // A proxy or a balancer has answered.
      return ErrorResponse.builder()
          .responseCode(reply.getCode())
          .withType("RESTException")
          .withMessage((reply.getCode() + " " + body).strip())
          .build();
    }
  }

  /** Iceberg closes the clients of its sessions, which all share the connections. */
  @Override
  public void close() {}

  void disconnect() {
    http.close(CloseMode.GRACEFUL);
  }
}
