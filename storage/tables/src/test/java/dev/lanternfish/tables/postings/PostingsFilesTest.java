package dev.lanternfish.tables.postings;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.search.Bm25;
import dev.lanternfish.expr.search.Language;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextMatcher;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.derived.DerivedFiles;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** A data file's text index, against a scan of its texts. */
class PostingsFilesTest {
  private static final String ROOT = "tables/ab/derived/1-" + new UUID(1, 2);
  private static final String KEY = DerivedFiles.companion(ROOT, "data");
  private static final List<String> ENDINGS = List.of("", "", "", "s", "ing", "y", "é", "’s");

  @TempDir Path directory;
  private final Random random = new Random(Long.getLong("seed", 1));
  private ObjectStore store;

  @BeforeEach
  void open() {
    store = new DirectoryStore(directory);
  }

  /** A word's chance falls with its rank, as in Zipf's law. */
  private String word() {
    return "wa"
        + Integer.toString((int) Math.pow(20_000, Math.pow(random.nextDouble(), 1.5)), 36)
        + ENDINGS.get(random.nextInt(ENDINGS.size()));
  }

  private String words(int count) {
    return Stream.generate(this::word).limit(count).collect(joining(" "));
  }

  private List<@Nullable String> texts(int rows) {
    List<@Nullable String> texts = new ArrayList<>();
    while (texts.size() < rows) {
      texts.add(
          random.nextInt(20) == 0
              ? null
              : words(random.nextInt(random.nextInt(200) == 0 ? 400 : 20)));
    }
    return texts;
  }

  private String query() {
    return Stream.generate(
            () ->
                List.of("", "", "", "-", "OR ", "OR -").get(random.nextInt(6))
                    + (random.nextInt(3) == 0 ? '"' + words(1 + random.nextInt(3)) + '"' : word())
                    + (random.nextInt(4) == 0
                        ? List.of("*", "i*", "in*").get(random.nextInt(3))
                        : ""))
        .limit(random.nextInt(5))
        .collect(joining(" "));
  }

  private void write(List<@Nullable String> texts, Language language, long segmentBytes) {
    write("data", texts, language, segmentBytes);
  }

  private void write(
      String dataFile, List<@Nullable String> texts, Language language, long segmentBytes) {
    var pages = List.of(SourcePage.create(new Page(Values.block(SqlType.TEXT, texts)))).iterator();
    new PostingsFiles(store, segmentBytes, Long.MAX_VALUE / 2)
        .write(
            ROOT,
            dataFile,
            language,
            new PageSource() {
              @Override
              public @Nullable SourcePage next() {
                return pages.hasNext() ? pages.next() : null;
              }

              @Override
              public void close() {}
            });
  }

  @ParameterizedTest
  @CsvSource({"SIMPLE, 1000000000, 25000", "ENGLISH, 700000, 8000", "ENGLISH, 1, 200"})
  void itAnswersAsAScanDoes(Language language, long segmentBytes, int rows) {
    List<@Nullable String> texts = texts(rows);
    write(texts, language, segmentBytes);
    var files = new PostingsFiles(store);
    for (int i = 0; i < 60; i++) {
      String written = query();
      TextQuery query = TextQuery.parse(written, language.sqlName());
      var matcher = new TextMatcher(query);
      RoaringBitmap deleted = RoaringBitmap.bitmapOfUnordered(random.ints(i, 0, rows).toArray());
      var matches = new RoaringBitmap();
      var counts = new TextCounts(query.scoredTerms().size());
      for (int row = 0; row < rows; row++) {
        if (texts.get(row) instanceof String text) {
          matcher.read(text);
          matches.add(row, row + (matcher.matches() ? 1L : 0L));
          counts.add(matcher.counts(), deleted.contains(row) ? 0 : 1);
        }
      }
      int from = random.nextInt(rows / 2);
      int to = from + random.nextInt(rows / 2) + 1;
      assertThat(files.ask(ROOT, "data", search -> search.matches(query, from, to)))
          .as(written)
          .contains(matches.selectRange(from, to));
      assertThat(files.ask(ROOT, "data", search -> search.count(query, deleted).toList()))
          .as(written)
          .contains(counts.toList());

      Bm25 formula = counts.formula();
      Function<IntStream, List<Double>> best =
          some ->
              some.mapToObj(
                      row -> {
                        matcher.read(texts.get(row) instanceof String text ? text : "");
                        return matcher.score(formula);
                      })
                  .filter(score -> score > 0)
                  .sorted(Comparator.reverseOrder())
                  .limit(10)
                  .toList();
      var allowed = RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(from, to), deleted);
      Ranking ranked =
          files
              .ask(ROOT, "data", search -> search.rank(query, formula, allowed, new Ranking(10, 0)))
              .orElseThrow();
      List<Double> expected = best.apply(allowed.stream());
      assertThat(best.apply(ranked.bestFirst().stream().mapToInt(Ranking.Scored::row)))
          .as(written)
          .isEqualTo(expected);
      assertThat(ranked.toBeat()).isEqualTo(expected.size() == 10 ? expected.getLast() : 0);
    }
  }

  private Optional<RoaringBitmap> find(String query) {
    return new PostingsFiles(store)
        .ask(ROOT, "data", search -> search.matches(TextQuery.parse(query, "simple"), 0, 1 << 20));
  }

  @Test
  void damageNeverGivesOtherRows() {
    write(texts(3000), Language.SIMPLE, Long.MAX_VALUE);
    byte[] whole = store.get(KEY).orElseThrow();
    assertThat(DerivedFiles.isIntact(KEY, whole)).isTrue();
    String query = "\"wa1 wa*\" OR -wa2";
    RoaringBitmap expected = find(query).orElseThrow();
    int noticed = 0;
    for (int i = 0; i < 100; i++) {
      byte[] damaged = i < 90 ? whole.clone() : Arrays.copyOf(whole, random.nextInt(whole.length));
      if (i < 90) {
        damaged[i < 40 ? whole.length - 1 - i : random.nextInt(whole.length)] ^= 4;
      }
      store.replace(KEY, damaged);
      Optional<RoaringBitmap> found = find(query);
      assertThat(found.orElse(expected)).isEqualTo(expected);
      assertThat(store.stat(KEY).isPresent()).isEqualTo(found.isPresent());
      noticed += found.isEmpty() ? 1 : 0;
    }
    assertThat(noticed).isGreaterThan(90);
  }

  @Test
  void aTextTooLargeToIndexLeavesItsFileToAScan() {
    String huge = IntStream.range(0, 300_000).mapToObj(Integer::toString).collect(joining(" "));
    write(Arrays.asList("small", huge), Language.SIMPLE, 1);
    assertThat(find("small")).isEmpty();
    assertThat(store.stat(KEY)).isPresent();
  }

  @Test
  void eachPrefixFindsItsWordWhateverTheStem() {
    List<String> words = List.of("running", "run", "notifications", "notify", "happiness", "dying");
    write(new ArrayList<>(words), Language.ENGLISH, Long.MAX_VALUE);
    var files = new PostingsFiles(store);
    for (String word : words) {
      for (int length = 1; length <= word.length(); length++) {
        TextQuery query = TextQuery.parse(word.substring(0, length) + "*", "english");
        assertThat(
                files
                    .ask(ROOT, "data", search -> search.matches(query, 0, words.size()))
                    .orElseThrow()
                    .toArray())
            .as(query.toString())
            .contains(words.indexOf(word));
      }
    }
  }

  @Test
  void aPrefixOfTooManyWordsIsLeftToAScan() {
    write(
        IntStream.range(0, 200_000).<@Nullable String>mapToObj(row -> "order" + row).toList(),
        Language.SIMPLE,
        Long.MAX_VALUE);
    assertThat(find("order*")).isEmpty();
    assertThat(find("order19999*").orElseThrow().getCardinality()).isEqualTo(11);
  }

  /** Each search has a file of its own, so that none is spared a read by another's. */
  @Test
  void searchesForManyWordsTakeTurnsWithTheirMemory() {
    int rows = 40_000;
    IntFunction<String> code = row -> "w" + UUID.nameUUIDFromBytes(Ints.toByteArray(row));
    List<@Nullable String> texts =
        IntStream.range(0, rows)
            .<@Nullable String>mapToObj(row -> code.apply(row).replace("-", ""))
            .toList();
    List<String> names = IntStream.range(0, 8).mapToObj(file -> "data" + file).toList();
    names.forEach(name -> write(name, texts, Language.SIMPLE, 12 << 20));
    var reading = new AtomicInteger();
    var mostReading = new AtomicInteger();
    ObjectStore distant =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("open")) {
                mostReading.accumulateAndGet(reading.incrementAndGet(), Math::max);
                Thread.sleep(20);
                reading.decrementAndGet();
              }
              return method.invoke(store, arguments);
            });
    var files = new PostingsFiles(distant, 0, 3 << 20);

    Requests.forEach(
        names,
        name -> {
          int[] wanted = new Random(name.hashCode()).ints(900, 0, rows).toArray();
          TextQuery query =
              TextQuery.parse(
                  Arrays.stream(wanted).mapToObj(texts::get).collect(joining(" OR ")), "simple");
          var expected = RoaringBitmap.bitmapOfUnordered(wanted);
          assertThat(files.ask(ROOT, name, search -> search.matches(query, 0, rows)))
              .contains(expected);
          assertThat(files.ask(ROOT, name, search -> search.count(query, expected).leastScored()))
              .contains(0L);
        });

    assertThat(mostReading.get())
        .as("blocks of 32 kB that are read at once")
        .isLessThanOrEqualTo(2 * Requests.AT_ONCE + names.size());
  }

  @Test
  void aSearchThatMustStartAgainForMemoryGivesTheSameResults() {
    int rows = 8000;
    write(texts(rows), Language.ENGLISH, 700_000);
    var roomy = new PostingsFiles(store);
    var crowded = new PostingsFiles(store, 0, 100_000);
    RoaringBitmap deleted = RoaringBitmap.bitmapOfUnordered(random.ints(50, 0, rows).toArray());
    var live = RoaringBitmap.andNot(RoaringBitmap.bitmapOfRange(0, rows), deleted);
    Requests.forEach(
        Stream.generate(this::query).limit(200).toList(),
        written -> {
          TextQuery query = TextQuery.parse(written, "english");
          Function<FileSearch, List<?>> all =
              search -> {
                TextCounts counts = search.count(query, deleted);
                return List.of(
                    search.matches(query, 0, rows),
                    counts.toList(),
                    search.rank(query, counts.formula(), live, new Ranking(10, 0)).bestFirst());
              };
          assertThat(crowded.ask(ROOT, "data", all))
              .as(written)
              .isEqualTo(roomy.ask(ROOT, "data", all));
        });
  }
}
