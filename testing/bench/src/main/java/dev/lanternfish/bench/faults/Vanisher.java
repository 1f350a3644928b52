package dev.lanternfish.bench.faults;

import dev.lanternfish.bench.faults.Event.Fate;
import dev.lanternfish.bench.faults.Event.Reply;
import dev.lanternfish.bench.faults.Event.Vanished;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.cli.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Starts a long write, and falls off the network with its connection open. */
record Vanisher(Network network, List<LocalNode> coordinators) {
  /** Long enough for a late request to show, and within a client's patience. */
  private static final Duration ABSENCE = Duration.ofSeconds(37);

  void vanish(Client parent) throws InterruptedException {
    Recorder recorder = parent.recorder;
    Prompt prompt = Prompt.plain(recorder.newTag("vanish"));
    List<Network.Route> routes =
        coordinators.stream()
            .map(node -> new Network.Route(node, Network.VANISHING_CLIENT))
            .toList();
    // With notices on their way to the client, the kernel sends no keep-alive probes.
    String settings = parent.random.nextBoolean() ? "SET client_min_messages = error" : "";
    try (Client client = parent.fork(logins -> logins.from(Network.VANISHING_CLIENT))) {
      Reply reply =
          client.run(
              prompt.tag(),
              settings,
              sql -> {
                CountDownLatch ended = new CountDownLatch(1);
                Thread cable =
                    Thread.startVirtualThread(
                        () -> {
                          try {
                            if (!ended.await(2, TimeUnit.SECONDS)) {
                              network.cut(routes);
                              recorder.add(new Vanished(prompt.tag(), recorder.now()));
                              Thread.sleep(ABSENCE);
                              sql.connection().abort(Runnable::run);
                              network.heal(routes);
                            }
                          } catch (IOException e) {
                            throw new UncheckedIOException(e);
                          } catch (SQLException | InterruptedException e) {
                            throw new IllegalStateException(e);
                          }
                        });
                try {
                  sql.run(Schema.insert("ledger_a", prompt, Schema.SOURCE.condition()));
                } finally {
                  ended.countDown();
                  cable.join();
                }
              });
      recorder.add(new Write(prompt, Schema.SOURCE, Fate.REFUSED, reply.began(), reply.ended()));
      recorder.expect(reply, "08006", prompt.tag());
    }
  }
}
