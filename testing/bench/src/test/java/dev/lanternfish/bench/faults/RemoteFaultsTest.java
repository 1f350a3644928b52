package dev.lanternfish.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lanternfish.bench.faults.Event.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteFaultsTest {
  @TempDir Path dir;

  @Test
  void eachLineIsAnOutage() throws IOException {
    assertThat(outages("")).isEmpty();
    assertThat(outages("110 120.25 a worker loses power\n\n 130.5\t130.5\r\n"))
        .containsExactly(new Outage(110, 120.25), new Outage(130.5, 130.5));
  }

  @Test
  void aLineThatIsNoFaultOfThisLoadIsRefused() {
    for (String line : List.of("110", "110 NaN", "110 120s", "120 110", "10 20", "110000 120000")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> outages(line))
          .withMessageEndingWith(line);
    }
  }

  @Test
  void aMissingFileIsRefusedBeforeTheLoad() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new RemoteFaults(Duration.ZERO, dir.resolve("missing")));
  }

  private List<Outage> outages(String text) throws IOException {
    Path times = Files.writeString(dir.resolve("times"), text);
    return new RemoteFaults(Duration.ZERO, times).outagesBetween(100, 200);
  }
}
