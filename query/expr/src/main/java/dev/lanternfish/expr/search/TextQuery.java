package dev.lanternfish.expr.search;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A parsed query. A text matches if it meets one phrase of each clause. Without clauses, none does.
 *
 * @param terms the distinct ones, to which the phrases refer by index
 */
public record TextQuery(Language language, List<Term> terms, List<List<Phrase>> clauses) {
  public static final int MOST_TERMS = 1000;

  /**
   * It stands for the words that have this stem, or that start with this prefix, or whose stem
   * does.
   */
  public record Term(String stem, @Nullable String prefix) {
    public boolean covers(String word, String stemOfWord) {
      return stemOfWord.equals(stem)
          || (prefix != null && (word.startsWith(prefix) || stemOfWord.startsWith(prefix)));
    }
  }

  /**
   * One term, or several in a row.
   *
   * @param excluded whether it is met by the texts that lack it
   */
  public record Phrase(List<Integer> terms, boolean excluded) {
    /**
     * @param positions gives the ascending positions in one text of the phrase's nth term
     */
    public boolean occursAt(IntFunction<IntArrayList> positions) {
      IntArrayList starts = positions.apply(0);
      for (int i = 0; i < starts.size(); i++) {
        int found = 1;
        while (found < terms.size() && has(positions.apply(found), starts.getInt(i) + found)) {
          found++;
        }
        if (found == terms.size()) {
          return true;
        }
        CancellationCheck.spend(found);
      }
      return false;
    }

    private static boolean has(IntArrayList positions, int position) {
      return Arrays.binarySearch(positions.elements(), 0, positions.size(), position) >= 0;
    }
  }

  /** Fails only for an unknown language, or with 54000 for too many terms. */
  public static TextQuery parse(String query, String language) {
    return new QueryParser(query, Language.named(language), new Words()).parse();
  }

  public static boolean isValid(String query, String language) {
    if (query.length() <= MOST_TERMS) {
      return Language.find(language).isPresent();
    }
    try {
      var _ = parse(query, language);
      return true;
    } catch (SqlException e) {
      if (e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED && Language.find(language).isPresent()) {
        throw e;
      }
      return false;
    }
  }

  /** The terms that add to a score, which are those outside the excluded phrases. */
  public List<Integer> scoredTerms() {
    return clauses.stream()
        .flatMap(List::stream)
        .filter(phrase -> !phrase.excluded())
        .flatMap(phrase -> phrase.terms().stream())
        .distinct()
        .toList();
  }
}
