package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.NAMESPACE;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.ObjectStore;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** An answer store with a loop and a port of its own. It owns every shard unless told otherwise. */
final class Worker implements Membership, AutoCloseable {
  private record Asked(CallKey key, boolean isOneOfMany, CompletableFuture<Stored> answer)
      implements Lookup {
    @Override
    public void found(Stored stored) {
      answer.complete(stored);
    }

    @Override
    public void unreadable(SqlException error) {
      answer.completeExceptionally(error);
    }
  }

  final AnswerStore answers;
  private final Spool scratch;
  private final Transport transport = new Transport("test", 1);
  private final EventLoop loop = transport.group().next();
  private final RpcServer rpc;
  private final List<Member> others = new CopyOnWriteArrayList<>();
  private final List<Object> unreachable = new CopyOnWriteArrayList<>();
  private volatile boolean patient;
  private volatile Member leader;
  private volatile ShardAssignment assignment;

  Worker(Path directory, ObjectStore store, long diskBytes) {
    this("w", directory, store, diskBytes);
  }

  Worker(String name, Path directory, ObjectStore store, long diskBytes) {
    this(name, directory, store, new AnswerStore.Limits(4 << 20, 16 << 20, diskBytes));
  }

  Worker(String name, Path directory, ObjectStore store, AnswerStore.Limits limits) {
    rpc = RpcServer.start(transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "for tests"));
    assignment = new ShardAssignment(List.of(rpc.self()));
    Rpc cuttable =
        Reflection.newProxy(
            Rpc.class,
            (_, method, arguments) -> {
              if (method.getName().equals("call") && unreachable.contains(arguments[0])) {
                return CompletableFuture.failedFuture(
                    new PeerLostException((Peer) arguments[0], "cut"));
              }
              if (patient && method.getName().equals("call")) {
                arguments[1] = withLongTimeout((Method<?, ?>) arguments[1]);
              }
              return method.invoke(rpc, arguments);
            });
    Loop clocked = Loop.on(loop);
    var node =
        new AnswerStore.Node(
            clocked, new Flusher(clocked), cuttable, new Detours(cuttable, this), this);
    scratch = new Spool(directory.resolveSibling(directory.getFileName() + "-scratch"));
    answers =
        new AnswerStore(node, new DiskAnswers(directory, limits, store, node), limits, scratch);
  }

  /** It then takes no slow peer for a lost one, so a busy machine cannot change what it does. */
  void outwaitPeers() {
    patient = true;
  }

  private static <Q, R> Method<Q, R> withLongTimeout(Method<Q, R> method) {
    return new Method<>(method.name(), method.request(), method.response(), Duration.ofMinutes(2));
  }

  /** They can then reach each other only through their leader. */
  void cutFrom(Worker other, Worker leader) {
    Detours.forwardOn(leader.rpc);
    unreachable.add(other.self().peer());
    other.unreachable.add(self().peer());
    for (Worker each : List.of(this, other)) {
      each.leader =
          new Member(leader.self().peer(), Member.Role.COORDINATOR, Member.State.ACTIVE, 0, 0);
      each.others.add(each.leader);
    }
  }

  /** Each then owns every shard, as the owners of a model's two gateways do. */
  void meet(Worker other) {
    others.add(other.self());
    other.others.add(self());
  }

  /** They then divide the shards among them, and know no other worker. */
  static void formCluster(List<Worker> workers) {
    List<Member> members = workers.stream().map(Worker::self).toList();
    var deal = new ShardAssignment(members.stream().map(Member::peer).toList());
    for (Worker worker : workers) {
      worker.others.retainAll(members);
      members.stream()
          .filter(each -> !each.equals(worker.self()) && !worker.others.contains(each))
          .forEach(worker.others::add);
      worker.assignment = deal;
    }
    workers.forEach(
        worker -> worker.loop.submit(worker.answers::assignmentsChanged).syncUninterruptibly());
  }

  List<Entry> own(List<Entry> entries) {
    return entries.stream()
        .filter(each -> assignment.owner(each.shard()).equals(rpc.self()))
        .toList();
  }

  /** Completes once the manifest names all its answers. */
  CompletableFuture<Void> uploaded() {
    return CompletableFuture.completedFuture(NAMESPACE)
        .thenComposeAsync(_ -> answers.uploaded(), loop);
  }

  void loadAgain() {
    answers.disk.open(NAMESPACE, _ -> {}).load(assignment.shardsOf(rpc.self())).join();
  }

  void assignAllTo(Peer owner) {
    assignment = new ShardAssignment(List.of(owner));
    loop.submit(answers::assignmentsChanged).syncUninterruptibly();
  }

  List<Entry> put(List<Entry> entries) {
    return put(NAMESPACE, entries);
  }

  List<Entry> put(CacheNamespace namespace, List<Entry> entries) {
    CallKey[] keys = entries.stream().map(Entry::key).toArray(CallKey[]::new);
    Stored[] values = entries.stream().map(Entry::stored).toArray(Stored[]::new);
    loop.submit(() -> answers.put(namespace, keys, values)).syncUninterruptibly();
    return entries;
  }

  /** Those of the entries that it gives back exactly. */
  List<Entry> find(List<Entry> entries) {
    return find(entries, true).join();
  }

  CompletableFuture<List<Entry>> find(List<Entry> entries, boolean large) {
    return find(NAMESPACE, entries, large);
  }

  CompletableFuture<List<Entry>> find(
      CacheNamespace namespace, List<Entry> entries, boolean large) {
    List<Asked> asked =
        entries.stream()
            .map(each -> new Asked(each.key(), large, new CompletableFuture<>()))
            .toList();
    loop.execute(() -> asked.forEach(lookup -> answers.lookUp(namespace, lookup)));
    return CompletableFuture.allOf(
            asked.stream().map(Asked::answer).toArray(CompletableFuture[]::new))
        .orTimeout(2, TimeUnit.MINUTES)
        .thenApply(
            _ -> {
              var found = asked.iterator();
              return entries.stream()
                  .filter(
                      entry ->
                          found.next().answer().join() instanceof Stored stored
                              && Arrays.equals(
                                  Entry.of(entry.key(), stored).bytes(), entry.bytes()))
                  .toList();
            });
  }

  /** What it says of an entry that it has not found. */
  Optional<SqlException> lossOf(Entry entry) {
    return CompletableFuture.supplyAsync(() -> answers.lossOf(NAMESPACE, entry.key()), loop).join();
  }

  AnswerPage findPage(List<Entry> entries) {
    var page = new CompletableFuture<AnswerPage>();
    CallKey[] keys = entries.stream().map(Entry::key).toArray(CallKey[]::new);
    loop.execute(() -> answers.lookUp(NAMESPACE, keys, page::complete));
    return page.join();
  }

  void putAndReplicate(List<Entry> entries) {
    put(entries);
    replicate();
  }

  void overrideAndReplicate(List<Entry> entries) {
    loop.execute(
        () -> entries.forEach(each -> answers.override(NAMESPACE, each.key(), each.stored())));
    replicate();
  }

  private void replicate() {
    CompletableFuture.completedFuture(NAMESPACE)
        .thenComposeAsync(_ -> answers.replicate(), loop)
        .join();
  }

  <T> T onLoop(Function<AnswerStore, T> work) {
    return CompletableFuture.supplyAsync(() -> work.apply(answers), loop).join();
  }

  long replicaBytes() {
    return CompletableFuture.supplyAsync(answers::replicaBytes, loop).join();
  }

  static void deleteExpired(ObjectStore store, Lifetimes lifetimes, long now) {
    Upkeep.removeExpired(
        store, lifetimes, now, (id, change) -> new ManifestVersions(store, id).apply(change));
  }

  boolean isImpaired() {
    return CompletableFuture.supplyAsync(answers::isImpaired, loop).join();
  }

  void erase() {
    CompletableFuture.completedFuture(NAMESPACE).thenComposeAsync(answers::erase, loop).join();
  }

  @Override
  public Member self() {
    return new Member(rpc.self(), Member.Role.WORKER, Member.State.ACTIVE, 0, 0);
  }

  @Override
  public List<Member> members() {
    return Stream.concat(Stream.of(self()), others.stream()).toList();
  }

  @Override
  public Optional<ShardAssignment> assignment(String gateway) {
    return Optional.of(assignment);
  }

  @Override
  public Optional<String> leader() {
    return Optional.ofNullable(leader).map(Member::name);
  }

  @Override
  public Optional<Member> member(String name) {
    return Optional.ofNullable(leader);
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads() {
    return CompletableFuture.completedFuture(Map.of());
  }

  @Override
  public void onChange(Consumer<Membership> listener) {}

  @Override
  public void close() {
    rpc.close();
    transport.close();
    answers.close();
    scratch.close();
  }
}
