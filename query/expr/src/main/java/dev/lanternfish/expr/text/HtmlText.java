package dev.lanternfish.expr.text;

import com.google.common.collect.Sets;
import dev.lanternfish.core.CancellationCheck;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;
import org.jsoup.parser.ParseSettings;
import org.jsoup.parser.Parser;
import org.jsoup.parser.StreamParser;
import org.jsoup.parser.Tag;
import org.jsoup.parser.TagSet;
import org.jsoup.select.NodeVisitor;

/**
 * The text of HTML, for {@code strip_html}. It writes out and drops the elements that are complete
 * while it parses, since the whole tree would take many times the memory of its text.
 */
public final class HtmlText implements NodeVisitor {
  private static final Pattern MARKUP =
      Pattern.compile("<(?:/?[a-zA-Z][a-zA-Z0-9-]*+(?::[a-zA-Z]++)?[\\s/>]|[!?])");
  private static final Set<String> UNSEEN = Set.of("script", "style", "template", "title");
  private static final Set<String> RAW = Set.of("script", "style");
  private static final Set<String> VOID =
      Set.of(
          "area", "base", "br", "col", "embed", "hr", "img", "input", "link", "meta", "source",
          "wbr");
  private static final Set<String> PARAGRAPHS = Set.of("p", "h1", "h2", "h3", "h4", "h5", "h6");
  private static final Set<String> CELLS = Set.of("td", "th");
  private static final Set<String> LINES =
      Set.of(
          """
          address article aside blockquote caption center dd details div dl dt fieldset figcaption \
          figure footer form header hr legend li main nav ol option pre section summary table tr ul"""
              .split(" "));
  private static final int ELEMENTS_AT_ONCE = 1024;
  private static final int DEEPEST_ELEMENT = 256;
  private static final int DEEPEST_QUOTE = 16;

  private final StringBuilder text = new StringBuilder();

  /** The elements that are written up to their first remaining child. */
  private final Set<Node> begun = Sets.newIdentityHashSet();

  // How many of these elements are open.
  private int unseen;
  private int quotes;
  private int preformatted;

  // What is owed before the next character.
  private int newlines;
  private boolean space;

  private int quotesOfLastLine;

  private HtmlText() {}

  /** A text without tags keeps its lines and spaces. */
  public static String of(String html) {
    return of(html, ELEMENTS_AT_ONCE);
  }

  static String of(String html, int elementsAtOnce) {
    CancellationCheck.spend(2L * html.length());
    if (!MARKUP.matcher(html).find()) {
      return Parser.unescapeEntities(html, false).replace("\0", "");
    }
    var writer = new HtmlText();
    try (StreamParser parser = new StreamParser(parser()).parse(html, "")) {
      Iterator<Element> complete = parser.iterator();
      for (int count = 1; complete.hasNext(); count++) {
        Element element = complete.next();
        CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
        if (count % elementsAtOnce == 0 && element.ownerDocument() != null) {
          writer.writeAllBefore(element);
        }
      }
      parser.document().traverse(writer);
    }
    return writer.text.toString();
  }

  /**
   * Tags nest as they are written. A browser's parser repairs bad markup by adding to earlier
   * elements, which here would be gone.
   */
  private static Parser parser() {
    TagSet tags =
        new TagSet()
            .onNewTag(
                tag -> {
                  if (RAW.contains(tag.normalName())) {
                    tag.set(Tag.Data);
                  } else if (VOID.contains(tag.normalName())) {
                    tag.set(Tag.Void);
                  }
                });
    return Parser.xmlParser()
        .settings(ParseSettings.htmlDefault)
        .tagSet(tags)
        .setMaxDepth(DEEPEST_ELEMENT);
  }

  private void writeAllBefore(Node node) {
    if (node.parentNode() instanceof Node parent) {
      writeAllBefore(parent);
      head(parent, 0);
      begun.add(parent);
      List<Node> earlier = parent.childNodes().subList(0, node.siblingIndex());
      earlier.forEach(sibling -> sibling.traverse(this));
      earlier.reversed().forEach(Node::remove);
    }
  }

  @Override
  public void head(Node node, int depth) {
    if (node instanceof TextNode words && unseen == 0) {
      write(words.getWholeText());
    } else if (node.nameIs("br") && unseen == 0) {
      newlines++;
    } else if (node instanceof Element && !begun.contains(node)) {
      cross(node.normalName(), 1);
    }
  }

  @Override
  public void tail(Node node, int depth) {
    if (node instanceof Element) {
      begun.remove(node);
      cross(node.normalName(), -1);
    }
  }

  /** Enters (1) or leaves (-1) an element. */
  private void cross(String element, int step) {
    unseen += UNSEEN.contains(element) ? step : 0;
    quotes += element.equals("blockquote") ? step : 0;
    preformatted += element.equals("pre") ? step : 0;
    if (unseen == 0) {
      space |= CELLS.contains(element);
      newlines =
          Math.max(newlines, PARAGRAPHS.contains(element) ? 2 : LINES.contains(element) ? 1 : 0);
    }
  }

  private void write(String words) {
    CancellationCheck.spend(words.length());
    for (int i = 0; i < words.length(); i++) {
      char next = words.charAt(i);
      if (next == '\n' && preformatted > 0) {
        newlines++;
      } else if (next <= ' ' || next == '\u00a0') {
        if (preformatted > 0 && (next == ' ' || next == '\t')) {
          append(next);
        } else {
          space |= newlines == 0 && preformatted == 0;
        }
      } else {
        append(next);
      }
    }
  }

  private void append(char next) {
    if (text.isEmpty() || newlines > 0) {
      startLine();
    } else if (space) {
      text.append(' ');
    }
    text.append(next);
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
