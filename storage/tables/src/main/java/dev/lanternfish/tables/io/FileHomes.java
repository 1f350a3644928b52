package dev.lanternfish.tables.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.function.Function;

/**
 * Gives each file a home among some nodes, by rendezvous hashing of their names. All nodes agree on
 * it, and it changes for few files when a node comes or goes.
 */
public final class FileHomes<T> {
  private final List<T> nodes;
  private final long[] names;

  public FileHomes(List<T> nodes, Function<T, String> name) {
    this.nodes = List.copyOf(nodes);
    names = nodes.stream().map(name).mapToLong(FileHomes::hash).toArray();
  }

  public boolean isEmpty() {
    return nodes.isEmpty();
  }

  public T of(String uri) {
    long file = hash(uri);
    int best = 0;
    long highest = Long.MIN_VALUE;
    for (int i = 0; i < names.length; i++) {
      long score = HashCommon.murmurHash3(names[i] ^ file);
      if (score > highest) {
        best = i;
        highest = score;
      }
    }
    return nodes.get(best);
  }

  public static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
