package dev.lanternfish.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowSamplerTest {
  @Test
  void theDrawsOfASampleReachItsScan() {
    var site =
        (ProxySite.Eligible)
            Quillfield.plan(
                    "SELECT ai_sentiment(body, agreement => 0.9) FROM tickets WHERE status <> 'open'",
                    false,
                    Long.MAX_VALUE)
                .proxySites((_, _) -> Optional.empty())
                .getFirst();

    PlannedQuery sample =
        site.rows()
            .sample(
                LongStream.range(0, 3).mapToObj(salt -> new RowSampler.Draw(salt, 0.001)).toList());

    assertThat(sample.plan().fragments().stream().flatMap(fragment -> fragment.scan().stream()))
        .singleElement()
        .satisfies(scan -> assertThat(String.valueOf(scan.filter())).contains("sample_draw"));
  }
}
