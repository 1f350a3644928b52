package dev.lanternfish.tables;

import com.google.common.collect.Lists;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.derived.IndexFiles;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a text index tells of its column for a score, without the deleted rows.
 *
 * @param uncounted the data files for which it could not answer
 */
public record ColumnCounts(TextCounts counts, List<String> uncounted) {
  private static final int FILES_AT_A_TIME = 1000;

  /**
   * @param checkNotCancelled is called on any thread, and throws to stop the work
   */
  public static ColumnCounts read(
      Storage storage,
      ScanSource table,
      TextIndex index,
      TextQuery query,
      Runnable checkNotCancelled) {
    var all = new ColumnCounts(new TextCounts(query.scoredTerms().size()), new ArrayList<>());
    List<Split> files = Split.joinAdjacent(storage.splits(new Scan(table, List.of(), null)));
    for (List<Split> some : Lists.partition(files, FILES_AT_A_TIME)) {
      List<Optional<TextCounts>> found =
          Requests.map(
              some,
              file -> {
                checkNotCancelled.run();
                return count(storage, index, query, file);
              });
      for (int i = 0; i < some.size(); i++) {
        if (found.get(i).orElse(null) instanceof TextCounts counted) {
          all.counts.add(counted, 1);
        } else {
          all.uncounted.add(some.get(i).file().uri());
        }
      }
    }
    return all;
  }

  private static Optional<TextCounts> count(
      Storage storage, TextIndex index, TextQuery query, Split file) {
    return file.rows() < IndexFiles.FEWEST_ROWS
        ? Optional.empty()
        : storage
            .postings()
            .ask(
                index.root(),
                file.file().uri(),
                search -> search.count(query, storage.deletes().of(file)));
  }
}
