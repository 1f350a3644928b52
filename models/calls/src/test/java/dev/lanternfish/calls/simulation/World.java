package dev.lanternfish.calls.simulation;

import dev.lanternfish.calls.CallPath;
import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.flight.AnswerStorage;
import dev.lanternfish.calls.flight.Owner;
import dev.lanternfish.calls.flight.VectorSpace;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The real call path on a coordinator and some workers, in simulated time. */
final class World implements AutoCloseable {
  static final long MEMORY_BYTES = 32 << 20;

  final Timeline time;
  final Network network;
  final Control control;
  final Service main;
  final Service spare;
  final Node coordinator;
  final List<Node> workers = new ArrayList<>();
  final List<Run> runs = new ArrayList<>();

  /** What the ledgers passed on to the daily totals. */
  CallStats daily = CallStats.ZERO;

  /** Each worker's calls, as other workers would see them. */
  final List<Map<CallKey, ? extends AnswerStore.Pursuit>> pursuits = new ArrayList<>();

  Bug bug = Bug.NONE;

  /** How long the store takes to say whose vectors a model has. */
  long vectorSpaceNanos = 20_000_000;

  /** The look-ups of this many shards are held, as behind a long load. */
  int loadingShards;

  final Set<CacheNamespace> reloadedNamespaces = new HashSet<>();

  long lookUpNanos;
  final Map<CallKey, Stored> store = new HashMap<>();
  private final Map<String, VectorSpace> spaces = new HashMap<>();
  private final Spool spool;
  private int started;

  World(long seed, int workerCount, Quota quota, Path directory) {
    time = new Timeline(seed);
    network = new Network(time);
    control = new Control(time);
    main = new Service(time);
    spare = new Service(time);
    spool = new Spool(directory);
    control.quotas.put("main", new Allowance(time, quota));
    control.quotas.put("spare", new Allowance(time, quota));
    coordinator = new Node("coordinator", Member.Role.COORDINATOR);
    coordinator.path.ledgers.reportTo(new Totals());
    for (int i = 0; i < workerCount; i++) {
      addWorker();
    }
  }

  Allowance quota() {
    return control.quotas.get("main");
  }

  void addWorker() {
    workers.add(new Node("worker-" + started++, Member.Role.WORKER));
  }

  void kill(Node worker) {
    workers.remove(worker);
    worker.alive = false;
    network.detach(worker.member.peer());
    control.leave(worker.member);
  }

  Run job(List<String> texts) {
    return run(texts, true);
  }

  Run query(List<String> texts) {
    return run(texts, false);
  }

  private Run run(List<String> texts, boolean job) {
    Run run = new Run(this, "statement-" + runs.size(), job, texts);
    runs.add(run);
    return run;
  }

  Gateway gateway(String name) {
    URI url = URI.create("http://" + name + "/v1");
    return new Gateway(name, url, quota().quota, null, Duration.ofSeconds(120), Gateway.Http.AUTO);
  }

  long bufferedBytes() {
    return workers.stream().mapToLong(worker -> worker.path.owner.bufferedBytes()).sum();
  }

  @Override
  public void close() {
    spool.close();
  }

  final class Node implements AnswerStorage {
    final Member member;
    final CallPath path;
    private final Loop loop;
    boolean impaired;
    private boolean alive = true;
    private long puts;
    private long replicatedPuts;

    Node(String name, Member.Role role) {
      member = new Member(new Peer(name, 0, name, 0), role, Member.State.ACTIVE, 0, 0);
      loop = time.loop(() -> alive);
      Rpc rpc = network.attach(member.peer());
      var resources =
          new Owner.Resources(
              this,
              (gateway, _) -> (gateway.name().equals("main") ? main : spare).connect(name, loop),
              spool,
              MEMORY_BYTES);
      path =
          new CallPath(
              rpc,
              control.seenBy(member),
              loop,
              new Flusher(loop),
              spool,
              role == Member.Role.WORKER ? resources : null);
      rpc.receive(Frames.TOPIC, path);
      control
          .seenBy(member)
          .membership()
          .onChange(_ -> loop.schedule(path::assignmentsChanged, time.random.nextLong(20_000_000)));
      control.join(member);
    }

    /** Look-ups come back in any order, as those that must read the store do. */
    @Override
    public void lookUp(CacheNamespace namespace, AnswerStore.Lookup lookup) {
      if (lookup.key().shard() < loadingShards) {
        lookup.held();
        loop.schedule(() -> lookUp(namespace, lookup), Timeline.nanos(1));
        return;
      }
      Stored found = store.get(lookup.key());
      loop.schedule(
          () -> lookup.found(found), lookUpNanos + time.random.nextLong(100_000, 5_000_000));
    }

    @Override
    public boolean isReplicated() {
      return replicatedPuts == puts;
    }

    @Override
    public CompletableFuture<Void> replicate() {
      long upTo = puts;
      CompletableFuture<Void> replicated = new CompletableFuture<>();
      loop.schedule(
          () -> {
            replicatedPuts = upTo;
            replicated.complete(null);
          },
          1_000_000);
      return replicated;
    }

    @Override
    public void put(CacheNamespace namespace, CallKey key, Stored stored) {
      puts++;
      if (bug == Bug.LATE_PUTS) {
        loop.schedule(() -> store.put(key, stored), Timeline.nanos(1));
      } else if (bug != Bug.FAILURES_FORGOTTEN || stored.value()[0] != '{') {
        store.put(key, stored);
      }
    }

    @Override
    public CompletableFuture<VectorSpace> fix(String key, VectorSpace offered) {
      CompletableFuture<VectorSpace> fixed = new CompletableFuture<>();
      loop.schedule(
          () -> fixed.complete(spaces.computeIfAbsent(key, _ -> offered)), vectorSpaceNanos);
      return fixed;
    }

    @Override
    public void pursues(Map<CallKey, ? extends AnswerStore.Pursuit> calls) {
      pursuits.add(calls);
    }

    @Override
    public void expectOthers(CacheNamespace namespace) {
      reloadedNamespaces.add(namespace);
    }

    @Override
    public boolean isImpaired() {
      return impaired;
    }

    @Override
    public boolean hasRoom() {
      return true;
    }
  }

  private final class Totals implements DailySpending {
    @Override
    public void add(StatementContext statement, String model, CallStats more) {
      daily = daily.plus(more);
    }

    @Override
    public @Nullable Hold hold(StatementContext statement, DailySpending.Request request) {
      return null;
    }

    @Override
    public void forfeit(StatementContext statement, double more) {}

    @Override
    public void release(StatementContext statement) {}
  }
}
