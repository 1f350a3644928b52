package dev.lanternfish.server;

import com.google.common.collect.Streams;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.store.catalog.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The files beside the store that no location or catalog may lead to. It takes real paths. */
record OwnFiles(NodeConfig config, Catalog catalog) implements Predicate<Path> {
  /** In the folder of {@code cluster up}, where users may keep files of their own too. */
  private static final Set<String> OF_A_LOCAL_CLUSTER =
      Set.of("cluster.json", "env", "logs", "nodes", "run");

  @Override
  public boolean test(Path file) {
    return Stream.iterate(file.getParent(), Objects::nonNull, Path::getParent)
            .anyMatch(folder -> NodeDirectory.isOne(folder) || isOfLocalCluster(folder, file))
        || secrets().anyMatch(secret -> isSame(secret, file));
  }

  private static boolean isOfLocalCluster(Path folder, Path file) {
    return OF_A_LOCAL_CLUSTER.contains(folder.relativize(file).getName(0).toString())
        && Files.exists(folder.resolve("cluster.json"))
        && Files.exists(folder.resolve("nodes"));
  }

  private Stream<Path> secrets() {
    return Streams.concat(
        config.secrets().files().stream(),
        Stream.ofNullable(config.certificate()).map(NodeConfig.Certificate::key),
        new CatalogView(catalog.cached())
            .list(Keyspace.GATEWAYS).stream()
                .flatMap(gateway -> Stream.ofNullable(gateway.apiKeyFile()))
                .map(Path::of));
  }

  private static boolean isSame(Path secret, Path file) {
    try {
      return Files.isSameFile(secret, file);
    } catch (IOException _) {
      return false;
    }
  }
}
