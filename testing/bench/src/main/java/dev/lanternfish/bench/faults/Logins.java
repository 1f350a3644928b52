package dev.lanternfish.bench.faults;

import dev.lanternfish.cli.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A JDBC URL for each coordinator, and the administrator's password. */
public record Logins(List<String> urls, String password) {
  public static Logins of(LocalCluster cluster) throws IOException {
    List<String> urls = new ArrayList<>();
    for (int i = 0; i < cluster.shape().orElseThrow().coordinators(); i++) {
      urls.add(cluster.jdbcUrl(i));
    }
    return new Logins(urls, Objects.requireNonNull(cluster.clientEnvironment(0).get("PGPASSWORD")));
  }
}
