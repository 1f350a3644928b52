package dev.lanternfish.scheduler.piece;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.tables.Split;
import java.util.List;
import java.util.Map;

/**
 * Some of a stage's work, finished, with its output in the store.
 *
 * @param stage its stage's {@link StageKey}
 * @param units the ids of all that it read
 * @param resumes how often its job had been resumed
 * @param files its rows, if another stage reads them
 * @param pages its rows, encoded, if they are the statement's result
 */
public record Piece(
    String stage,
    List<Long> units,
    int resumes,
    List<Split> files,
    List<byte[]> pages,
    List<Long> rowsByNode,
    long writtenRows,
    long answers,
    Map<Answer.Reason, Long> failedRows) {}
