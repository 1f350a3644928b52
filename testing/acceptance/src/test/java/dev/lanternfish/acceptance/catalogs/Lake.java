package dev.lanternfish.acceptance.catalogs;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.acceptance.execution.Python;
import dev.lanternfish.core.Json;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.component.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Iceberg's own REST server on loopback, behind bearer tokens, with PyIceberg as its other engine.
 */
public final class Lake implements AutoCloseable {
  /** Stands between the catalog and each request to commit. */
  public interface Gate {
    /**
     * @param apply passes the request on, now or later, and returns the catalog's status
     * @return the status to reply with
     */
    int pass(IntSupplier apply);
  }

  public static final String TOKEN = "a-lasting-token";
  static final String CLIENT_SECRET = "a-client-secret";

  /** The name of a warehouse for which it says that it takes idempotency keys. */
  public static final String IDEMPOTENT = "idempotent";

  /** Where it keeps its tables, as a catalog's {@code locations} says that. */
  public final String template;

  public volatile Gate gate = IntSupplier::getAsInt;
  final AtomicInteger logins = new AtomicInteger();
  final AtomicInteger requests = new AtomicInteger();

  /** What it says about reading each table, by the table's own name. */
  final Map<String, Map<String, String>> tableConfigs = new ConcurrentHashMap<>();

  final Map<String, Map<String, String>> credentials = new ConcurrentHashMap<>();

  final Map<String, String> locations = new ConcurrentHashMap<>();

  /** Tables that it stages only once, and whether it has. */
  final Map<String, Boolean> stagedOnce = new ConcurrentHashMap<>();

  private final Set<String> issuedTokens = ConcurrentHashMap.newKeySet();
  private final Server server =
      new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  public final InMemoryCatalog catalog =
      new InMemoryCatalog() {
        @Override
        protected String defaultWarehouseLocation(TableIdentifier table) {
          return locations.getOrDefault(table.name(), super.defaultWarehouseLocation(table));
        }
      };
  private volatile CompletableFuture<Boolean> answering = CompletableFuture.completedFuture(true);

  public Lake(Path warehouse) throws Exception {
    template = warehouse + "/{namespace}/{table}";
    catalog.initialize("lake", Map.of("warehouse", "file://" + warehouse));
    var context = new ServletContextHandler();
    context.addServlet(new RESTCatalogServlet(new Adapter()), "/*");
    context.addFilter(
        (Filter)
            (request, response, next) ->
                guard((HttpServletRequest) request, (HttpServletResponse) response, next),
        "/*",
        EnumSet.of(DispatcherType.REQUEST));
    server.setHandler(context);
    server.start();
  }

  public String uri() {
    return "http://127.0.0.1:" + server.getURI().getPort();
  }

  void issue(String token) {
    issuedTokens.add(token);
  }

  void expireTokens() {
    issuedTokens.clear();
  }

  /** Until {@link #answer}, it refuses even the tokens that it has just issued. */
  void refuse() {
    answering = CompletableFuture.completedFuture(false);
  }

  void hang() {
    answering = new CompletableFuture<>();
  }

  void answer() {
    gate = IntSupplier::getAsInt;
    answering.obtrudeValue(true);
  }

  /** Runs a script that has {@code lake}, and {@code make(name, rows)} to create a table. */
  @CanIgnoreReturnValue
  public String python(String script) throws Exception {
    return Python.run(
        """
        import os, sys
        os.environ.update(AWS_EC2_METADATA_DISABLED='true', no_proxy='127.0.0.1')
        import pyarrow as pa, pyarrow.parquet as pq
        from pyiceberg.catalog.rest import RestCatalog
        lake = RestCatalog('lake', uri=sys.argv[1], token=sys.argv[2])
        def make(name, rows, **options):
            namespace = name.rpartition('.')[0]
            if not lake.namespace_exists(namespace): lake.create_namespace(namespace)
            table = lake.create_table(name, pa.table(rows).schema, **options)
            table.append(pa.table(rows))
            return table
        """
            + script,
        uri(),
        TOKEN);
  }

  private void guard(HttpServletRequest request, HttpServletResponse response, FilterChain next)
      throws IOException, ServletException {
    requests.incrementAndGet();
    boolean admits = answering.join();
    String token = String.valueOf(request.getHeader("Authorization")).replace("Bearer ", "");
    if (request.getRequestURI().endsWith("/oauth/tokens")
        && CLIENT_SECRET.equals(request.getParameter("client_secret"))) {
      String issued = "issued/" + logins.incrementAndGet() + "+a=";
      issuedTokens.add(issued);
      response
          .getOutputStream()
          .write(
              Json.write(
                  Map.of("access_token", issued, "token_type", "bearer", "expires_in", 3600)));
    } else if (admits && (token.equals(TOKEN) || issuedTokens.contains(token))) {
      next.doFilter(inPagesOfOne(request), response);
    } else {
      response.setStatus(401);
      response
          .getOutputStream()
          .write(
              Json.write(
                  Map.of(
                      "error",
                      Map.of(
                          "message",
                          "unknown token " + inEachEncoding(token),
                          "type",
                          "NotAuthorizedException",
                          "code",
                          401))));
    }
  }

  /** Plain, as in a URL, and as JSON writers escape it. */
  private static String inEachEncoding(String token) {
    return String.join(
        " ",
        token,
        token.replace("/", "%2f").replace("+", "%2B"),
        token.replace("/", "\\/").replace("=", "\\u003d"));
  }

  private static HttpServletRequest inPagesOfOne(HttpServletRequest request) {
    return new HttpServletRequestWrapper(request) {
      /** The server parts namespaces by an escaped dot, which Python's HTTP client unescapes. */
      @Override
      public String getRequestURI() {
        return super.getRequestURI().replace(".", "%2E");
      }

      @Override
      public Map<String, String[]> getParameterMap() {
        Map<String, String[]> parameters = new HashMap<>(super.getParameterMap());
        parameters.put("pageSize", new String[] {"1"});
        return parameters;
      }
    };
  }

  private static ErrorResponse error(int status) {
    return ErrorResponse.builder()
        .responseCode(status)
        .withMessage("status " + status)
        .withType("Gate")
        .build();
  }

  private final class Adapter extends RESTCatalogAdapter {
    Adapter() {
      super(catalog);
    }

    @Override
    protected <T extends RESTResponse> @Nullable T execute(
        HTTPRequest request,
        Class<T> type,
        Consumer<ErrorResponse> errors,
        Consumer<Map<String, String>> headers) {
      if (request.body() instanceof CreateTableRequest create
          && Boolean.TRUE.equals(stagedOnce.replace(create.name(), true))) {
        errors.accept(error(409));
      }
      T response =
          request.body() instanceof UpdateTableRequest
              ? commit(request, type, errors)
              : super.execute(request, type, errors, headers);
      if (response instanceof ConfigResponse config
          && IDEMPOTENT.equals(request.queryParameters().get("warehouse"))) {
        return type.cast(
            ConfigResponse.builder()
                .withDefaults(config.defaults())
                .withOverrides(config.overrides())
                .withEndpoints(config.endpoints())
                .withIdempotencyKeyLifetime("PT30M")
                .build());
      }
      if (!(response instanceof LoadTableResponse loaded)) {
        return response;
      }
      String table =
          request.body() instanceof CreateTableRequest create
              ? create.name()
              : request.path().substring(request.path().lastIndexOf('/') + 1);
      LoadTableResponse.Builder reply =
          LoadTableResponse.builder()
              .withTableMetadata(loaded.tableMetadata())
              .addAllConfig(tableConfigs.getOrDefault(table, Map.of()));
      if (credentials.containsKey(table)
          && request.headers().contains("X-Iceberg-Access-Delegation")) {
        reply.addCredential(
            ImmutableCredential.builder()
                .prefix(loaded.tableMetadata().location())
                .config(credentials.get(table))
                .build());
      }
      return type.cast(reply.build());
    }

    private <T extends RESTResponse> @Nullable T commit(
        HTTPRequest request, Class<T> type, Consumer<ErrorResponse> errors) {
      var reply = new AtomicReference<T>();
      int status =
          gate.pass(
              () -> {
                var code = new AtomicInteger(200);
                try {
                  reply.set(super.execute(request, type, error -> code.set(error.code()), _ -> {}));
                } catch (RESTException _) {
                  // It follows the error's report.
                }
                return code.get();
              });
      if (status != 200) {
        errors.accept(error(status));
        return null;
      }
      return reply.get();
    }
  }

  @Override
  public void close() {
    answer();
    LifeCycle.stop(server);
  }
}
