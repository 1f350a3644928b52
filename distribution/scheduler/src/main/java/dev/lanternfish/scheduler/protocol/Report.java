package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.SiteOutcomes;
import dev.lanternfish.exec.driver.ProcessorUse;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How an assignment stands.
 *
 * @param ended whether its tasks have all finished, or have failed or been stopped
 * @param storeSilence how long the node has waited for any answer from the store
 * @param metTimeWord whether a task has cast a text such as 'today' to a time
 */
public record Report(
    boolean ended,
    @Nullable AssignmentFailure failure,
    long bufferedBytes,
    Duration storeSilence,
    boolean metTimeWord,
    ProcessorUse use,
    List<Task> tasks) {
  public static final Report NOTHING_YET =
      new Report(false, null, 0, Duration.ZERO, false, ProcessorUse.NONE, List.of());

  /**
   * @param waitingRows those that a piece has read ahead and has no answers for yet
   * @param droppedRows those that model predicates have rejected
   * @param exhausted whether a piece has passed on to its calls all that it read ahead
   * @param waitsForQuota whether more tasks would only lengthen the queue for the gateway
   * @param pages the encoded output of a finished piece, or samples of it if it is sorted and in
   *     {@code files}
   */
  public record Task(
      int fragment,
      List<Long> rowsByNode,
      Funnel funnel,
      long waitingRows,
      long droppedRows,
      long writtenRows,
      long answers,
      Map<Answer.Reason, Long> failedRows,
      SiteOutcomes sites,
      boolean exhausted,
      boolean waitsForQuota,
      List<byte[]> pages,
      List<Split> files) {}

  public static Report failed(AssignmentFailure failure) {
    return new Report(true, failure, 0, Duration.ZERO, false, ProcessorUse.NONE, List.of());
  }
}
