package dev.lanternfish.store.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Processes with a catalog each, and a network between them that loses and delays messages. */
final class SimulatedCluster {
  final SimulatedWorld world;
  final SimulatedStore store;

  /** The coordinators, each of whom may believe in another order of seniority. */
  final List<Node> members = new ArrayList<>();

  double lossRate;

  SimulatedCluster(long seed) {
    world = new SimulatedWorld(seed);
    store = new SimulatedStore(world);
    new Catalog(store.disk).commit(_ -> Change.NONE.put("made", true));
  }

  /** Starts a process with an empty memory. One that does not join is a tool. */
  Node start(boolean joins, Consumer<Node> onceOpen) {
    var node = new Node();
    node.process.start(
        () -> {
          while (node.catalog == null) {
            try {
              node.open(joins);
            } catch (StoreException _) {
              node.process.sleep(Duration.ofSeconds(1));
            }
          }
          onceOpen.accept(node);
        });
    return node;
  }

  final class Node implements Colleagues {
    final SimulatedWorld.Process process = world.new Process();
    final SimulatedStore.Client client = store.new Client(process);

    /** Until when what it sends to another is lost. */
    final Map<Node, Long> cutUntil = new HashMap<>();

    /** Null if it believes what the others do. */
    @Nullable List<Node> ownView;

    private final Map<String, BiFunction<Colleague, byte[], Object>> handlers = new HashMap<>();
    private @Nullable Catalog catalog;

    Catalog catalog() {
      return requireNonNull(catalog);
    }

    private void open(boolean joins) {
      var opened = new Catalog(client, process);
      opened.extendWith(this::concatenate, Attachments.NONE);
      opened.takeTurnsIf(_ -> true);
      if (joins) {
        opened.join(this);
        members.add(this);
      }
      catalog = opened;
    }

    /** Takes a round trip, as the files of a snapshot do. */
    private Change concatenate(CatalogSnapshot base, String key, List<JsonNode> additions) {
      var _ = client.stat(key);
      var all = new StringBuilder(base.get(key, String.class).orElse(""));
      additions.forEach(addition -> all.append(addition.asText()).append(' '));
      return Change.NONE.put(key, all.toString());
    }

    private List<Node> view() {
      return ownView == null ? members : ownView;
    }

    @Override
    public List<Colleague> others() {
      return view().stream().filter(node -> !node.equals(this)).map(this::linkTo).toList();
    }

    @Override
    public List<Colleague> seniors() {
      return view().stream().takeWhile(node -> !node.equals(this)).map(this::linkTo).toList();
    }

    private Colleague linkTo(Node other) {
      return new Link(this, other);
    }

    @Override
    public <Q, R> void answer(Call<Q, R> call, BiFunction<Colleague, Q, R> handler) {
      handlers.put(
          call.name(), (from, request) -> handler.apply(from, Json.read(request, call.request())));
    }

    private void send(Node to, Runnable arrival) {
      if (world.now() >= cutUntil.getOrDefault(to, 0L) && !world.chance(lossRate)) {
        Duration most = world.chance(lossRate) ? Duration.ofSeconds(8) : Duration.ofNanos(200_000);
        world.schedule(world.upTo(most), () -> to.process.start(arrival));
      }
    }

    private <Q, R> CompletableFuture<R> call(Node to, Call<Q, R> call, Q request) {
      var reply = new CompletableFuture<R>();
      byte[] sent = Json.write(request);
      send(
          to,
          () -> {
            try {
              byte[] answer = Json.write(to.handlers.get(call.name()).apply(to.linkTo(this), sent));
              to.send(this, () -> reply.complete(Json.read(answer, call.reply())));
            } catch (SqlException e) {
              to.send(this, () -> reply.completeExceptionally(e));
            }
          });
      return reply;
    }
  }

  private record Link(Node from, Node to) implements Colleagues.Colleague {
    @Override
    public <Q, R> CompletableFuture<R> call(Colleagues.Call<Q, R> call, Q request) {
      return from.call(to, call, request);
    }
  }
}
