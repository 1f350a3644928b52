package dev.lanternfish.expr.search;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.search.TextQuery.Phrase;
import dev.lanternfish.expr.search.TextQuery.Term;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Reads one query as a web search does. No query is malformed: a quote that is left open ends with
 * the query, and an operator that has nothing to apply to is dropped.
 */
final class QueryParser {
  private static final CharMatcher QUOTE = CharMatcher.anyOf("\"“”");
  private static final CharMatcher BREAK = CharMatcher.whitespace().or(QUOTE);

  private final String query;
  private final Language language;
  private final Words words;
  private final UnaryOperator<String> stemmer;
  private final Map<Term, Integer> terms = new LinkedHashMap<>();
  private final List<List<Phrase>> clauses = new ArrayList<>();
  private int wordCount;
  private int at;

  QueryParser(String query, Language language, Words words) {
    this.query = Visible.formOf(query);
    this.language = language;
    this.words = words;
    stemmer = language.newStemmer();
  }

  TextQuery parse() {
    boolean afterOr = false;
    while (at < query.length()) {
      CancellationCheck.spend(1);
      if (accept(CharMatcher.whitespace())) {
        continue;
      }
      boolean excluded = accept(CharMatcher.is('-'));
      boolean quoted = accept(QUOTE);
      String text = takeUntil(quoted ? QUOTE : BREAK);
      boolean starred = quoted && accept(QUOTE) && accept(CharMatcher.is('*'));
      if (!quoted && !excluded && text.equals("OR")) {
        afterOr = !clauses.isEmpty();
        continue;
      }
      List<Integer> phrase = termsOf(text, starred || text.stripTrailing().endsWith("*"));
      if (!phrase.isEmpty()) {
        if (!afterOr) {
          clauses.add(new ArrayList<>());
        }
        clauses.getLast().add(new Phrase(phrase, excluded));
        afterOr = false;
      }
    }
    return new TextQuery(language, List.copyOf(terms.keySet()), clauses);
  }

  private boolean accept(CharMatcher wanted) {
    boolean found = at < query.length() && wanted.matches(query.charAt(at));
    at += found ? 1 : 0;
    return found;
  }

  private String takeUntil(CharMatcher end) {
    int start = at;
    int found = end.indexIn(query, at);
    at = found < 0 ? query.length() : found;
    return query.substring(start, at);
  }

  private List<Integer> termsOf(String text, boolean endsInPrefix) {
    List<String> found = new ArrayList<>();
    for (words.start(text); words.next(); found.add(words.word())) {
      if (++wordCount > TextQuery.MOST_TERMS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a search can have at most 1,000 terms: split it into several searches");
      }
    }
    List<Integer> phrase = new ArrayList<>();
    for (String word : found) {
      boolean isPrefix = endsInPrefix && phrase.size() == found.size() - 1;
      var term = new Term(stemmer.apply(word), isPrefix ? word : null);
      phrase.add(terms.computeIfAbsent(term, _ -> terms.size()));
    }
    return phrase;
  }
}
