package dev.lanternfish.expr.regex;

import com.google.common.base.Ascii;
import dev.lanternfish.expr.value.Texts;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The named classes, as the C library defines them for C.UTF-8. Each is spelt as members of a
 * bracket, for java.util.regex.
 */
final class CharacterClasses {
  /** The vowel signs of scripts such as Devanagari and Thai are alphabetic, but not letters. */
  static final String WORD = "[\\p{IsAlphabetic}\\p{Nd}_]";

  static final String SPACE =
      " \\x{9}-\\x{D}\\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";

  private static final String UNPRINTABLE = "\\p{Cn}\\p{Cc}\\p{Zl}\\p{Zp}";

  /** RE2/J lacks some of these properties, and has the others only as of Unicode 6. */
  private static final Map<String, String> BY_PROPERTY =
      Map.of(
          "alpha",
          "[\\p{IsAlphabetic}\\p{Nd}&&[^0-9]]",
          "alnum",
          "[\\p{IsAlphabetic}\\p{Nd}]",
          "word",
          WORD,
          "upper",
          "[\\p{IsUppercase}\\p{Lt}]",
          "lower",
          "[\\p{IsLowercase}\\x{1C5}\\x{1C8}\\x{1CB}\\x{1F2}]",
          "print",
          "[^" + UNPRINTABLE + "]",
          "graph",
          "[^" + UNPRINTABLE + SPACE + "]",
          "punct",
          "[^" + UNPRINTABLE + SPACE + "\\p{IsAlphabetic}\\p{Nd}]");

  private static final Map<String, String> BY_RANGE =
      Map.of(
          "digit", "0-9",
          "xdigit", "0-9a-fA-F",
          "blank", " \\t",
          "space", SPACE,
          "cntrl", "\\x{0}-\\x{1F}\\x{7F}-\\x{9F}",
          "ascii", "\\x{0}-\\x{7F}");

  /** A class, as far as the character {@code last}. */
  private record Part(String members, int last) {}

  private static final Map<Part, String> RANGES = new ConcurrentHashMap<>();

  private CharacterClasses() {}

  static @Nullable String named(String name) {
    return BY_PROPERTY.getOrDefault(name, BY_RANGE.get(name));
  }

  /**
   * The pattern for RE2/J, with each class of properties written out as ranges, for text with no
   * character after {@code last}.
   */
  static String writtenOut(String pattern, int last) {
    String result = pattern;
    for (String members : BY_PROPERTY.values()) {
      if (result.contains(members)) {
        result =
            Texts.join(
                Texts.split(result, members),
                RANGES.computeIfAbsent(new Part(members, last), CharacterClasses::ranges));
      }
    }
    return result;
  }

  private static String ranges(Part part) {
    Matcher member = Pattern.compile(part.members()).matcher("");
    BitSet held = new BitSet();
    for (int c = 0; c <= part.last(); c++) {
      held.set(c, member.reset(Character.toString(c)).matches());
    }
    StringBuilder out = new StringBuilder();
    for (int first = held.nextSetBit(0); first >= 0; ) {
      int end = held.nextClearBit(first);
      out.append(brief(first)).append('-').append(brief(end - 1));
      first = held.nextSetBit(end);
    }
    return out.toString();
  }

  /** RE2/J reads a character several times faster than its escape. */
  private static String brief(int c) {
    return c > Ascii.MAX ? Character.toString(c) : Characters.literal(c);
  }
}
