package dev.lanternfish.calls.simulation;

import dev.lanternfish.calls.CallPath;
import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Pursuit;
import dev.lanternfish.calls.answers.SimulatedDisk;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.flight.Owner;
import dev.lanternfish.calls.flight.VectorSpaces;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.outcomes.CentralTables;
import dev.lanternfish.calls.outcomes.HomeDirectories;
import dev.lanternfish.calls.outcomes.Homes;
import dev.lanternfish.calls.outcomes.OutcomeStorage;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frames;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.attachment.LocationFiles;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.InMemoryStore;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  /** The part of that which came for requests that outlived their statements. */
  CallStats corrections = CallStats.ZERO;

  Bug bug = Bug.NONE;

  /** Whether the two gateways are two keys to one service. */
  boolean hasOneUrl;

  /** The longest that a node goes on routing by the last assignment of shards. */
  long newsNanos = 20_000_000;

  /** How long the store takes for anything but answers. */
  long storeNanos = 20_000_000;

  final InMemoryStore objects = new InMemoryStore();
  final SimulatedDisk.Store store = new SimulatedDisk.Store();
  private final Spool spool;
  private int started;

  World(long seed, int workerCount, Quota quota, Path directory) {
    time = new Timeline(seed);
    network = new Network(time);
    control = new Control(time, network);
    main = new Service(time);
    spare = new Service(time);
    spool = new Spool(directory);
    store.delayNanos = this::plantedDelay;
    control.quotas.put("main", new Allowance(time, quota));
    control.quotas.put("spare", new Allowance(time, quota));
    coordinator = new Node("coordinator", Member.Role.COORDINATOR);
    coordinator.path.ledgers.reportTo(new Totals());
    for (int i = 0; i < workerCount; i++) {
      addWorker();
    }
  }

  private long plantedDelay(Stored stored) {
    boolean forgotten = bug == Bug.FAILURES_FORGOTTEN && stored.value()[0] == '{';
    return Timeline.nanos(bug == Bug.LATE_PUTS ? 1 : forgotten ? 1e6 : 0);
  }

  /** All workers' calls, as other workers see them. */
  Stream<Pursuit> pursuits() {
    return workers.stream().flatMap(worker -> worker.answers.pursued().values().stream());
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
    URI url = URI.create("http://" + (hasOneUrl ? "main" : name) + "/v1");
    return new Gateway(
        name,
        url,
        control.quotas.get(name).quota,
        null,
        Duration.ofSeconds(120),
        Gateway.Http.AUTO);
  }

  long bufferedBytes() {
    return workers.stream().mapToLong(worker -> worker.path.owner.bufferedBytes()).sum();
  }

  @Override
  public void close() {
    spool.close();
  }

  final class Node {
    final Member member;
    final CallPath path;
    private final Loop loop;
    SimulatedDisk disk;
    AnswerStore answers;
    Homes homes;
    final HomeDirectories directories;
    final CentralTables tables;
    boolean cutOffFromStore;
    private boolean alive = true;

    Node(String name, Member.Role role) {
      member = new Member(new Peer(name, started, name, 0), role, Member.State.ACTIVE, 0, 0);
      loop = time.loop(() -> alive, at -> network.pauseOf(member.peer(), at));
      Rpc rpc = network.attach(member.peer());
      Cluster cluster = control.seenBy(member);
      var flusher = new Flusher(loop);
      var outcomeStorage = new OutcomeStorage(objects, this::useStore, rpc, loop);
      directories = new HomeDirectories(rpc, cluster.membership(), loop, outcomeStorage);
      tables = new CentralTables(rpc, cluster.membership(), loop, flusher, outcomeStorage, spool);
      Owner.Resources resources = null;
      if (role == Member.Role.WORKER) {
        Membership membership = cluster.membership();
        disk = new SimulatedDisk(store, loop);
        var node =
            new AnswerStore.Node(loop, flusher, rpc, new Detours(rpc, membership), membership);

        answers =
            new AnswerStore(node, disk, new AnswerStore.Limits(0, MEMORY_BYTES, 1 << 30), spool);
        homes = new Homes(node, answers, outcomeStorage, spool);
        resources =
            new Owner.Resources(
                answers,
                new VectorSpaces(objects, this::useStore),
                homes,
                new Shortfalls(new InMemoryStore(), loop),
                (gateway, _) -> (gateway.name().equals("main") ? main : spare).connect(name, loop),
                spool,
                MEMORY_BYTES);
      } else {
        Detours.forwardOn(rpc);
      }
      path =
          new CallPath(
              rpc,
              cluster,
              loop,
              flusher,
              spool,
              new InputReader(LocationFiles.OF_THIS_NODE.get(), loop, Integer.MAX_VALUE),
              tables,
              resources);
      rpc.receive(Frames.TOPIC, path);
      control
          .seenBy(member)
          .membership()
          .onChange(_ -> loop.schedule(path::assignmentsChanged, time.random.nextLong(newsNanos)));
      control.join(member);
    }

    private void useStore(Runnable task) {
      if (!cutOffFromStore) {
        loop.schedule(task, storeNanos);
      }
    }
  }

  private final class Totals implements DailySpending {
    @Override
    public void add(StatementContext statement, String model, CallStats more) {
      daily = daily.plus(more);
    }

    @Override
    public void correct(StatementContext statement, String model, CallStats more) {
      corrections = corrections.plus(more);
      DailySpending.super.correct(statement, model, more);
    }

    @Override
    public @Nullable Hold hold(StatementContext statement, DailySpending.Request request) {
      return null;
    }

    @Override
    public boolean binds(StatementContext statement) {
      return false;
    }

    @Override
    public void forfeit(StatementContext statement, double more) {}

    @Override
    public void release(StatementContext statement) {}
  }
}
