package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.model.ThoughtMarker.Closing;
import dev.lanternfish.core.model.ThoughtMarker.Place;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Drops the reasoning that some models write before their answer, in the same text. A chat template
 * may have written the opening marker, so a closing one alone ends a thought too.
 *
 * <p>A marker is part of the answer if the prompt asks for it, or if it was copied from the row's
 * text. A leading {@code <think>} never is, since models write it whatever they are asked.
 */
public final class Thoughts {
  /** For a request that holds no marker. */
  public static final Thoughts ALL = new Thoughts(Map.of(), false);

  /** Spares the markers that prompts commonly ask for. */
  private static final Thoughts UNASKED =
      new Thoughts(uses("<thinking> <thought> <reasoning> [THINK]", "", false), false);

  private static final Pattern END_OF_TURN = Pattern.compile("<\\|(?:return|end)\\|>\\s*+\\z");
  private static final int MOST_STARTS_TRIED = 16;

  /** How a request holds one marker. */
  private record Use(
      boolean inPrompt, int leadingOpenings, int ownLines, int afterSentences, int closings) {}

  private final Map<ThoughtMarker, Use> uses;

  /** Whether the answer is the row's text reworded, and so has no more markers than that. */
  private final boolean rewrite;

  private Thoughts(Map<ThoughtMarker, Use> uses, boolean rewrite) {
    this.uses = uses;
    this.rewrite = rewrite;
  }

  /**
   * @param text UTF-8
   */
  public static Thoughts inAnswerTo(Question question, byte[] text) {
    String row = new String(text, UTF_8);
    return new Thoughts(
        question.instruction().isEmpty()
            ? uses(row.strip(), "", false)
            : uses(question.instruction(), row, question.function() == ModelFunction.COMPLETE),
        question.function() == ModelFunction.REDACT
            || question.function() == ModelFunction.TRANSLATE);
  }

  private static Map<ThoughtMarker, Use> uses(String prompt, String row, boolean rowMayAsk) {
    if (!mayHoldMarker(prompt) && !mayHoldMarker(row)) {
      return Map.of();
    }
    Map<ThoughtMarker, Use> uses = new EnumMap<>(ThoughtMarker.class);
    for (ThoughtMarker marker : ThoughtMarker.ALL) {
      if (marker.occursIn(prompt) || marker.occursIn(row)) {
        List<Closing> closings = marker.closings(row.isEmpty() ? prompt : row, 0);
        uses.put(
            marker,
            new Use(
                prompt.contains(marker.opening) || (rowMayAsk && marker.isAskedForIn(row)),
                marker.skipLeading(row, 0) > 0 ? marker.openings(row, 0) : 0,
                at(Place.OWN_LINE, closings).size(),
                at(Place.AFTER_SENTENCE, closings).size(),
                closings.size()));
      }
    }
    return uses;
  }

  /** Whether a text starts with a thought, unless its request explains the markers. */
  static boolean mayStart(String text) {
    return UNASKED.without(text).length() < text.length();
  }

  /** The prose without the thoughts at its start. */
  public String without(String text) {
    if (!mayHoldMarker(text)) {
      return text;
    }
    List<ThoughtMarker> markers =
        ThoughtMarker.ALL.stream().filter(marker -> marker.occursIn(text)).toList();
    int start = skipOpened(markers, text, 0);
    for (ThoughtMarker marker : markers) {
      start = skipOpened(markers, text, skipUnopened(marker, text, start));
    }
    return start == 0 ? text : END_OF_TURN.matcher(text.substring(start)).replaceFirst("");
  }

  /** The same for JSON, whose strings may hold any marker: the longest end that is an answer. */
  public static String before(Predicate<String> isAnswer, String text) {
    String bare = ALL.without(text);
    if (bare.length() == text.length() || isAnswer.test(text)) {
      return text;
    }
    return ThoughtMarker.ALL.stream()
        .flatMap(marker -> marker.closings(text, 0).stream())
        .map(Closing::end)
        .sorted()
        .limit(MOST_STARTS_TRIED)
        .map(text::substring)
        .filter(isAnswer)
        .findFirst()
        .orElse(bare);
  }

  private static boolean mayHoldMarker(String text) {
    return text.indexOf('<') >= 0
        || text.indexOf('◁') >= 0
        || text.contains("THINK]")
        || text.contains("assistant");
  }

  private int skipOpened(List<ThoughtMarker> markers, String text, int from) {
    int start = from;
    for (int before = -1; start > before; ) {
      before = start;
      for (ThoughtMarker marker : markers) {
        if (marker == ThoughtMarker.THINK
            || !(uses.get(marker) instanceof Use use)
            || (!use.inPrompt() && marker.openings(text, start) > use.leadingOpenings())) {
          start = marker.skipLeading(text, start);
        }
      }
    }
    return start;
  }

  /** Skips to the end of the last closing marker that the request does not account for. */
  private int skipUnopened(ThoughtMarker marker, String text, int start) {
    List<Closing> closings = marker.closings(text, start);
    List<Closing> unopened = closings.stream().filter(each -> !each.opened()).toList();
    if (!(uses.get(marker) instanceof Use use)) {
      List<Closing> bare = unopened.stream().filter(each -> !each.named()).toList();
      return keepLast(0, rewrite ? closings : bare, start);
    }
    if (use.inPrompt() && marker != ThoughtMarker.THINK) {
      return start;
    }
    // An answer may talk about the request's marker, but not in the places where thoughts end.
    List<Closing> suspects = use.inPrompt() ? unopened : closings;
    int end = keepLast(use.ownLines(), at(Place.OWN_LINE, suspects), start);
    end = keepLast(use.afterSentences(), at(Place.AFTER_SENTENCE, suspects), end);
    return rewrite ? keepLast(use.closings(), closings, end) : end;
  }

  /** The first position from {@code start} after which only so many of the markers are left. */
  private static int keepLast(int kept, List<Closing> closings, int start) {
    int dropped = closings.size() - kept;
    return dropped > 0 ? Math.max(start, closings.get(dropped - 1).end()) : start;
  }

  private static List<Closing> at(Place place, List<Closing> closings) {
    return closings.stream().filter(each -> each.place() == place).toList();
  }
}
