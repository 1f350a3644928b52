package dev.lanternfish.cli.local;

import java.io.IOException;
import java.util.List;

/** Where on this machine's network each node of a {@link LocalCluster} runs. */
public interface Hosts {
  Hosts LOOPBACK =
      new Hosts() {
        @Override
        public String address(LocalNode node) {
          return "127.0.0.1";
        }

        @Override
        public List<String> launcher(LocalNode node) {
          return List.of();
        }
      };

  String address(LocalNode node);

  /** What precedes the node's command. It must replace itself with that command. */
  List<String> launcher(LocalNode node) throws IOException;
}
