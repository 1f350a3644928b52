package dev.lanternfish.tables.text;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/** Turns CR CR LF into CR LF. Python on Windows writes the first when it means the second. */
final class SingleReturns extends Reader {
  private final BufferedReader text;

  SingleReturns(Reader text) {
    this.text = new BufferedReader(text);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = 0;
    for (int next; count < length && (next = text.read()) >= 0; ) {
      if (next != '\r' || !lineEndFollows()) {
        buffer[offset + count++] = (char) next;
      }
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  private boolean lineEndFollows() throws IOException {
    text.mark(2);
    boolean follows = text.read() == '\r' && text.read() == '\n';
    text.reset();
    return follows;
  }

  @Override
  public void close() {}
}
