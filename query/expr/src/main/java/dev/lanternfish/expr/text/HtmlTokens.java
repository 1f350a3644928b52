package dev.lanternfish.expr.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.lanternfish.core.CancellationCheck;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.parser.Parser;

/**
 * Divides HTML into tags and text where a browser does, and leaves out comments and declarations.
 * jsoup gives its tokens only to a tree, which takes many times the memory of its text. See
 * journal/shorter-texts.md.
 */
final class HtmlTokens {
  /** Takes the tokens in order. Names are in lower case. */
  interface Listener {
    void start(String name);

    void end(String name);

    void text(String text);
  }

  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\f\r");
  private static final CharMatcher END_OF_NAME = SPACE.or(CharMatcher.anyOf("/>"));
  private static final CharMatcher END_OF_ATTRIBUTE = END_OF_NAME.or(CharMatcher.is('='));
  private static final CharMatcher END_OF_VALUE = SPACE.or(CharMatcher.is('>'));
  private static final CharMatcher NOT_SPACE = SPACE.negate();
  private static final Pattern END_OF_COMMENT = Pattern.compile("--!?>");
  private static final String CDATA = "<![CDATA[";

  // In these elements, no tag counts but their own end tag.
  private static final Set<String> UNSEEN = Set.of("script", "style", "title");
  private static final Set<String> LITERAL = Set.of("textarea", "xmp");

  private final String html;
  private final Listener listener;

  /** The elements that have no end tag in the rest of the text. */
  private final Set<String> endless = new HashSet<>();

  private int position;

  private HtmlTokens(String html, Listener listener) {
    this.html = html;
    this.listener = listener;
  }

  static void read(String html, Listener listener) {
    var tokens = new HtmlTokens(html, listener);
    while (tokens.position < html.length()) {
      CancellationCheck.spend(CancellationCheck.OBJECT_BYTES);
      tokens.readNext();
    }
  }

  private void readNext() {
    int from = position;
    if (!startsMarkup(from)) {
      do {
        position = find("<", position + 1);
      } while (position < html.length() && !startsMarkup(position));
      listener.text(unescaped(html.substring(from, position)));
    } else if (isLetter(from + 1)) {
      readStartTag();
    } else if (html.startsWith("</", from) && isLetter(from + 2)) {
      String name = readName(from + 2);
      var _ = skipAttributes();
      listener.end(name);
    } else if (html.startsWith("<!--", from)
        && !html.startsWith(">", from + 4)
        && !html.startsWith("->", from + 4)) {
      Matcher end = END_OF_COMMENT.matcher(html);
      position = end.find(from + 4) ? end.end() : html.length();
    } else if (html.startsWith(CDATA, from)) {
      int end = find("]]>", from);
      listener.text(html.substring(from + CDATA.length(), end));
      position = end + 3;
    } else {
      position = find(">", from) + 1;
    }
  }

  private boolean startsMarkup(int index) {
    return html.charAt(index) == '<'
        && index + 1 < html.length()
        && (isLetter(index + 1) || "/!?".indexOf(html.charAt(index + 1)) >= 0);
  }

  private void readStartTag() {
    String name = readName(position + 1);
    boolean closesItself = skipAttributes();
    listener.start(name);
    // A browser would take the rest of an XHTML mail for the content of its <title/>.
    if (!closesItself && (UNSEEN.contains(name) || LITERAL.contains(name))) {
      readContent(name);
    }
  }

  /** One that never ends may only be named in a sentence, so the rest of the text stays. */
  private void readContent(String name) {
    int from = position;
    int end = endless.contains(name) ? html.length() : findEndTag(name);
    if (end == html.length()) {
      endless.add(name);
      return;
    }
    position = end;
    if (LITERAL.contains(name)) {
      String content = html.substring(from, end);
      listener.text(name.equals("xmp") ? content : unescaped(content));
    }
  }

  private int findEndTag(String name) {
    for (int tag = find("</", position); tag < html.length(); tag = find("</", tag + 2)) {
      int after = tag + 2 + name.length();
      if (html.regionMatches(true, tag + 2, name, 0, name.length())
          && after < html.length()
          && END_OF_NAME.matches(html.charAt(after))) {
        return tag;
      }
    }
    return html.length();
  }

  private String readName(int from) {
    position = find(END_OF_NAME, from);
    return Ascii.toLowerCase(html.substring(from, position));
  }

  /** Moves past the tag, and returns whether it ended with a slash. */
  private boolean skipAttributes() {
    boolean slash = false;
    while (position < html.length() && html.charAt(position) != '>') {
      slash = html.charAt(position) == '/';
      if (END_OF_NAME.matches(html.charAt(position))) {
        position++;
        continue;
      }
      position = find(NOT_SPACE, find(END_OF_ATTRIBUTE, position + 1));
      if (html.startsWith("=", position)) {
        skipValue(find(NOT_SPACE, position + 1));
      }
    }
    position++;
    return slash;
  }

  private void skipValue(int from) {
    position =
        html.startsWith("\"", from) || html.startsWith("'", from)
            ? find(html.substring(from, from + 1), from + 1) + 1
            : find(END_OF_VALUE, from);
  }

  private boolean isLetter(int index) {
    return index < html.length() && Ascii.isLowerCase(Ascii.toLowerCase(html.charAt(index)));
  }

  /** The next match, or the text's end. */
  private int find(String wanted, int from) {
    int found = html.indexOf(wanted, from);
    return found < 0 ? html.length() : found;
  }

  private int find(CharMatcher wanted, int from) {
    int found = wanted.indexIn(html, from);
    return found < 0 ? html.length() : found;
  }

  private static String unescaped(String text) {
    return text.contains("&") ? Parser.unescapeEntities(text, false) : text;
  }
}
