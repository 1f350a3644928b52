package dev.lanternfish.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.cli.local.Jvm;
import dev.lanternfish.cli.local.RunFile;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.server.Node;
import dev.lanternfish.server.NodeConfig;
import dev.lanternfish.server.NodeMemory;
import dev.lanternfish.server.Secrets;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    sortOptions = false,
    description = {
      "Run one node. SIGTERM drains it first.",
      "LANTERNFISH_SECRET holds the cluster's secret, or LANTERNFISH_SECRET_FILE names a file with it. That file and the certificate are read again when they change. A new cluster's administrator, admin, gets the password in LANTERNFISH_ADMIN_PASSWORD, or else the one that 'lanternfish admin-password' prints."
    })
final class NodeCommand extends ServerCommand {
  @Option(names = "--role", required = true, description = "coordinator or worker.")
  Member.Role role;

  @Mixin final StoreOptions store = new StoreOptions();

  @Option(
      names = "--dir",
      required = true,
      description = "The node's own directory, which is disposable.")
  Path dir;

  @Option(names = "--listen", description = "The address to listen on.")
  String listen = "127.0.0.1";

  @Option(
      names = "--advertise",
      description =
          "The address at which other nodes reach this one. By default the one it listens on or, for 0.0.0.0, its host name.")
  @Nullable String advertise;

  @Option(names = "--port", description = "For other nodes. 0 takes any free port.")
  int port;

  @Option(names = "--sql-port", description = "For SQL clients, on a coordinator.")
  int sqlPort = 5439;

  @Option(
      names = "--http-port",
      description = "For metrics, health checks and the console. 0 takes any free port.")
  int httpPort;

  @Option(names = "--memory", description = "The whole budget, heap and native together.")
  NodeMemory memory = NodeMemory.parse("4g");

  @Option(
      names = "--answer-disk",
      defaultValue = "${env:LANTERNFISH_ANSWER_DISK:-16g}",
      description = "How much of its directory a worker fills with stored answers.")
  String answerDisk = "";

  @Option(
      names = "--data-disk",
      defaultValue = "${env:LANTERNFISH_DATA_DISK:-8g}",
      description = "How much of its directory a node fills with table data from S3. 0m for none.")
  String dataDisk = "";

  @Option(
      names = "--result-cache",
      defaultValue = "${env:LANTERNFISH_RESULT_CACHE}",
      description =
          "How much memory a coordinator fills with the results of queries. By default 2%% of --memory. 0m for none.")
  @Nullable String resultCache;

  @Option(
      names = "--name",
      description = "Unique in the cluster. By default made from the role, address and directory.")
  @Nullable String name;

  /**
   * With {@code --tls-key}, this lets clients verify the node. It is off, since it needs a
   * certificate from the operator. Give it wherever clients come from other machines. Its gain was
   * not measured, and it has no journal entry.
   */
  @Option(
      names = "--tls-cert",
      description = "A PEM certificate chain for clients. By default a self-signed one is made.")
  @Nullable Path tlsCert;

  @Option(names = "--tls-key", description = "Its unencrypted PEM key.")
  @Nullable Path tlsKey;

  @Option(names = "--run-file", hidden = true)
  @Nullable Path runFile;

  @Override
  List<String> jvmOptions() {
    return Jvm.forNode(memory);
  }

  @Override
  void serve() throws IOException, InterruptedException {
    try (RunFile status = runFile == null ? null : RunFile.hold(runFile)) {
      Node node = Node.start(config());
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      if (status != null) {
        status.write(node.self().sqlPort(), node.self().httpPort());
      }
      node.stranded()
          .thenAccept(
              reason -> {
                System.err.println("The node exits: " + reason.getMessage());
                Runtime.getRuntime().halt(1);
              });
      HeapWatch.run();
    }
  }

  private NodeConfig config() throws IOException {
    checkArgument((tlsCert == null) == (tlsKey == null), "--tls-cert and --tls-key go together");
    String host =
        advertise != null
            ? advertise
            : InetAddress.getByName(listen).isAnyLocalAddress()
                ? InetAddress.getLocalHost().getHostName()
                : listen;
    String defaultName =
        "%s-%s-%08x"
            .formatted(
                role.name().toLowerCase(Locale.ROOT),
                host,
                dir.toAbsolutePath().normalize().toString().hashCode());
    return new NodeConfig(
        requireNonNullElse(name, defaultName),
        role,
        store.config(),
        dir,
        new NodeConfig.Addresses(listen, host, port, sqlPort, httpPort),
        memory,
        answerDiskBytes(),
        NodeMemory.parseBytes(dataDisk),
        resultCache == null ? memory.resultCacheBytes() : NodeMemory.parseBytes(resultCache),
        new Secrets(System.getenv()),
        tlsCert == null || tlsKey == null ? null : new NodeConfig.Certificate(tlsCert, tlsKey));
  }

  private long answerDiskBytes() {
    long bytes = NodeMemory.parseBytes(answerDisk);
    checkArgument(bytes >= 16 << 20, "--answer-disk must be at least 16m");
    return bytes;
  }
}
