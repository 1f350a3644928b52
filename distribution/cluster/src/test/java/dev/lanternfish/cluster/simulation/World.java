package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;

import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.leader.OwnerCount;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.core.model.Prices;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Machines, a network, a store and a gateway, on one timeline. */
final class World {
  static final String GATEWAY = "main";

  final Timeline time;
  final Bug bug;
  final OwnerCount ownerCount;
  final Network network;
  final Store store;
  final ModelGateway gateway;
  private final Map<String, ModelGateway> gateways = new HashMap<>();
  final List<Machine> machines = new ArrayList<>();
  final List<String> violations = new ArrayList<>();
  private final List<Consumer<Node>> programs = new ArrayList<>();

  /** Whether each fault leaves its victim behind, so that permits are lent during the next. */
  boolean faultsLeaveQueues;

  World(long seed, Bug bug, OwnerCount ownerCount, Quota quota) {
    this.time = new Timeline(seed);
    this.bug = bug;
    this.ownerCount = ownerCount;
    this.network = new Network(this);
    this.store = new Store(this);
    this.gateway = gateway(GATEWAY);
    new Catalog(store.truth()).commit(_ -> setQuota(GATEWAY, quota));
  }

  ModelGateway gateway(String name) {
    return gateways.computeIfAbsent(name, _ -> new ModelGateway(time));
  }

  /** Commits a model's gateways, which must exist. Returns the catalog's version. */
  long setPool(String model, String... names) {
    return new Catalog(store.truth())
        .commit(
            catalog -> {
              List<Route> routes =
                  Stream.of(names)
                      .map(name -> catalog.get("gateway/" + name, Gateway.class).orElseThrow())
                      .map(each -> new Route(each, model, Prices.of(0, 0), false))
                      .toList();
              return Change.NONE.put(
                  "pool/" + model, new Pool(model, catalog.version(), model, routes));
            })
        .version();
  }

  static Change setQuota(String name, Quota quota) {
    URI url = URI.create("http://gateway.invalid/v1");
    return Change.NONE.put(
        "gateway/" + name,
        new Gateway(name, url, quota, null, Duration.ofMinutes(1), Gateway.Http.AUTO));
  }

  /** Runs a program on every node that is up, and at each start from now on. */
  void install(Consumer<Node> program) {
    programs.add(program);
    machines.stream().filter(Machine::isUp).map(Machine::node).forEach(program);
  }

  void start(int coordinators, int workers) {
    for (int i = 0; i < coordinators + workers; i++) {
      Machine machine =
          i < coordinators
              ? new Machine(this, "coordinator-" + i, Role.COORDINATOR)
              : new Machine(this, "worker-" + (i - coordinators), Role.WORKER);
      machines.add(machine);
      network.add(machine);
      time.after(time.between(0, 500 * MILLISECOND), machine::start);
    }
  }

  void onStart(Node node) {
    programs.forEach(program -> program.accept(node));
  }

  List<Machine> withRole(Role role) {
    return machines.stream().filter(machine -> machine.role == role).toList();
  }

  /** The machine that wrote the newest ledger. */
  Machine leader() {
    return store.leader().map(network::machine).orElse(machines.getFirst());
  }

  void check(boolean holds, String violation, Object... details) {
    if (!holds) {
      violations.add("at %.3f s: ".formatted(time.now() / 1e9) + violation.formatted(details));
    }
  }
}
