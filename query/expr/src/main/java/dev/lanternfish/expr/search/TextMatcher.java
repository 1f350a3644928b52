package dev.lanternfish.expr.search;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.expr.search.TextQuery.Phrase;
import dev.lanternfish.expr.search.TextQuery.Term;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Finds a query's terms in one text after another. It serves one thread. */
public final class TextMatcher {
  private final TextQuery query;
  private final Words words;
  private final UnaryOperator<String> stemmer;
  private final IntArrayList[] positions;
  private final List<Integer> scoredTerms;

  /** Most words start with a letter that no term starts with, and need no stem. */
  private final Int2ObjectMap<IntList> termsByInitial = new Int2ObjectOpenHashMap<>();

  public TextMatcher(TextQuery query) {
    this(query, new Words());
  }

  /** Borrows a splitter, which costs more to make than a short query does to parse. */
  public TextMatcher(String query, String language, Words words) {
    this(new QueryParser(query, Language.named(language), words).parse(), words);
  }

  private TextMatcher(TextQuery query, Words words) {
    this.query = query;
    this.words = words;
    stemmer = query.language().newStemmer();
    scoredTerms = query.scoredTerms();
    positions = new IntArrayList[query.terms().size()];
    for (int term = 0; term < positions.length; term++) {
      positions[term] = new IntArrayList();
      termsByInitial
          .computeIfAbsent(query.terms().get(term).stem().codePointAt(0), _ -> new IntArrayList())
          .add(term);
    }
  }

  /** Looks through a text, which the other methods then describe. */
  public void read(String text) {
    for (IntList earlier : positions) {
      earlier.clear();
    }
    for (words.start(text); words.next(); ) {
      if (termsByInitial.get(words.initial()) instanceof IntList possible) {
        note(words.word(), possible);
      }
    }
  }

  private void note(String word, IntList possible) {
    String stem = stemmer.apply(word);
    for (int i = 0; i < possible.size(); i++) {
      Term term = query.terms().get(possible.getInt(i));
      if (term.covers(word, stem)) {
        CancellationCheck.spend(2 * Integer.BYTES);
        positions[possible.getInt(i)].add(words.count());
      }
    }
  }

  public boolean matches() {
    for (List<Phrase> clause : query.clauses()) {
      if (clause.stream().noneMatch(this::meets)) {
        return false;
      }
    }
    return !query.clauses().isEmpty();
  }

  private boolean meets(Phrase phrase) {
    return phrase.occursAt(nth -> positions[phrase.terms().get(nth)]) != phrase.excluded();
  }

  public double score(Bm25 formula) {
    double damping = formula.damping(words.count());
    double score = 0;
    for (int i = 0; i < scoredTerms.size(); i++) {
      score += formula.part(i, positions[scoredTerms.get(i)].size(), damping);
    }
    return score;
  }

  public TextCounts counts() {
    var counts = new TextCounts(scoredTerms.size());
    counts.addTexts(1, words.count());
    for (int i = 0; i < scoredTerms.size(); i++) {
      counts.addHaving(i, positions[scoredTerms.get(i)].isEmpty() ? 0 : 1);
    }
    return counts;
  }
}
