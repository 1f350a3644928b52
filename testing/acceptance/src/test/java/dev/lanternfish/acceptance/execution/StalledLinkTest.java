package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.Hosts;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cli.local.ScratchCluster;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.core.LocalPorts;
import dev.lanternfish.fakemodel.FakeModel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two workers that still reach the coordinator, while a proxy between them passes nothing on. */
@Timeout(120)
class StalledLinkTest {
  /** Each worker's name leads the other worker to the proxy, and all others straight to it. */
  private static final class Proxied implements Hosts, AutoCloseable {
    private static final String DIRECT = "127.0.0.1";
    private static final String PROXY = "127.0.0.2";

    private final Path directory;
    private final List<Integer> ports = List.of(LocalPorts.reserve(1), LocalPorts.reserve(1));
    private final Closer listeners = Closer.create();
    volatile boolean cut;

    Proxied(Path directory) throws IOException {
      this.directory = directory;
      for (int port : ports) {
        var listener = listeners.register(new ServerSocket(port, 50, InetAddress.getByName(PROXY)));
        Thread.startVirtualThread(() -> accept(listener));
      }
    }

    @Override
    public String address(LocalNode node) {
      return DIRECT;
    }

    @Override
    public List<String> launcher(LocalNode node) throws IOException {
      boolean worker = node.role() == Role.WORKER;
      Path hosts =
          Files.writeString(
              directory.resolve(node.name()),
              "%s localhost\n%s worker-0.localhost\n%s worker-1.localhost\n"
                  .formatted(
                      DIRECT,
                      worker && node.index() == 1 ? PROXY : DIRECT,
                      worker && node.index() == 0 ? PROXY : DIRECT));
      String names = "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=" + hosts;
      return worker
          ? List.of(
              "env",
              names,
              "sh",
              "-c",
              "exec \"$@\" --advertise=%s.localhost --port=%d"
                  .formatted(node.name(), ports.get(node.index())),
              "sh")
          : List.of("env", names);
    }

    private void accept(ServerSocket listener) {
      while (!listener.isClosed()) {
        try {
          Socket from = listener.accept();
          var to = new Socket(InetAddress.getByName(DIRECT), listener.getLocalPort());
          Thread.startVirtualThread(() -> pass(from, to));
          Thread.startVirtualThread(() -> pass(to, from));
        } catch (IOException _) {
          // The worker or the test has ended.
        }
      }
    }

    private void pass(Socket from, Socket to) {
      byte[] buffer = new byte[1 << 16];
      try (from;
          to) {
        for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
          if (!cut) {
            to.getOutputStream().write(buffer, 0, count);
          }
        }
      } catch (IOException _) {
        // One end has closed.
      }
    }

    @Override
    public void close() throws IOException {
      listeners.close();
    }
  }

  @Test
  @Timeout(270)
  void aJobSaysWhyItWaitsAndThenCommits(@TempDir Path directory) throws Exception {
    try (FakeModel model = FakeModel.start(Map.of("median", "5ms", "tail_share", 0));
        Proxied link = new Proxied(directory);
        ScratchCluster scratch = new ScratchCluster(Map.of(), link);
        Sql sql = new Sql(scratch.start(2, 1).connect(0))) {
      sql.run(
          "CREATE GATEWAY main WITH (url = '%s', requests_per_second = 100)"
              .formatted(model.url()));
      sql.run("CREATE MODEL small WITH (gateway = 'main'); CREATE TABLE t (id int, body text)");
      Rig.eventually()
          .until(
              () ->
                  sql.number(
                          "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'active'")
                      == 2);
      for (int first = 0; first < 400_000; first += 50_000) {
        sql.run(
            "INSERT INTO t SELECT id, 'row ' || id FROM generate_series(%d, %d) id"
                .formatted(first, first + 49_999));
      }
      // So that both workers scan.
      sql.run("SET small_table_rows = 0");
      sql.run(
          "SUBMIT JOB j AS CREATE TABLE j AS SELECT body, ai_complete(body) FROM t WHERE id % 200 = 0");
      Rig.eventually().until(() -> model.client().stats().arrivals > 200);

      link.cut = true;

      await("a reason")
          .atMost(Duration.ofSeconds(35))
          .until(() -> sql.number("SELECT count(waiting_for) FROM system.jobs") == 1);
      Instant deadline = Instant.now().plusSeconds(150);
      for (long sent; (sent = model.client().stats().arrivals) < 2000; ) {
        assertThat(Instant.now()).as("the time of the last call").isBefore(deadline);
        long before = sent;
        await("another call, or a reason why there is none")
            .atMost(Duration.ofSeconds(20))
            .until(
                () ->
                    model.client().stats().arrivals > before
                        || sql.number("SELECT count(waiting_for) FROM system.jobs") == 1);
      }
      await("the commit")
          .atMost(Duration.between(Instant.now(), deadline))
          .until(
              () -> sql.number("SELECT count(*) FROM system.jobs WHERE state = 'committed'") == 1);
      assertThat(sql.number("SELECT count(DISTINCT body) FROM j")).isEqualTo(2000);
    }
  }
}
