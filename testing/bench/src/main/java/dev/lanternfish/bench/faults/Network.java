package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.cli.local.Hosts;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A private network on which each node has a namespace and an address, so that packets can be lost
 * without either end being told. The clients, the gateway and the store sit on its bridge.
 */
final class Network implements Hosts, AutoCloseable {
  /** The option that tells a command that it is in its own namespace. */
  static final String INSIDE = "--inside-namespace";

  static final String GATEWAY = "10.0.0.2";
  static final String STORE = "10.0.0.3";
  static final String VANISHING_CLIENT = "10.0.0.4";

  private static final String CLIENTS = "10.0.0.1";
  private static final String NOBODY = "02:00:00:00:00:ff";

  /** By address. Each process only keeps its namespace alive, and ends with this one. */
  private final Map<String, Process> namespaces = new HashMap<>();

  /** One direction between a node and an address. */
  record Route(LocalNode from, String to) {}

  /** This process must be alone in a new namespace: see {@link #rerunInOwnNamespace}. */
  Network() throws IOException {
    checkState(
        // A new namespace has no address yet.
        Files.readString(Path.of("/proc/net/fib_trie")).isEmpty(),
        "the check changes no network but its own");
    ip(List.of(), "link set lo up", "link add name lan type bridge", "link set lan up");
    for (String address : List.of(CLIENTS, GATEWAY, STORE, VANISHING_CLIENT)) {
      ip(List.of(), "address add " + address + "/16 dev lan");
    }
  }

  /** Runs this process's command again, with {@link #INSIDE}, and returns its exit status. */
  static int rerunInOwnNamespace() throws IOException, InterruptedException {
    ProcessHandle.Info self = ProcessHandle.current().info();
    List<String> command = new ArrayList<>(List.of("unshare", "--map-root-user", "--net"));
    command.add(self.command().orElseThrow());
    command.addAll(List.of(self.arguments().orElseThrow()));
    command.add(INSIDE);
    Process child = new ProcessBuilder(command).inheritIO().start();
    Runtime.getRuntime().addShutdownHook(new Thread(child::destroy));
    return child.waitFor();
  }

  @Override
  public String address(LocalNode node) {
    return "10.0.%d.%d".formatted(node.role() == Role.WORKER ? 2 : 1, node.index() + 1);
  }

  @Override
  public synchronized List<String> launcher(LocalNode node) throws IOException {
    String address = address(node);
    Process known = namespaces.get(address);
    if (known != null) {
      return enter(known);
    }
    Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
    checkState(holder.inputReader().readLine() != null, "cannot make a network namespace");
    namespaces.put(address, holder);
    String port = "node" + namespaces.size();
    ip(
        List.of(),
        "link add name %s type veth peer name eth0 netns %d".formatted(port, holder.pid()),
        "link set %s master lan up".formatted(port));
    ip(
        enter(holder),
        "link set lo up",
        "address add " + address + "/16 dev eth0",
        "link set eth0 up");
    return enter(holder);
  }

  /** From now on these routes' packets go to a hardware address that nobody has. */
  void cut(List<Route> routes) throws IOException {
    for (Route route : routes) {
      ip(
          launcher(route.from),
          "neighbour replace %s lladdr %s dev eth0 nud permanent".formatted(route.to, NOBODY));
    }
  }

  void heal(List<Route> routes) throws IOException {
    for (Route route : routes) {
      ip(launcher(route.from), "neighbour delete %s dev eth0".formatted(route.to));
    }
  }

  private static List<String> enter(Process holder) {
    return List.of("nsenter", "--net", "--target=" + holder.pid());
  }

  private static void ip(List<String> launcher, String... lines) throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of("ip", "-batch", "-"));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (var input = process.outputWriter()) {
      input.write(String.join("\n", lines) + "\n");
    }
    checkState(process.onExit().join().exitValue() == 0, "ip failed: %s", List.of(lines));
  }

  @Override
  public synchronized void close() {
    namespaces.values().forEach(Process::destroyForcibly);
  }
}
