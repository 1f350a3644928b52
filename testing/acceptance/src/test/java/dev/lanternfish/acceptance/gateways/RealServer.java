package dev.lanternfish.acceptance.gateways;

import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.core.LocalPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.proxy.ProxyHandler;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/** Someone else's server on loopback, with its protections as they come. */
record RealServer(int port, AutoCloseable running) implements AutoCloseable {
  private static final String NGINX_CONFIGURATION =
      """
      daemon off;
      master_process off;
      pid nginx.pid;
      user root;
      events { worker_connections 8000; }
      http {
        log_format address $server_addr;
        access_log addresses.log address;
        client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
        uwsgi_temp_path .; scgi_temp_path .;
        upstream model { server %2$s; keepalive 2000; }
        server {
          listen 127.0.0.1:%1$d ssl;
          listen 127.0.0.2:%1$d ssl;
          http2 on;
          ssl_certificate certificate.pem;
          ssl_certificate_key key.pem;
          location / { proxy_pass http://model; proxy_http_version 1.1; proxy_set_header Connection ""; }
        }
      }
      """;

  /** Serves TLS for that name on two addresses, and logs which of them each request came to. */
  static RealServer nginx(Path directory, String name, URI behind) throws Exception {
    run(
        directory,
        "openssl",
        "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem -subj /CN=%1$s -addext subjectAltName=DNS:%1$s"
            .formatted(name));
    int port = LocalPorts.reserve(1);
    Files.writeString(
        directory.resolve("nginx.conf"),
        NGINX_CONFIGURATION.formatted(port, behind.getAuthority()));
    String options = "-p . -e stderr -c nginx.conf";
    run(directory, "nginx", options + " -t");
    return new RealServer(port, start(directory, "nginx", options));
  }

  static RealServer jetty(URI behind) throws Exception {
    Server server = new Server();
    var connector =
        new ServerConnector(server, new HTTP2CServerConnectionFactory(new HttpConfiguration()));
    connector.setHost("127.0.0.1");
    server.addConnector(connector);
    server.setHandler(
        new ProxyHandler.Reverse(
            request -> HttpURI.build(request.getHttpURI()).port(behind.getPort())) {
          @Override
          protected void configureHttpClient(HttpClient upstream) {
            super.configureHttpClient(upstream);
            upstream.setMaxConnectionsPerDestination(4000);
          }
        });
    server.start();
    return new RealServer(connector.getLocalPort(), server::stop);
  }

  static RealServer llamaCpp(Path directory, String options) throws Exception {
    Path script = Path.of("src/test/resources/gateways/toy_model.py");
    Files.copy(script, directory.resolve(script.getFileName()));
    run(directory, "python", "toy_model.py toy.gguf");
    int port = LocalPorts.reserve(1);
    String common = "--offline --no-webui --threads 1 -m toy.gguf --host 127.0.0.1 --port " + port;
    var server = new RealServer(port, start(directory, "llama-server", common + " " + options));
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> URI.create(server.url() + "/health").toURL().openStream().close());
    } catch (RuntimeException e) {
      server.close();
      throw e;
    }
    return server;
  }

  String url() {
    return "http://127.0.0.1:" + port + "/v1";
  }

  @Override
  @SuppressWarnings("try") // Jetty's stop declares Exception.
  public void close() throws Exception {
    running.close();
  }

  private static void run(Path directory, String program, String arguments) throws Exception {
    if (process(directory, program, arguments).waitFor() != 0) {
      throw new IllegalStateException(Files.readString(directory.resolve(program + ".log")));
    }
  }

  private static AutoCloseable start(Path directory, String program, String arguments)
      throws IOException {
    Process process = process(directory, program, arguments);
    return () -> process.destroyForcibly().waitFor();
  }

  private static Process process(Path directory, String program, String arguments)
      throws IOException {
    List<String> command =
        Stream.concat(
                Stream.of(TestCluster.tool("gateways", program).toString()),
                Stream.of(arguments.split(" ", -1)))
            .toList();
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(program + ".log").toFile())
        .start();
  }
}
