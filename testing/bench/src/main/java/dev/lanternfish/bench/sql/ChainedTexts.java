package dev.lanternfish.bench.sql;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;

/**
 * Tickets of 10 to 100 words, in which words and pairs of words are as common as in some real
 * texts. Each also has a name, drawn from a million by Zipf's law, and an order's number, since a
 * small sample lacks the rare words.
 */
final class ChainedTexts {
  private static final int NAMES = 1_000_000;

  private final List<Word> starts = new ArrayList<>();

  private static final class Word {
    final String text;

    /** A sentence's end is followed by any start. */
    final List<Word> followers = new ArrayList<>();

    Word(String text) {
      this.text = text;
    }
  }

  ChainedTexts(List<String> sentences) {
    Map<String, Word> words = new HashMap<>();
    for (String sentence : sentences) {
      List<Word> before = starts;
      for (String text : Splitter.on(' ').omitEmptyStrings().split(sentence + " .")) {
        Word word = words.computeIfAbsent(text, Word::new);
        before.add(word);
        before = word.followers;
      }
    }
  }

  static String name(int rank) {
    return "q" + Integer.toString(rank, Character.MAX_RADIX);
  }

  String ticket(long id) {
    SplittableRandom random = new SplittableRandom(id).split();
    var text = new StringJoiner(" ").add(name((int) Math.pow(NAMES, random.nextDouble())));
    List<Word> next = starts;
    for (int left = random.nextInt(8, 99); left > 0; left--) {
      Word word = next.get(random.nextInt(next.size()));
      text.add(word.text);
      next = word.followers.isEmpty() ? starts : word.followers;
    }
    return text.add(Integer.toString(random.nextInt(100_000_000))).toString();
  }
}
