package dev.lanternfish.bench.sql;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Parquet files of an id and one random value, which follows from the id. */
final class GeneratedFiles {
  private static final int FILES = 8;
  private static final int PAGE_ROWS = 256;
  private static final int WORDS = 30_000;

  /** Each about as often as in English. */
  private static final String LETTERS =
      "eeeeeeeeeeeetttttttttaaaaaaaaooooooooiiiiiiinnnnnnnsssssshhhhhhrrrrrrddddllllcccuuummwwffggyyppbvk";

  private GeneratedFiles() {}

  /**
   * Texts of made-up words, drawn by Zipf's law, which compress about as little as real ones. A few
   * in a hundred hold "refund".
   */
  static void letters(Path dir, long rows) {
    SplittableRandom spelling = new SplittableRandom(1);
    String[] words = new String[WORDS];
    Arrays.setAll(
        words,
        rank ->
            spelling
                .ints(1 + spelling.nextInt(3) + (int) (Math.log1p(rank) * 0.6), 0, LETTERS.length())
                .mapToObj(letter -> LETTERS.substring(letter, letter + 1))
                .collect(Collectors.joining()));
    words[200] = "refund";
    write(
        dir,
        rows,
        new Column("letter", SqlType.TEXT),
        random ->
            random
                .doubles(random.nextInt(10, 150))
                .mapToObj(draw -> words[(int) Math.pow(WORDS, draw)])
                .collect(Collectors.joining(" ")));
  }

  static void vectors(Path dir, long rows, int dimensions) {
    write(
        dir,
        rows,
        new Column("v", SqlType.arrayOf(SqlType.REAL)),
        random -> random.doubles(dimensions, -1, 1).boxed().toList());
  }

  private static void write(
      Path dir, long rows, Column column, Function<SplittableRandom, Object> value) {
    writeById(dir, rows, column, id -> value.apply(new SplittableRandom(id).split()));
  }

  static void writeById(Path dir, long rows, Column column, LongFunction<Object> value) {
    List<Column> columns = List.of(new Column("id", SqlType.BIGINT), column);
    IntStream.range(0, FILES)
        .parallel()
        .forEach(
            file -> {
              try (var writer = ParquetFileWriter.create(dir.resolve(file + ".parquet"), columns)) {
                LongStream.range(rows * file / FILES, rows * (file + 1) / FILES)
                    .mapToObj(id -> List.of(id, value.apply(id)))
                    .gather(Gatherers.windowFixed(PAGE_ROWS))
                    .forEach(
                        page ->
                            writer.append(
                                Values.page(List.of(SqlType.BIGINT, column.type()), page)));
                writer.finish();
              }
            });
  }
}
