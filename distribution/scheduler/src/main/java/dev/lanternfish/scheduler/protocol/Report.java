package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.model.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How an assignment stands.
 *
 * @param ended whether its tasks have all finished, or have failed or been stopped
 * @param storeSilence how long the node has waited for any answer from the store
 */
public record Report(
    boolean ended,
    @Nullable Failure failure,
    long bufferedBytes,
    Duration storeSilence,
    List<Task> tasks) {
  public static final Report NOTHING_YET = new Report(false, null, 0, Duration.ZERO, List.of());

  /**
   * @param processedRows rows scanned, less the share that still waits for answers
   * @param pages the encoded output of a finished task that had no target
   */
  public record Task(
      int fragment,
      List<Long> rowsByNode,
      long processedRows,
      long writtenRows,
      Map<Answer.Reason, Long> failedRows,
      List<byte[]> pages) {}

  public static Report failed(Failure failure) {
    return new Report(true, failure, 0, Duration.ZERO, List.of());
  }
}
