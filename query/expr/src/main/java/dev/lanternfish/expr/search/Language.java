package dev.lanternfish.expr.search;

import com.google.common.base.Ascii;
import dev.lanternfish.expr.value.Errors;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.tartarus.snowball.ext.EnglishStemmer;

/** Says which forms of a word count as the same. */
public enum Language {
  SIMPLE,
  ENGLISH;

  public static Optional<Language> find(String name) {
    return Arrays.stream(values())
        .filter(language -> Ascii.equalsIgnoreCase(language.name(), name))
        .findFirst();
  }

  public static Language named(String name) {
    return find(name)
        .orElseThrow(
            () -> Errors.invalidParameter("the language of a search must be simple or english"));
  }

  public String sqlName() {
    return Ascii.toLowerCase(name());
  }

  /** Gives a word's stem, which starts with the same letter. It serves one thread. */
  public UnaryOperator<String> newStemmer() {
    if (this == SIMPLE) {
      return UnaryOperator.identity();
    }
    var stemmer = new EnglishStemmer();
    return word -> {
      stemmer.setCurrent(word);
      stemmer.stem();
      return stemmer.getCurrent();
    };
  }
}
