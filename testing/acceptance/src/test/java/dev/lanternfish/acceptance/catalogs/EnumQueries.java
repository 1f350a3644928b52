package dev.lanternfish.acceptance.catalogs;

import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;

/** Queries that order values made from the enums m and n, and the array ms, of the table @. */
record EnumQueries(Random random) {
  // In these forms, # stands for a label and & for an array of them.
  private static final List<String> QUERIES =
      List.of(
          "SELECT id FROM @ ORDER BY #, id",
          "SELECT id FROM @ ORDER BY & DESC, id",
          "SELECT id FROM @ ORDER BY (#)::text, (&)::text[], id",
          "SELECT # < #, & >= &, # > ANY (&), # <= ALL (&) FROM @ ORDER BY id",
          "SELECT min(#), max(&), array_agg(DISTINCT #) FROM @",
          "SELECT max(e), max(e::text) FROM @, unnest(&) e GROUP BY id ORDER BY id",
          "SELECT a FROM (SELECT array_agg(# ORDER BY id) a FROM @ GROUP BY id / 2) s ORDER BY a",
          "SELECT a[1] < a[2], a::text[] < '{glad}' FROM (SELECT id, lag(&) OVER (ORDER BY id) a FROM @) s ORDER BY id",
          "SELECT & FROM @ UNION SELECT & FROM @ ORDER BY 1");
  private static final List<String> LABELS =
      List.of(
          "#",
          "(&)[1]",
          "(&)[2]",
          "coalesce(#, 'fine')",
          "nullif(#, #)",
          "greatest(#, #)",
          "CASE WHEN id % 3 = 0 THEN # ELSE # END",
          "(SELECT min(x) FROM unnest(&) x)");
  private static final List<String> ARRAYS =
      List.of(
          "&",
          "ARRAY[#, #]",
          "(& || &)",
          "(& || #)",
          "array_prepend(#, &)",
          "coalesce((&)[2:3])",
          "least(&, &)",
          "array_remove(&, #)",
          "array_replace(&, 'sad', #)",
          "array_fill(#, ARRAY[2])",
          "coalesce(&, '{glad}')",
          "ARRAY(SELECT x FROM unnest(&) x ORDER BY x DESC)");
  private static final Pattern HOLE = Pattern.compile("[#&]");

  String next() {
    return fill(QUERIES, 2);
  }

  private String fill(List<String> forms, int depth) {
    List<String> labels = depth > 0 ? LABELS : List.of("m", "n");
    List<String> arrays = depth > 0 ? ARRAYS : List.of("ms");
    return HOLE.matcher(forms.get(random.nextInt(forms.size())))
        .replaceAll(hole -> fill(hole.group().equals("#") ? labels : arrays, depth - 1));
  }
}
