package dev.lanternfish.scheduler.piece;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.Words;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.tables.spi.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Names a stage by all that decides its rows, apart from the units that its pieces share out. So a
 * run finds the pieces of an earlier one exactly when it would compute the same.
 */
public final class StageKey {
  /** Raise it when staged files, or the pages in them, change their form. */
  private static final int FORMAT = 3;

  /**
   * Copies of a call must agree, so their pieces count only if they were recorded with their
   * outcomes.
   */
  private static final int FORMAT_WITH_COPIED_CALLS = FORMAT + 1;

  /**
   * The built-in functions whose results have changed between releases, with a number to raise at
   * each change. A stage that calls one finds no earlier piece, so a view computes its rows again.
   */
  private static final Map<String, Integer> REVISIONS =
      ImmutableMap.<String, Integer>builder()
          .put("strip_html", 2)
          .put("strip_quoted", 2)
          .put(SearchFunctions.SEARCH, Words.VERSION)
          .put(SearchFunctions.BM25, Words.VERSION)
          .put(SearchFunctions.COUNTS, Words.VERSION)
          .buildOrThrow();

  /** Leaves out what may change between runs without changing a row. */
  private static final ObjectMapper ESSENTIALS =
      Json.MAPPER
          .copy()
          .addMixIn(Scan.class, IdentityAsPlace.class)
          .registerModule(
              new SimpleModule()
                  .addSerializer(Model.class, as(StageKey::identity))
                  .addSerializer(
                      ScanSource.Table.class,
                      as(
                          table ->
                              Arrays.asList(table.columns(), table.fieldIds(), table.schemaHash())))
                  .addSerializer(WriteTarget.class, as(WriteTarget::columns)));

  /**
   * A row's identity is hashed like its place. The two are the same in every file that is older
   * than identities, so the pieces that read a place from such a file still count.
   */
  interface IdentityAsPlace {
    @JsonSerialize(contentConverter = ToPlace.class)
    List<Integer> columns();
  }

  static final class ToPlace extends StdConverter<Integer, Integer> {
    @Override
    public Integer convert(Integer column) {
      return switch (column) {
        case Scan.FIRST_FILE -> Scan.FILE_PATH;
        case Scan.FIRST_POSITION -> Scan.ROW_POSITION;
        default -> column;
      };
    }
  }

  private StageKey() {}

  /**
   * @param shared the staged files that every piece reads, for each input. Their names are unique,
   *     so pieces that saw different executions of an input never meet.
   * @param buckets how many the plan's hashed rows are divided into
   */
  public static String of(Fragment fragment, List<List<Split>> shared, int buckets) {
    try {
      byte[] plan = ESSENTIALS.writeValueAsBytes(fragment);
      return Hashing.sha256()
          .hashBytes(
              Bytes.concat(
                  plan,
                  Json.write(List.of(formatOf(fragment), buckets, shared)),
                  revisionsIn(plan)))
          .toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for a statement with this {@code now()}, if the fragment reads it. */
  public static String of(Fragment fragment, List<List<Split>> shared, int buckets, Instant now) {
    String key = of(fragment, shared, buckets);
    return TimeReads.mayOccurIn(fragment)
        ? Hashing.sha256().hashString(key + now, UTF_8).toString()
        : key;
  }

  /** Empty for most plans, so their keys stay as they were. */
  private static byte[] revisionsIn(byte[] plan) {
    Map<String, Integer> called =
        Maps.filterKeys(
            REVISIONS,
            name -> Bytes.indexOf(plan, ("\"function\":\"" + name + '"').getBytes(UTF_8)) >= 0);
    return called.isEmpty() ? new byte[0] : Json.write(called);
  }

  private static int formatOf(Fragment fragment) {
    boolean copies =
        fragment
            .root()
            .descendants()
            .anyMatch(
                node ->
                    node instanceof ModelCall call
                        && call.asks().stream().anyMatch(ask -> ask.site().original() != null));
    return copies ? FORMAT_WITH_COPIED_CALLS : FORMAT;
  }

  public static long unitId(Split split) {
    return Hashing.sha256().hashBytes(Json.write(split)).asLong();
  }

  private static Object identity(Model model) {
    return Arrays.asList(
        model.pool().baseName()
            + (model.fuseQuestions() ? "\nfused" : "")
            + (model.logprobs() ? "\nlogprobs" : ""),
        model.temperature(),
        model.parameters(),
        model.packRows(),
        model.reuseAnswers(),
        model.cacheGeneration());
  }

  private static <T> JsonSerializer<T> as(Function<? super T, Object> essence) {
    return new JsonSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator out, SerializerProvider provider)
          throws IOException {
        provider.defaultSerializeValue(essence.apply(value), out);
      }

      @Override
      public void serializeWithType(
          T value, JsonGenerator out, SerializerProvider provider, TypeSerializer type)
          throws IOException {
        serialize(value, out, provider);
      }
    };
  }
}
