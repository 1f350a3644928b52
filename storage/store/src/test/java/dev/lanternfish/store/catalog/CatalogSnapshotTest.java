package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions share their keys. The plain way to the same result is a copy of a map for each. */
class CatalogSnapshotTest {
  private record Version(CatalogSnapshot shared, SortedMap<String, String> copy) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyVersionKeepsItsOwnKeysAndSize(int seed) {
    var random = new Random(seed);
    List<Version> versions = new ArrayList<>();
    versions.add(new Version(new CatalogSnapshot(0, null, new TreeMap<>()), new TreeMap<>()));
    for (int step = 0; step < 500; step++) {
      Version base = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(3)));
      var copy = new TreeMap<>(base.copy);
      Change change = Change.NONE;
      for (int write = random.nextInt(4); write > 0; write--) {
        String key = key(random);
        if (random.nextInt(3) == 0) {
          copy.remove(key);
          change = change.delete(key);
        } else {
          copy.put(key, "v".repeat(random.nextInt(9)));
          change = change.put(key, copy.get(key));
        }
      }
      if (random.nextInt(100) == 0) {
        var _ = base.shared.counted();
      }
      Entry entry = Entry.of(base.shared, change);
      CatalogSnapshot next = entry.applyTo(base.shared);
      versions.add(new Version(entry.undoFrom(next), base.copy));
      versions.add(new Version(base.shared.with(change), copy));
      versions.add(new Version(next, copy));
    }

    for (Version version : versions) {
      String prefix = key(random).substring(0, random.nextInt(2));
      SortedMap<String, String> expected = new TreeMap<>();
      version
          .copy
          .subMap(prefix, prefix + "~")
          .forEach((key, value) -> expected.put(key.substring(prefix.length()), value));
      assertThat(version.shared.list(prefix, String.class)).isEqualTo(expected);
      assertThat(version.shared.containsAny(prefix)).isEqualTo(!expected.isEmpty());
      assertThat(version.shared.bytes())
          .isEqualTo(version.copy.values().stream().mapToLong(value -> value.length() + 2).sum());
    }
  }

  private static String key(Random random) {
    return Integer.toString(random.nextInt(200), 7);
  }
}
