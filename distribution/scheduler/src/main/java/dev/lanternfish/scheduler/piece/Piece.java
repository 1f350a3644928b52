package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.SiteOutcomes;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.util.List;
import java.util.Map;

/**
 * Some of a stage's work, finished, with its output in the store.
 *
 * @param stage its stage's {@link StageKey}
 * @param units the ids of all that it read
 * @param resumes how often its job had been resumed
 * @param files its rows, if another stage reads them
 * @param pages its rows, encoded, if they are the statement's result; or samples of the files'
 *     keys, if those are sorted
 * @param cut whether it stopped at a LIMIT, and so may have left rows of its units unread
 * @param metTimeWord whether it cast a text such as 'today', so that its rows hold only for its
 *     time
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
    Map<Answer.Reason, Long> failedRows,
    boolean cut,
    SiteOutcomes sites,
    boolean metTimeWord) {
  private static final List<SqlType> WRITTEN =
      TableWrite.COLUMNS.stream().map(Column::type).toList();

  /** What an earlier release stored has no outcomes by site. */
  public Piece {
    sites = requireNonNullElse(sites, SiteOutcomes.NONE);
  }

  public Piece(
      String stage,
      List<Long> units,
      int resumes,
      List<Split> files,
      List<byte[]> pages,
      List<Long> rowsByNode,
      long writtenRows,
      long answers,
      Map<Answer.Reason, Long> failedRows,
      boolean cut) {
    this(
        stage,
        units,
        resumes,
        files,
        pages,
        rowsByNode,
        writtenRows,
        answers,
        failedRows,
        cut,
        SiteOutcomes.NONE,
        false);
  }

  public long stagedRows() {
    return files.stream().mapToLong(Split::rows).sum();
  }

  public boolean wasCarriedOver() {
    return rowsByNode.isEmpty();
  }

  /** As a later statement keeps it, whose plan has not touched its rows. */
  public Piece carriedOver() {
    return new Piece(
        stage,
        units,
        resumes,
        files,
        pages,
        List.of(),
        writtenRows,
        answers,
        failedRows,
        cut,
        sites,
        metTimeWord);
  }

  /** Those of a piece that ends in a TableWrite. */
  public List<WrittenFile> writtenFiles() {

    return pages.stream()
        .flatMap(
            page -> Values.rows(WRITTEN, PageCodec.decode(Slices.wrappedBuffer(page))).stream())
        .map(
            row ->
                new WrittenFile(
                    (Long) requireNonNull(row.get(0)), (Slice) requireNonNull(row.get(1))))
        .toList();
  }

  /** The same piece, after its rows have been moved to other files. */
  public Piece withWrittenFiles(List<WrittenFile> moved) {
    Page page =
        Values.page(
            WRITTEN, moved.stream().map(file -> List.of(file.rows(), file.description())).toList());
    return new Piece(
        stage,
        units,
        resumes,
        files,
        List.of(PageCodec.encode(page).getBytes()),
        rowsByNode,
        writtenRows,
        answers,
        failedRows,
        cut,
        sites,
        metTimeWord);
  }
}
