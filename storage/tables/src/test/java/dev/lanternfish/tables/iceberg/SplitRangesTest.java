package dev.lanternfish.tables.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

class SplitRangesTest {
  private static final long ROW_GROUP_BYTES = 8 << 20;
  private static final List<Integer> STATUS = List.of(1);
  private static final List<Integer> STATUS_AND_BODY = List.of(1, 2);
  private static final DataFile FILE =
      DataFiles.builder(PartitionSpec.unpartitioned())
          .withPath("tickets.parquet")
          .withFileSizeInBytes(20 * ROW_GROUP_BYTES)
          .withMetrics(
              new Metrics(
                  1_000_000L, Map.of(1, 50_000L, 2, 19 * ROW_GROUP_BYTES), null, null, null))
          .withSplitOffsets(
              LongStream.range(0, 20).map(group -> group * ROW_GROUP_BYTES).boxed().toList())
          .build();

  @Test
  void aNarrowScanOfALargeTableJoinsRowGroups() {
    assertThat(ends(500, STATUS)).containsExactly(16 * ROW_GROUP_BYTES, 20 * ROW_GROUP_BYTES);
  }

  @Test
  void aScanOfTextOrOfASmallTableDoesNot() {
    assertThat(ends(500, STATUS_AND_BODY)).hasSize(20);
    assertThat(ends(5, STATUS)).hasSize(20);
  }

  private static long[] ends(int files, List<Integer> fields) {
    var file = SplitRanges.Layout.of(FILE, fields);
    return SplitRanges.of((long) files * file.rowGroupEnds().length()).ends(file);
  }
}
