package dev.lanternfish.expr.text;

import com.google.common.collect.Sets;
import dev.lanternfish.core.CancellationCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Entities;
import org.jsoup.parser.Parser;

/**
 * The text of HTML, for {@code strip_html}. It keeps only the open elements that can hide, quote or
 * lay out text. Each tag of a block parts the words around it, even one that a browser would
 * ignore.
 */
public final class HtmlText implements HtmlTokens.Listener {
  private static final Set<String> PARAGRAPHS = names("p h1 h2 h3 h4 h5 h6");
  private static final Set<String> CELLS = names("td th");
  private static final Set<String> BOXES =
      names("td th tbody tfoot thead applet button marquee object select textarea");
  private static final Set<String> PREFORMATTED = names("pre listing xmp");
  private static final Set<String> LINES =
      names(
          """
          address article aside blockquote caption center dd details dialog dir div dl dt fieldset \
          figcaption figure footer form header hgroup hr legend li listing main menu nav ol optgroup \
          option pre search section summary table tr ul xmp""");

  /** They often lack an end tag, and their end closes no quotation that is written soundly. */
  private static final Set<String> UNTRACKED = names("dd dt hr optgroup option");

  /** Their names in angle brackets are seldom anything but tags. */
  private static final Set<String> COMMON =
      Set.copyOf(
          Sets.union(
              PARAGRAPHS,
              names(
                  """
                  a b blockquote body br center div em font head hr html i img li meta ol pre span \
                  strong table td th tr u ul""")));

  /** An end tag, a declaration, or a start tag with its name and its attributes. */
  private static final Pattern MARKUP =
      Pattern.compile(
          "<(?:/[a-z][\\w:-]*+\\s*+>|!doctype\\s|!--[^<>]*+(?<=--)>|!\\[cdata\\[|\\?xml|([a-z][a-z0-9]*+)([\\s/][^<>]*+)?+>)",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern ATTRIBUTE = Pattern.compile("[\\w-]++\\s*+=");
  private static final Pattern ENTITY = Pattern.compile("&(#\\d++|#[xX]\\p{XDigit}++|\\w++);");
  private static final int DEEPEST_ELEMENT = 256;
  private static final int DEEPEST_QUOTE = 16;

  private final StringBuilder text = new StringBuilder();

  /** The open blocks, outermost first. */
  private final List<String> open = new ArrayList<>();

  // How many of these elements are open.
  private int templates;
  private int quotes;
  private int preformatted;

  // What is owed before the next character.
  private int newlines;
  private boolean space;

  private int quotesOfLastLine;

  /** Whether a superscript has just begun. */
  private boolean raised;

  private HtmlText() {}

  private static Set<String> names(String list) {
    return Set.of(list.split(" "));
  }

  /** A text without tags keeps its lines and spaces. */
  public static String of(String html) {
    CancellationCheck.spend(2L * html.length());
    if (MARKUP.matcher(html).results().noneMatch(HtmlText::isSurelyMarkup)) {
      return ENTITY.matcher(html).replaceAll(HtmlText::decoded).replace("\0", "");
    }
    var writer = new HtmlText();
    HtmlTokens.read(html, writer);
    return writer.text.toString();
  }

  /** Neither {@code List<String>} nor {@code if a<b and c>d} is. */
  private static boolean isSurelyMarkup(MatchResult found) {
    if (!(found.group(1) instanceof String name)) {
      return true;
    }
    String attributes = found.group(2) == null ? "" : found.group(2).strip();
    boolean common = COMMON.contains(name.toLowerCase(Locale.ROOT));
    return attributes.contains("=\"")
        || attributes.equals("/")
        || (common && ATTRIBUTE.matcher(attributes).lookingAt())
        || (common && attributes.isEmpty() && !name.matches("[ABIU]|[A-Z][a-z]{2,}"));
  }

  /** Only a whole name counts, since a link may hold {@code &region=eu}. */
  private static String decoded(MatchResult entity) {
    CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
    boolean known = entity.group(1).startsWith("#") || Entities.isNamedEntity(entity.group(1));
    return Matcher.quoteReplacement(
        known ? Parser.unescapeEntities(entity.group(), false) : entity.group());
  }

  @Override
  public void start(String name) {
    if (name.equals("tr")) {
      close(innermost("tr"));
    }
    if (name.equals("tr") || CELLS.contains(name)) {
      close(Math.max(innermost("td"), innermost("th")));
    } else if (name.equals("li") && !open.isEmpty() && open.getLast().equals("li")) {
      close(open.size() - 1);
    }
    part(name);
    raised |= name.equals("sup");
    if (isTracked(name) && open.size() < DEEPEST_ELEMENT) {
      open.add(name);
      count(name, 1);
    }
  }

  @Override
  public void end(String name) {
    if (isTracked(name)) {
      close(name.equals("template") ? open.lastIndexOf(name) : innermost(name));
    }
    part(name);
  }

  private static boolean isTracked(String name) {
    return (LINES.contains(name) && !UNTRACKED.contains(name))
        || CELLS.contains(name)
        || name.equals("template");
  }

  /** The place of an open element, or -1. No tag reaches out of a table or a template. */
  private int innermost(String name) {
    for (int i = open.size() - 1; i >= 0; i--) {
      String each = open.get(i);
      if (each.equals(name)) {
        return i;
      } else if (each.equals("table") || each.equals("template")) {
        break;
      }
    }
    return -1;
  }

  /** Closes the element at a place, and all that are in it. */
  private void close(int place) {
    while (place >= 0 && open.size() > place) {
      String name = open.removeLast();
      count(name, -1);
      part(name);
    }
  }

  private void count(String element, int step) {
    templates += element.equals("template") ? step : 0;
    quotes += element.equals("blockquote") ? step : 0;
    preformatted += PREFORMATTED.contains(element) ? step : 0;
  }

  /** Owes the space or the lines that one of an element's tags stands for. */
  private void part(String element) {
    if (templates == 0) {
      space |= BOXES.contains(element);
      newlines =
          element.equals("br")
              ? newlines + 1
              : Math.max(
                  newlines, PARAGRAPHS.contains(element) ? 2 : LINES.contains(element) ? 1 : 0);
    }
  }

  @Override
  public void text(String words) {
    CancellationCheck.spend(words.length());
    for (int i = 0; templates == 0 && i < words.length(); i++) {
      char next = words.charAt(i);
      if (next > ' ' && next != '\u00a0') {
        append(next);
      } else if (preformatted == 0) {
        space |= newlines == 0;
      } else if (next == '\n' || next == '\r') {
        newlines += words.startsWith("\r\n", i) ? 0 : 1;
      } else {
        append(next == '\t' ? next : ' ');
      }
    }
  }

  private void append(char next) {
    if (text.isEmpty() || newlines > 0) {
      startLine();
    } else if (space) {
      text.append(' ');
    } else if (raised
        && Character.isDigit(text.charAt(text.length() - 1))
        && (Character.isDigit(next) || next == '-')) {
      text.append('^');
    }
    text.append(next);
    raised = false;
    newlines = 0;
    space = false;
  }

  private void startLine() {
    int depth = Math.clamp(quotes, 0, DEEPEST_QUOTE);
    CancellationCheck.spend(4L * depth);
    if (!text.isEmpty()) {
      // The line that starts a signature is known by its space.
      if (space && text.length() >= 2 && text.indexOf("--", text.length() - 2) >= 0) {
        text.append(' ');
      }
      text.append('\n');
      if (newlines > 1) {
        text.repeat("> ", Math.min(depth, quotesOfLastLine)).append('\n');
      }
    }
    text.repeat("> ", depth);
    quotesOfLastLine = depth;
  }
}
