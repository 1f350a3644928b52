package dev.lanternfish.tables;

import static dev.lanternfish.tables.Warehouse.T;
import static dev.lanternfish.tables.Warehouse.column;
import static dev.lanternfish.tables.Warehouse.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Colleagues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Three coordinators append to one table through the first. */
@Timeout(60)
class SharedAppendsTest {
  private final Queue<Runnable> beforeEntries = new ConcurrentLinkedQueue<>();
  private final List<String> metadataRead = new CopyOnWriteArrayList<>();
  private final List<Thread> offers = new CopyOnWriteArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          if (beforeEntries.poll() instanceof Runnable step) {
            step.run();
          }
          return super.putIfAbsent(key, content);
        }

        @Override
        public Optional<byte[]> get(String key) {
          if (key.contains("/metadata/")) {
            metadataRead.add(key);
          }
          return super.get(key);
        }
      };

  @BeforeEach
  void start() {
    for (int i = 0; i < 3; i++) {
      nodes.add(new Node());
    }
    nodes.forEach(node -> node.warehouse.catalog.join(node));
    on(0).tables.renewPin();
    nodes.forEach(node -> node.warehouse.catalog.snapshot());
    on(0).create("", column("id", SqlType.BIGINT));
    long created = on(0).catalog.cached().version();
    for (Node node : nodes) {
      await().until(() -> node.warehouse.catalog.cached().version() == created);
    }
  }

  private Warehouse on(int node) {
    return nodes.get(node).warehouse;
  }

  /** Returns once the leader has queued it. */
  private CompletableFuture<CatalogSnapshot> offer(int node, Consumer<Transaction> work) {
    Transaction transaction = on(node).tables.begin(on(node).catalog::cached);
    work.accept(transaction);
    int before = offers.size();
    var outcome = CompletableFuture.supplyAsync(transaction::commit, Thread::startVirtualThread);
    await()
        .until(() -> offers.size() > before && offers.getLast().getState() == Thread.State.WAITING);
    return outcome;
  }

  private CompletableFuture<CatalogSnapshot> offerRow(int node, long id) {
    return offer(node, transaction -> on(node).insert(transaction, List.of(row(id))));
  }

  @Test
  void appendsOfTwoCoordinatorsBecomeOneSnapshotWhoseFilesNobodyFetches() {
    List<CompletableFuture<CatalogSnapshot>> outcomes = new ArrayList<>();
    beforeEntries.add(() -> outcomes.addAll(List.of(offerRow(1, 1), offerRow(2, 2))));

    on(0).insert(List.of(row(0L)));

    assertThat(outcomes.get(0).join().version()).isEqualTo(outcomes.get(1).join().version());
    for (Node node : nodes) {
      assertThat(node.warehouse.read()).containsExactlyInAnyOrder(row(0L), row(1L), row(2L));
      assertThat(node.warehouse.table().metadata().lastSequenceNumber()).isEqualTo(2);
    }
    assertThat(metadataRead).isEmpty();
  }

  @Test
  void anAppendSeesThatAnotherCoordinatorDropsItsTableInTheSameEntry() {
    List<CompletableFuture<CatalogSnapshot>> outcomes = new ArrayList<>();
    beforeEntries.add(
        () -> outcomes.addAll(List.of(offerRow(1, 1), offer(2, other -> other.drop(T)))));

    on(0).tables.removePin();

    assertThat(TableEntry.find(outcomes.get(1).join(), T)).isEmpty();
    assertThatThrownBy(outcomes.get(0)::join).hasCauseInstanceOf(ConflictException.class);
  }

  private final class Node implements Colleagues {
    final Warehouse warehouse = new Warehouse(store);
    private final Map<String, BiFunction<Colleague, byte[], Object>> handlers =
        new ConcurrentHashMap<>();

    @Override
    public List<Colleague> others() {
      return nodes.stream().filter(node -> !node.equals(this)).map(this::linkTo).toList();
    }

    @Override
    public List<Colleague> seniors() {
      return nodes.stream().takeWhile(node -> !node.equals(this)).map(this::linkTo).toList();
    }

    private Colleague linkTo(Node other) {
      return new Link(this, other);
    }

    @Override
    public <Q, R> void answer(Call<Q, R> call, BiFunction<Colleague, Q, R> handler) {
      handlers.put(
          call.name(), (from, request) -> handler.apply(from, Json.read(request, call.request())));
    }

    <Q, R> R handle(Node from, Call<Q, R> call, Q request) {
      if (call.name().equals("catalog.offer")) {
        offers.add(Thread.currentThread());
      }
      Object reply = handlers.get(call.name()).apply(linkTo(from), Json.write(request));
      return Json.read(Json.write(reply), call.reply());
    }
  }

  private record Link(Node from, Node to) implements Colleagues.Colleague {
    @Override
    public <Q, R> CompletableFuture<R> call(Colleagues.Call<Q, R> call, Q request) {
      return CompletableFuture.supplyAsync(
          () -> to.handle(from, call, request), Thread::startVirtualThread);
    }
  }
}
