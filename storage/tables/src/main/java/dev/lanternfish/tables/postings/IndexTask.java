package dev.lanternfish.tables.postings;

import dev.lanternfish.expr.search.Language;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import java.util.List;

/**
 * The writing of one data file's part of a text index. Any node can do it, and more than once.
 *
 * @param file the whole of it, with its deleted rows, which older snapshots still have
 */
public record IndexTask(ScanSource.Table table, TextIndex index, Split file) {
  /** Works on the calling thread. */
  public void run(Scanner scanner, PostingsFiles files) {
    try (PageSource texts = scanner.open(new Scan(table, List.of(index.position()), null), file)) {
      files.write(index.root(), file.file().uri(), Language.named(index.language()), texts);
    }
  }
}
