package dev.lanternfish.acceptance.operations;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.Main;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.Jvm;
import dev.lanternfish.cli.local.RunFile;
import dev.lanternfish.core.Json;
import dev.lanternfish.server.NodeMemory;
import dev.lanternfish.server.Secrets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;

/** Nodes started as an operator starts them, with the secret and the certificate in files. */
final class Deployment implements AutoCloseable {
  static final String COORDINATOR = "coordinator";
  static final String FIRST_SECRET = "the first secret of the cluster";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final Path store;
  final Path secret;
  final Path certificate;
  private final Path dir;
  private final Map<String, Process> nodes = new LinkedHashMap<>();

  Deployment(Path dir) throws Exception {
    this.dir = dir;
    store = dir.resolve("store");
    secret = Files.writeString(dir.resolve("secret"), FIRST_SECRET + "\n");
    certificate = dir.resolve("tls.crt");
    renewCertificate(90);
    assertThat(Main.commandLine(new Main()).execute("init", "--store=" + store)).isZero();
  }

  /** With a new key, so that for a moment the two files do not match. */
  void renewCertificate(int days) throws Exception {
    var openssl =
        new ProcessBuilder(
            TestCluster.tool("openssl").toString(),
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-noenc",
            "-subj",
            "/CN=lanternfish",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-days",
            Integer.toString(days),
            "-keyout",
            "tls.key",
            "-out",
            "tls.crt");
    assertThat(
            openssl
                .directory(dir.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor())
        .isZero();
  }

  /** A name that does not start with {@link #COORDINATOR} is a worker's. */
  void start(String... names) throws IOException {
    for (String name : names) {
      nodes.put(name, launch(name));
    }
    for (String name : names) {
      await()
          .atMost(Duration.ofMinutes(3))
          .failFast(
              () -> assertThat(nodes.get(name).isAlive()).as(Files.readString(log(name))).isTrue())
          .ignoreExceptions()
          .until(() -> get(name, "/ready").statusCode() == 200);
    }
  }

  private Process launch(String name) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Jvm.forNode(NodeMemory.parse("1g")));
    command.addAll(
        List.of(
            "-XX:ActiveProcessorCount=2",
            Main.class.getName(),
            "node",
            "--name=" + name,
            "--role=" + (name.startsWith(COORDINATOR) ? COORDINATOR : "worker"),
            "--store=" + store,
            "--dir=" + name,
            "--memory=1g",
            "--sql-port=0",
            "--tls-cert=tls.crt",
            "--tls-key=tls.key",
            "--run-file=" + dir.resolve(name + ".json")));
    var node =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log(name).toFile());
    node.environment().keySet().removeAll(Set.of(Secrets.CLUSTER_SECRET, Secrets.ADMIN_PASSWORD));
    node.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    node.environment()
        .put(
            Secrets.CLUSTER_SECRET_FILE,
            (Files.exists(ownSecret(name)) ? ownSecret(name) : secret).toString());
    return node.start();
  }

  /** If this file exists when the node starts, it takes the place of the shared one. */
  Path ownSecret(String node) {
    return dir.resolve(node + ".secret");
  }

  Process process(String node) {
    return requireNonNull(nodes.get(node));
  }

  Set<String> nodes() {
    return nodes.keySet();
  }

  Path log(String node) {
    return dir.resolve(node + ".log");
  }

  /** What {@code lanternfish admin-password} prints now. */
  String adminPassword() throws IOException {
    return new Secrets(Map.of(Secrets.CLUSTER_SECRET_FILE, secret.toString())).adminPassword();
  }

  /** Trusts only the certificate that is in the file now. */
  Sql connect(String password) throws IOException, SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/lanternfish?sslmode=verify-full&channelBinding=require&sslrootcert=%s"
            .formatted(ports(COORDINATOR).sqlPort(), certificate);
    return new Sql(DriverManager.getConnection(url, "admin", password));
  }

  String httpAddress(String node) throws IOException {
    return "127.0.0.1:" + ports(node).httpPort();
  }

  HttpResponse<String> get(String node, String path) throws IOException, InterruptedException {
    return get(URI.create("http://" + httpAddress(node) + path));
  }

  static HttpResponse<String> get(URI url) throws IOException, InterruptedException {
    return HTTP.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
  }

  static void eventually(String what, Callable<Boolean> condition) {
    await(what).atMost(Duration.ofMinutes(2)).pollInterval(Duration.ofMillis(200)).until(condition);
  }

  private RunFile.Contents ports(String node) throws IOException {
    return Json.read(Files.readAllBytes(dir.resolve(node + ".json")), RunFile.Contents.class);
  }

  /** Keeps the nodes' logs under target/cluster-logs. */
  @Override
  public void close() throws IOException {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
    Path logs = Files.createDirectories(Path.of("target/cluster-logs").resolve(dir.getFileName()));
    for (String node : nodes()) {
      Files.copy(log(node), logs.resolve(node + ".log"));
    }
  }
}
