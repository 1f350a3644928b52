package dev.lanternfish.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.cluster.StatementLeases.End;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.store.catalog.Installation;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The control plane over real sockets. The simulation covers the faults. */
@Timeout(90)
class ControlPlaneTest {
  private record Node(RpcServer rpc, ControlPlane cluster) {
    void stop() {
      cluster.close();
      rpc.close();
    }

    List<String> names() {
      return cluster.membership().members().stream().map(Member::name).toList();
    }
  }

  private final ObjectStore store = new InMemoryStore();
  private final Transport transport = new Transport("test", 2);
  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::stop);
    transport.close();
  }

  @Test
  void nodesFindEachOtherAndOutliveTheLeader() {
    Node worker = start("worker", Role.WORKER, "secret");
    Node first = start("first", Role.COORDINATOR, "secret");
    first.cluster.joined().join();
    Node second = start("second", Role.COORDINATOR, "secret");
    await().until(() -> second.names().equals(List.of("first", "second", "worker")));
    assertThat(second.cluster.membership().loads().join())
        .containsEntry("worker", new NodeLoad(1, 2, 3));

    var gateway =
        new Gateway(
            "main",
            URI.create("http://127.0.0.1/v1"),
            new Quota(100, 0, 0, 0),
            null,
            Duration.ofSeconds(1),
            Gateway.Http.AUTO);
    long version =
        new Catalog(store).commit(_ -> Change.NONE.put("gateway/main", gateway)).version();
    second.cluster.quotasInForce(version).join();
    assertThat(worker.cluster.permits("main").tryAcquire(1)).isNotNull();
    assertThat(second.cluster.membership().assignment("main").orElseThrow().owners())
        .containsExactly(worker.rpc.self());
    assertThat(second.cluster.permits("main").tryAcquire(1)).isNull();

    first.stop();
    await().until(() -> worker.names().equals(List.of("second", "worker")));
    assertThat(worker.cluster.membership().leader()).isEqualTo(Optional.of("second"));
    await().until(() -> worker.cluster.permits("main").tryAcquire(1) != null);
  }

  @Test
  void aLeaseEndsWithItsStatementAndADrainedWorkerIsNotActive() {
    Node coordinator = start("coordinator", Role.COORDINATOR, "secret");
    Node worker = start("worker", Role.WORKER, "secret");
    var statement =
        new StatementContext(
            "q1",
            "coordinator",
            "ana",
            false,
            Instant.EPOCH,
            ZoneOffset.UTC,
            ModelSettings.DEFAULT);
    await().until(() -> worker.names().size() == 2);
    var end = new CompletableFuture<End>();

    StatementLeases.Grant grant = coordinator.cluster.leases().grant("q1");
    StatementLeases.Lease lease = worker.cluster.leases().hold(statement, end::complete);
    await().until(lease::isValid);
    grant.close();
    assertThat(end.join()).isEqualTo(End.REVOKED);
    assertThat(lease.isValid()).isFalse();

    worker.cluster.drain().join();
    await().until(() -> coordinator.cluster.membership().activeWorkers().isEmpty());
    assertThat(coordinator.names()).contains("worker");
  }

  @Test
  void aNodeWithAnotherSecretIsToldSo() {
    start("coordinator", Role.COORDINATOR, "secret").cluster.joined().join();
    assertThatThrownBy(start("worker", Role.WORKER, "other").cluster.joined()::join)
        .hasMessageContaining("different cluster secret");
  }

  @Test
  void aNodeOnAReplicaOfTheStoreIsRefused() {
    Node coordinator = start("coordinator", Role.COORDINATOR, "secret");
    coordinator.cluster.joined().join();
    ObjectStore own = new InMemoryStore();
    // It reads all that the leader writes, and keeps its own writes to itself.
    ObjectStore replica =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) ->
                method.invoke(
                    method.getName().matches("put.*|create|delete|swap") ? own : store, arguments));

    assertThatThrownBy(start("worker", Role.WORKER, "secret", replica).cluster.joined()::join)
        .hasMessageContaining("does not see what this node writes");
    assertThat(coordinator.names()).containsExactly("coordinator");
    assertThat(own.list("")).isEmpty();
  }

  @Test
  void aStrangerAtTheLastLeadersAddressStopsNoCoordinator() {
    Node first = start("first", Role.COORDINATOR, "secret");
    first.cluster.joined().join();
    first.stop();
    nodes.remove(first);
    try (var _ =
        RpcServer.start(
            transport,
            new RpcServer.Config(
                "stranger", "127.0.0.1", null, first.rpc.self().port(), "other"))) {
      Node second = start("second", Role.COORDINATOR, "secret");
      second.cluster.joined().join();
      assertThat(second.cluster.membership().leader()).hasValue("second");
    }
  }

  @Test
  void aSecondLiveNodeOfOneNameIsRefused() {
    Node coordinator = start("coordinator", Role.COORDINATOR, "secret");
    Node first = start("worker", Role.WORKER, "secret");
    first.cluster.joined().join();
    assertThatThrownBy(start("worker", Role.WORKER, "secret").cluster.joined()::join)
        .hasMessageContaining("the name is taken by " + first.rpc.self());
    assertThat(coordinator.cluster.membership().activeWorkers())
        .containsExactly(first.cluster.membership().self());
  }

  @Test
  void aLedgerOfANewerFormatIsRefused() {
    store.put("keeper/00000000000000000001.json", Json.write(Map.of("format", 7)));
    assertThatThrownBy(start("coordinator", Role.COORDINATOR, "secret").cluster.joined()::join)
        .hasMessageContaining("format 7");
  }

  @Test
  void aLeaderThatWasLeftRunningThroughARestoreLeavesTheNewLedgersAlone() {
    Catalogs.init(store);
    CatalogSnapshot backup = new Catalog(store).snapshot();
    Node forgotten = start("forgotten", Role.COORDINATOR, "secret");
    forgotten.cluster.joined().join();
    store.list("catalog/").forEach(file -> store.delete(file.key()));
    new Installation(store, backup).finish(_ -> Change.NONE);

    Node successor = start("successor", Role.COORDINATOR, "secret");
    successor.cluster.joined().join();

    assertThat(successor.cluster.membership().leader()).hasValue("successor");
    assertThat(successor.names()).containsExactly("successor");
    assertThat(forgotten.cluster.stranded())
        .succeedsWithin(Duration.ofMinutes(1))
        .asString()
        .contains("the store was replaced");
    assertThat(successor.cluster.stranded()).isNotDone();
  }

  @Test
  @KnownBug(value = "Z6040", failure = "ledgers in the new store.* Expecting empty but was")
  void aLeaderWritesNothingIntoANewStoreThatHasTakenItsPlace() {
    ObjectStore fresh = new InMemoryStore();
    List.of(store, fresh).forEach(Catalogs::init);
    var current = new AtomicReference<>(store);
    ObjectStore place =
        Reflection.newProxy(
            ObjectStore.class, (_, method, arguments) -> method.invoke(current.get(), arguments));
    Node forgotten = start("forgotten", Role.COORDINATOR, "secret", place);
    forgotten.cluster.joined().join();

    current.set(fresh);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> forgotten.cluster.stranded().isDone() || !fresh.list("keeper/").isEmpty());
    assertThat(fresh.list("keeper/")).as("ledgers in the new store").isEmpty();
  }

  private Node start(String name, Role role, String secret) {
    return start(name, role, secret, store);
  }

  private Node start(String name, Role role, String secret, ObjectStore store) {
    var rpc = RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, secret));
    var self = new Member(rpc.self(), role, Member.State.ACTIVE, 0, 0);
    var cluster =
        new ControlPlane(rpc, store, new Catalog(store), self, () -> new NodeLoad(1, 2, 3));
    cluster.start();
    nodes.add(new Node(rpc, cluster));
    return nodes.getLast();
  }
}
