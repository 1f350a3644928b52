package dev.lanternfish.expr.library;

import com.google.common.collect.Streams;
import dev.lanternfish.expr.function.Library;
import dev.lanternfish.expr.text.Chunks;
import dev.lanternfish.expr.text.HtmlText;
import dev.lanternfish.expr.text.QuotedMail;
import dev.lanternfish.expr.text.TokenCounts;
import java.util.List;

/** Functions that go with model calls, but make none. */
final class ModelHelpers {
  private ModelHelpers() {}

  static void declare(Library library) {
    library.add("ai_count_tokens(text) int4", row -> TokenCounts.of(row.text(0)));
    library.add("strip_html(text) text", row -> HtmlText.of(row.text(0)));
    library.add("strip_quoted(text) text", row -> QuotedMail.strip(row.text(0)));
    library.addSet(
        "ai_chunks(text, int4, int4?) chunk:text,n:int4",
        row -> {
          int overlap = row.count() > 2 ? row.integer(2) : 0;
          return Streams.mapWithIndex(
              Streams.stream(new Chunks(row.text(0), row.integer(1), overlap)),
              (chunk, index) -> List.of(chunk, index + 1));
        });
    Distance.declare(library);
    FileFunctions.declare(library);
    Likeness.declare(library);
  }
}
