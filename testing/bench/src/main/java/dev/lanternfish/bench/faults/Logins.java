package dev.lanternfish.bench.faults;

import dev.lanternfish.cli.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A JDBC URL for each coordinator, and a user. */
public record Logins(List<String> urls, String user, String password) {
  static final String ADMINISTRATOR = "admin";

  public static Logins of(LocalCluster cluster) throws IOException {
    List<String> urls = new ArrayList<>();
    for (int i = 0; i < cluster.shape().orElseThrow().coordinators(); i++) {
      urls.add(cluster.jdbcUrl(i));
    }
    return new Logins(
        urls,
        ADMINISTRATOR,
        Objects.requireNonNull(cluster.clientEnvironment(0).get("PGPASSWORD")));
  }

  /** For connections from this local address. */
  Logins from(String address) {
    return new Logins(
        urls.stream().map(url -> url + "?localSocketAddress=" + address).toList(), user, password);
  }
}
