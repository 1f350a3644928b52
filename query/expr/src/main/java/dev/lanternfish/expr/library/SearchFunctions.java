package dev.lanternfish.expr.library;

import dev.lanternfish.expr.function.Kernel;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.function.Row;
import dev.lanternfish.expr.search.TextMatcher;
import dev.lanternfish.expr.search.Words;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;

/** Search by words. The binder always supplies the language. */
public final class SearchFunctions {
  public static final String SEARCH = "search";

  private SearchFunctions() {}

  static void declare(Library library) {
    library.addKernel(SEARCH + "(text, text, text?) bool", SearchFunctions::search);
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
}
