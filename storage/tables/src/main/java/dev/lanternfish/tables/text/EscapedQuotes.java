package dev.lanternfish.tables.text;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/** Rewrites CSV that escapes quotes, as Spark's does with a backslash, as CSV that doubles them. */
final class EscapedQuotes extends Reader {
  private final PushbackReader text;
  private final char quote;
  private final char escape;
  private boolean quoted;
  private boolean owesQuote;

  EscapedQuotes(Reader text, char quote, char escape) {
    this.text = new PushbackReader(new BufferedReader(text));
    this.quote = quote;
    this.escape = escape;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = 0;
    for (int c; count < length && (c = next()) >= 0; count++) {
      buffer[offset + count] = (char) c;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private int next() throws IOException {
    if (owesQuote) {
      owesQuote = false;
      return quote;
    }
    int c = text.read();
    if (c == quote) {
      quoted = !quoted;
    } else if (c == escape && quoted) {
      int escaped = text.read();
      owesQuote = escaped == quote;
      if (owesQuote) {
        return quote;
      }
      if (escaped != escape && escaped >= 0) {
        text.unread(escaped);
      }
    }
    return c;
  }

  @Override
  public void close() {}
}
