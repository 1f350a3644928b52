package dev.lanternfish.expr.text;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.text.DateFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a mail program's "On 3 May, Ana wrote:" from a writer's sentence that ends alike. The
 * former holds nothing but a date, a name and an address.
 */
final class Attributions {
  private static final int LONGEST_NAME = 4;
  private static final int LONGEST_NAME_WITH_ADDRESS = 6;

  private static final String VERBS = "wrote|writes|a écrit|escribió|ha scritto|escreveu";
  private static final Pattern VERB =
      pattern("(.*?)\\h*(?<!\\pL)(?:(?:" + VERBS + ")|(?:schrieb|schreef)(\\h.*)?)\\h?:");
  private static final Pattern ADDRESS = pattern("<\\h?[^\\s<>@]+@[^\\s<>]+\\h?>");
  private static final Pattern DATED = pattern("(On|Am|Le|El|Il|Op|Em) .*\\d.*");
  private static final Pattern WRAPPED_PART =
      pattern("(<?\\S+@\\S+>\\h?)?(" + VERBS + "|écrit|scritto)?\\h?:?");
  private static final Pattern END_OF_SENTENCE = pattern("[!?]|\\pL{3}\\.$");
  private static final Splitter WORDS =
      Splitter.on(CharMatcher.whitespace())
          .trimResults(CharMatcher.anyOf(",()\"'"))
          .omitEmptyStrings();

  private static final Set<String> FILLERS =
      Stream.concat(
              Stream.of(
                  """
                  on at am pm a.m p.m you um le à el a la las il giorno alle ore op om em às de del \
                  van von der da via gmt utc - /"""
                      .split(" ")),
              Stream.of("en", "de", "fr", "es", "it", "nl", "pt").flatMap(Attributions::dateWords))
          .collect(Collectors.toUnmodifiableSet());

  private Attributions() {}

  private static Pattern pattern(String text) {
    return Pattern.compile(text, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
  }

  private static Stream<String> dateWords(String language) {
    var names = DateFormatSymbols.getInstance(Locale.of(language));
    return Stream.of(
            names.getMonths(),
            names.getShortMonths(),
            names.getWeekdays(),
            names.getShortWeekdays())
        .flatMap(Stream::of)
        .flatMap(WORDS::splitToStream)
        .map(Attributions::plain);
  }

  private static String plain(String word) {
    return CharMatcher.is('.').trimTrailingFrom(word).toLowerCase(Locale.ROOT);
  }

  static boolean isOne(String heading) {
    Matcher verb = VERB.matcher(heading);
    if (!heading.endsWith(":") || !verb.matches()) {
      return false;
    }
    String rest = verb.group(1) + (verb.group(2) == null ? "" : verb.group(2));
    boolean hasAddress = ADDRESS.matcher(rest).find();
    rest = ADDRESS.matcher(rest).replaceAll(" ");
    List<String> name = WORDS.splitToStream(rest).filter(word -> !isPartOfDate(word)).toList();
    // A name may be in lower case, as a login is, if it is one word.
    boolean isName =
        name.size() == 1 || name.stream().allMatch(word -> !Character.isLowerCase(word.charAt(0)));
    return isName
        && name.size() <= (hasAddress ? LONGEST_NAME_WITH_ADDRESS : LONGEST_NAME)
        && name.stream().noneMatch(END_OF_SENTENCE.asPredicate());
  }

  private static boolean isPartOfDate(String word) {
    return word.chars().anyMatch(Character::isDigit) || FILLERS.contains(plain(word));
  }

  /** Whether the line starts as one with a date does, which a mail program may wrap. */
  static boolean isDated(String line) {
    return DATED.matcher(line).matches();
  }

  /** Whether the line holds only the address or the verb of one that was wrapped. */
  static boolean mayContinueIn(String line) {
    return !line.isEmpty() && WRAPPED_PART.matcher(line).matches();
  }

  static boolean hasAddress(String heading) {
    return ADDRESS.matcher(heading).find();
  }
}
