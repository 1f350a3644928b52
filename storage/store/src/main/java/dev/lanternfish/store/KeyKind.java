package dev.lanternfish.store;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.regex.Pattern;

/** What an object holds, as its key tells. See the layout in docs/internals/store.md. */
enum KeyKind {
  HEAD("catalog/head"),
  LOG("catalog/(log|spares)/"),
  CATALOG("catalog/|job-history/"),
  TABLE_METADATA("tables/[^/]+/metadata/.*\\.json$"),
  MANIFESTS("tables/[^/]+/metadata/"),
  DATA("tables/[^/]+/data/"),
  DERIVED("tables/[^/]+/derived/"),
  /** A listing of tables' folders, or any other file there. */
  TABLES("tables/"),
  ANSWERS("answers/|retired-answers/|vector-spaces/"),
  OUTCOMES("outcomes/|.*/outcomes-"),
  PIECES("jobs/|views/"),
  PROXIES("proxies/"),
  AUDIT("audit/"),
  LEDGERS("keeper/"),
  OTHER("");

  private final Pattern start;
  final String label = Ascii.toLowerCase(name());

  KeyKind(String start) {
    this.start = Pattern.compile("(restored-[^/]+/)?(" + start + ")");
  }

  /** Takes a key or a listing's prefix, from the top of the store. */
  static KeyKind of(String key) {
    return Arrays.stream(values())
        .filter(kind -> kind.start.matcher(key).lookingAt())
        .findFirst()
        .orElseThrow();
  }
}
