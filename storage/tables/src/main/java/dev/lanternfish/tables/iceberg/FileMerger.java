package dev.lanternfish.tables.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.lanternfish.core.Json;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.postings.IndexTask;
import dev.lanternfish.tables.postings.PostingsFiles;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;

/**
 * Copies the rows of several data files into one, on the calling thread, and keeps their identity.
 */
public record FileMerger(
    Locations locations,
    MetadataFiles metadata,
    IndexFiles indexFiles,
    PostingsFiles postings,
    TableScanner scanner) {
  /**
   * @param checkAwaited throws unless the task's snapshot is still held. Otherwise a VACUUM may
   *     have erased rows that the new file has
   * @param discard takes the location of a file that was written, and will not be returned
   */
  @SuppressWarnings("ThreadPriorityCheck")
  public WrittenFile merge(MergeTask task, Runnable checkAwaited, Consumer<String> discard) {
    ScanSource.Table source = task.source();
    List<Integer> columns =
        IntStream.concat(
                IntStream.range(0, source.columns().size()),
                IntStream.of(Scan.FIRST_FILE, Scan.FIRST_POSITION))
            .boxed()
            .toList();
    WrittenFile merged;
    try (PageSource rows = scanner.chain(new Scan(source, columns, null), task.inputs());
        PageSink sink = TableSink.ofMerge(locations, metadata, indexFiles, task.target())) {
      for (SourcePage page = rows.next(); page != null; page = rows.next()) {
        sink.append(page.getPage());
        // Other requests share this virtual thread's carrier, and come first.
        Thread.yield();
      }
      checkAwaited.run();
      merged = requireNonNull(Iterables.getOnlyElement(sink.finish()));
    }

    ContentFile<?> file =
        ContentFileParser.fromJson(
            Json.read(merged.description().getBytes(), JsonNode.class),
            metadata.table(source.metadataLocation()).specsById());
    try {
      checkState(merged.rows() == task.rows(), "merged %s rows of %s", merged.rows(), task.rows());
      source.textIndexes().forEach(index -> indexTexts(source, index, file));
      checkAwaited.run();
    } catch (RuntimeException e) {
      discard.accept(file.location());
      throw e;
    }
    return merged;
  }

  /** Before the commit, so that no search has to scan rows that were already indexed. */
  private void indexTexts(ScanSource.Table source, TextIndex index, ContentFile<?> merged) {
    if (merged.recordCount() >= IndexFiles.FEWEST_ROWS) {
      new IndexTask(source, index, Split.whole(TableScanner.file(merged), merged.recordCount()))
          .run(scanner, postings);
    }
  }
}
