package dev.lanternfish.tables.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeedTest {
  @Test
  void aFeedThatKeptOnlyACutNameExpectsTheWholeOne() {
    String whole = "q".repeat(70);
    List<Column> columns = new ArrayList<>();
    Map<String, String> options = new HashMap<>();
    FileNaming.add(new Column("q".repeat(63), SqlType.TEXT), whole, columns, options);
    Feed old = new Feed("csv a", columns, null, null, Map.of(), null);

    assertThat(
            old.expectedOf(
                new ScanSource.Files("a", columns, ScanSource.Format.CSV, List.of(), options)))
        .containsExactly(whole);
  }
}
