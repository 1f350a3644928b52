package dev.lanternfish.calls.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Quota;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests of one case each, on three workers unless they make another world. */
abstract class Simulated {
  World world;
  Service gateway;
  @TempDir private Path directory;

  @BeforeEach
  void start() {
    start(3, new Quota(1000, 0, 0, 0));
  }

  void start(int workers, Quota quota) {
    start(1, workers, quota);
  }

  void start(long seed, int workers, Quota quota) {
    if (world != null) {
      world.close();
    }
    world = new World(seed, workers, quota, directory);
    gateway = world.main;
  }

  @AfterEach
  void nothingIsLeft() {
    world.runs.forEach(Run::cancel);
    world.time.run(5);
    world.close();
    assertThat(world.bufferedBytes()).isZero();
  }

  static List<String> with(List<String> texts, String... more) {
    return Stream.concat(Stream.of(more), texts.stream()).toList();
  }
}
