package dev.lanternfish.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.lanternfish.cluster.leader.ControlLedger;
import dev.lanternfish.cluster.leader.LedgerLog;
import dev.lanternfish.cluster.protocol.View;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OlderClusterTest {
  /** Longer than the silence after which an older cluster counts as stopped. */
  private static final Duration OUTAGE = Duration.ofSeconds(12);

  @Test
  @Timeout(120)
  void aStoreThatTakesNoWritesDoesNotShowThatTheOldClusterHasStopped() throws IOException {
    Stopwatch outage = Stopwatch.createUnstarted();
    var store =
        new InMemoryStore() {
          @Override
          public void put(String key, byte[] content) {
            if (outage.isRunning() && outage.elapsed().compareTo(OUTAGE) < 0) {
              throw StoreException.unclear("no quorum", null);
            }
            super.put(key, content);
          }
        };
    Catalogs.init(store);
    try (var transport = new Transport("test", 1);
        var rpc =
            RpcServer.start(
                transport, new RpcServer.Config("new", "127.0.0.1", null, 0, "secret"));
        var unreachable = new Socket()) {
      unreachable.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var leader = new Peer("old", 1, "127.0.0.1", unreachable.getLocalPort());
      store.put(
          LedgerLog.FOLDER + "00000000000000000001.json",
          Sealed.write(
              new ControlLedger(
                  Sealed.FORMAT - 1, 1, leader, true, null, View.EMPTY, 0, 0, new TreeMap<>())));
      outage.start();

      OlderCluster.awaitStop(rpc, store, new Catalog(store).snapshot(), _ -> {});

      assertThat(outage.elapsed()).isGreaterThan(OUTAGE.plusSeconds(5));
    }
  }
}
