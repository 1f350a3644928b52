package dev.lanternfish.fakemodel;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** CSV files that give answers for the texts in their {@code text} column. */
final class TextFiles {
  private record Source(String file, String column) {}

  private static final LoadingCache<Source, Map<String, String>> FILES =
      Caffeine.newBuilder().maximumSize(4).build(TextFiles::read);

  private TextFiles() {}

  /**
   * @param file empty for none
   */
  static Optional<String> lookUp(String file, String column, String text) {
    return file.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(FILES.get(new Source(file, column)).get(text));
  }

  private static Map<String, String> read(Source source) throws IOException {
    Map<String, String> answers = new HashMap<>();
    try (CsvReader<NamedCsvRecord> rows =
        CsvReader.builder().ofNamedCsvRecord(Path.of(source.file))) {
      rows.forEach(row -> answers.put(row.getField("text"), row.getField(source.column)));
    }
    return answers;
  }
}
