package dev.lanternfish.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.engine.job.ScriptedCoordinator;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Catalogs;
import dev.lanternfish.store.catalog.Change;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

/** A port that is bound and not listened on refuses as a firewall does, and is not vacant. */
class RefusedConnectionTest {
  @Test
  void aCoordinatorsPinOutlastsRefusalsUntilItsPortIsVacant() throws IOException {
    var store = new InMemoryStore();
    Catalogs.init(store);
    var catalog = new Catalog(store);
    try (var node = new ScriptedCoordinator("collector", store)) {
      node.run("CREATE TABLE t (n int)");
      String pin;
      try (var hidden = new Socket()) {
        hidden.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        pin = "pin/node/hidden/1@127.0.0.1:" + hidden.getLocalPort();
        catalog.commit(now -> Change.NONE.put(pin, now.version()));

        node.run("VACUUM t RETAIN '0 hours'");

        assertThat(catalog.snapshot().contains(pin)).isTrue();
      }

      node.run("VACUUM t RETAIN '0 hours'");

      assertThat(catalog.snapshot().contains(pin)).isFalse();
    }
  }
}
