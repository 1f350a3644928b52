package dev.lanternfish.expr.regex;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A place in a pattern. */
final class Cursor {
  private final String source;
  private int position;

  Cursor(String source) {
    this.source = source;
  }

  boolean atEnd() {
    return position == source.length();
  }

  boolean at(String text) {
    return source.startsWith(text, position);
  }

  boolean accept(String text) {
    boolean found = at(text);
    position += found ? text.length() : 0;
    return found;
  }

  @Nullable Matcher accept(Pattern token) {
    Matcher matcher = token.matcher(source).region(position, source.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    position = matcher.end();
    return matcher;
  }

  int next() {
    int c = source.codePointAt(position);
    position += Character.charCount(c);
    return c;
  }
}
