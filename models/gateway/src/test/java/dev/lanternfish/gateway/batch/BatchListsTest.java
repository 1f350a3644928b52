package dev.lanternfish.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchListsTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void aNewBatchIsFoundInAListOfAnyOrder() {
    List<Instant> list = new ArrayList<>(newestFirst().limit(500).toList().reversed());
    for (int seed = 0; seed < 100; seed++) {
      assertThat(BatchHttp.since(NOW, list.stream(), time -> time)).containsExactly(NOW);
      Collections.shuffle(list, new Random(seed));
    }
  }

  @Test
  void aListWithTheNewestFirstIsNotReadToItsEnd() {
    assertThat(BatchHttp.since(NOW, newestFirst(), time -> time)).containsExactly(NOW);
  }

  private static Stream<Instant> newestFirst() {
    return Stream.iterate(NOW, time -> time.minus(Duration.ofHours(1)));
  }
}
