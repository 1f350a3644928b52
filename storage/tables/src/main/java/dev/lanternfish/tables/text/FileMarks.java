package dev.lanternfish.tables.text;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/**
 * Takes out of CSV what only marks the start or the end of a file: the byte-order marks of files
 * that were joined to it, and a last Ctrl-Z. A record that had a mark gets {@link #START} as the
 * first character of its first field, within any quotes.
 *
 * <p>U+FEFF at the start of a record is a mark if a quote follows or the file starts with one.
 * Otherwise it may be a value's own, as PostgreSQL writes it.
 */
final class FileMarks extends Reader {
  /** Half of a surrogate pair, which no decoder produces. */
  static final String START = "\uDFFE";

  private static final char MARK = '\uFEFF';
  private static final char CONTROL_Z = 0x1A;

  private final PushbackReader text;
  private final char delimiter;
  private final char quote;
  private final boolean fileIsMarked;
  private final char[] buffer = new char[8192];
  private int position;
  private int end;

  /** The last character that was passed on. */
  private char last = '\n';

  private boolean quoted;

  /** Whether the last quote closed a field, unless it is the first of two. */
  private boolean closed;

  private boolean owesQuote;
  private boolean owesStart;
  private long owedMarks;

  FileMarks(PushbackReader text, CsvHead head, char delimiter) {
    this.text = text;
    this.delimiter = delimiter;
    quote = head.quote();
    fileIsMarked = head.marked();
  }

  @Override
  public int read(char[] out, int offset, int length) throws IOException {
    while (length > 0) {
      if (owesQuote || owesStart || owedMarks > 0) {
        last = owed();
        out[offset] = last;
        return 1;
      }
      if (!hasMore()) {
        return -1;
      }
      int count = untilMark(Math.min(end - position, length));
      if (count > 0) {
        System.arraycopy(buffer, position, out, offset, count);
        position += count;
        return count;
      }
      takeMarks();
    }
    return 0;
  }

  /** Follows the quotes of the next characters, and counts those before a record's mark. */
  private int untilMark(int most) {
    char before = last;
    int count = 0;
    for (; count < most; count++) {
      char next = buffer[position + count];
      if (next == quote) {
        boolean opens = before == quote ? closed : before == delimiter || isBreak(before);
        closed = quoted;
        quoted = !quoted && opens;
      } else if (next == MARK && !quoted && isBreak(before)) {
        break;
      }
      before = next;
    }
    last = before;
    return count;
  }

  private static boolean isBreak(char character) {
    return character == '\n' || character == '\r';
  }

  /** An empty file may be a mark alone, so several can adjoin. */
  private void takeMarks() throws IOException {
    long marks = 0;
    for (; hasMore() && buffer[position] == MARK; position++) {
      marks++;
    }
    if (hasMore()) {
      quoted = buffer[position] == quote;
      position += quoted ? 1 : 0;
      owesQuote = quoted;
      owesStart = quoted || fileIsMarked;
      owedMarks = owesStart ? 0 : marks;
    }
  }

  private char owed() {
    if (owesQuote) {
      owesQuote = false;
      return quote;
    }
    if (owesStart) {
      owesStart = false;
      return START.charAt(0);
    }
    owedMarks--;
    return MARK;
  }

  private boolean hasMore() throws IOException {
    if (position == end) {
      position = 0;
      end = Math.max(0, text.read(buffer));
      if (end > 0 && buffer[end - 1] == CONTROL_Z) {
        int next = text.read();
        if (next < 0) {
          end--;
        } else {
          text.unread(next);
        }
      }
    }
    return position < end;
  }

  @Override
  public void close() {}
}
