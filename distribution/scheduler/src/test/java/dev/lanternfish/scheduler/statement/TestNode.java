package dev.lanternfish.scheduler.statement;

import dev.lanternfish.calls.ModelCalls;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.scheduler.task.NodeServices;
import dev.lanternfish.scheduler.task.TaskHost;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.tables.Storage;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** A node on a real socket, with a way to the shared store that a test can hold up or break. */
final class TestNode implements AutoCloseable {
  final MemoryPool memory = new MemoryPool(256 << 20);
  final Set<String> dataFilesRead = ConcurrentHashMap.newKeySet();
  final RpcServer rpc;
  final TaskHost host;
  volatile Runnable beforeDataFile = () -> {};
  private final Transport transport = new Transport("test", 1);

  TestNode(String name, Member.Role role, FakeCluster cluster, ObjectStore shared) {
    this(name, role, cluster, shared, LastReportsTest.stub(ModelCalls.class, Map.of()), rpc -> rpc);
  }

  TestNode(
      String name,
      Member.Role role,
      FakeCluster cluster,
      ObjectStore shared,
      ModelCalls calls,
      UnaryOperator<Rpc> faults) {
    rpc =
        RpcServer.start(
            transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "a secret for this test"));
    Member member = new Member(rpc.self(), role, Member.State.ACTIVE, 0, 0);
    Storage storage = new Storage(new Way(shared), S3Settings.NONE);
    host =
        new TaskHost(
            new NodeServices(
                faults.apply(rpc),
                cluster.seenBy(member),
                storage,
                calls,
                memory,
                Path.of("target/spill")));
    cluster.join(member);
  }

  @Override
  public void close() {
    host.close();
    rpc.close();
    transport.close();
  }

  private final class Way extends InMemoryStore {
    private final ObjectStore shared;

    Way(ObjectStore shared) {
      this.shared = shared;
    }

    @Override
    public Optional<byte[]> get(String key) {
      return shared.get(key);
    }

    @Override
    public Optional<Listed> stat(String key) {
      return shared.stat(key);
    }

    @Override
    public Reader open(String key) {
      Reader reader = shared.open(key);
      return new Reader() {
        private boolean first = key.endsWith(".parquet");

        @Override
        public void readFully(long position, byte[] buffer, int offset, int length) {
          if (first) {
            first = false;
            beforeDataFile.run();
            dataFilesRead.add(key);
          }
          reader.readFully(position, buffer, offset, length);
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }

    @Override
    public Upload create(String key) {
      return shared.create(key);
    }
  }
}
