package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.search.Bm25;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextMatcher;
import dev.lanternfish.expr.search.Words;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;

/** Search by words. The binder always supplies the language. */
public final class SearchFunctions {
  public static final String SEARCH = "search";
  public static final String SCORE = "search_score";

  /** What a score becomes once its column has been counted. All but its text are constants. */
  public static final String BM25 = "search_bm25";

  /** Gives the {@link TextCounts} of one text. All but its text are constants. */
  public static final String COUNTS = "search_counts";

  private SearchFunctions() {}

  static void declare(Library library) {
    library.addKernel(SEARCH + "(text, text, text?) bool", SearchFunctions::search);
    library
        .add(
            SCORE + "(text, text, text?) float8",
            _ -> {
              throw SqlException.unsupported("search_score outside a query");
            })
        .seesNulls();
    library
        .addKernel(BM25 + "(text, text, text, int8[]) float8", SearchFunctions::score)
        .seesNulls();
    library.addKernel(COUNTS + "(text, text, text) int8[]", SearchFunctions::count);
  }

  private static Vector search(Kernel.Batch batch) {
    var words = new Words();
    long[] result = new long[batch.size()];
    TextMatcher matcher = null;
    List<String> parsed = List.of();
    for (int position = 0; position < result.length; position++) {
      var row = new Row(batch, position);
      List<String> query = List.of(row.text(1), row.text(2));
      if (matcher == null || !query.equals(parsed)) {
        matcher = new TextMatcher(row.text(1), row.text(2), words);
        parsed = query;
      }
      matcher.read(row.text(0));
      result[position] = matcher.matches() ? 1 : 0;
    }
    return batch.result(result);
  }

  /** A NULL text scores zero, or it would come first in a descending order. */
  private static Vector score(Kernel.Batch batch) {
    var first = new Row(batch, 0);
    var matcher = new TextMatcher(first.text(1), first.text(2), new Words());
    Bm25 formula = TextCounts.of(first.array(3)).formula();
    return Kernel.byRow(
            row -> {
              matcher.read(row.nullable(0) instanceof String text ? text : "");
              return matcher.score(formula);
            })
        .apply(batch);
  }

  private static Vector count(Kernel.Batch batch) {
    var first = new Row(batch, 0);
    var matcher = new TextMatcher(first.text(1), first.text(2), new Words());
    return Kernel.byRow(
            row -> {
              matcher.read(row.text(0));
              return matcher.counts().toList();
            })
        .apply(batch);
  }
}
