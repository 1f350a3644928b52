package dev.lanternfish.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.Json;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DependencyTest {
  @Test
  void anEntryThatListsNoUnusedColumnsUsesAllThatItKnows() {
    String stored =
        """
        {"written": {"schema": null, "name": "t"}, "target": {"schema": "public", "name": "t"},
         "columns": ["a", "b"]}""";
    Dependency dependency = Json.read(stored.getBytes(UTF_8), Dependency.class);
    assertThat(dependency.remaining()).containsExactly("a", "b");
    assertThat(IntStream.range(0, 3).filter(dependency::uses)).containsExactly(0, 1);
  }
}
