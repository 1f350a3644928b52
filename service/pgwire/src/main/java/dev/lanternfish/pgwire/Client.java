package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import io.trino.spi.Page;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.Collection;

/**
 * Where a session sends its results. A method blocks while the client is not reading, which is how
 * back-pressure reaches a statement. While a statement runs, another thread may send a notice and
 * flush.
 */
public interface Client {
  /** Announces rows that the client has not asked to have described, as in a simple query. */
  void describe(RowShape shape);

  void rows(RowShape shape, Page page, ZoneId timeZone);

  /** Sends nothing, and throws what sending these rows would, unless the connection fails. */
  void checkRows(RowShape shape, Collection<Page> pages, ZoneId timeZone);

  /** Ends a statement with its tag, such as {@code INSERT 0 5}. */
  void complete(String tag);

  /** Ends an Execute that reached its row limit. */
  void suspend();

  /** Ends a query that held no statement. */
  void emptyQuery();

  void notice(Notice notice);

  /** Sends what is buffered, before the session waits for something slow. */
  void flush();

  /** Starts COPY FROM STDIN. One thread at a time may read the stream, and any may close it. */
  InputStream copyIn(int columns, Format format);

  /** Starts COPY TO STDOUT. Each write is one row, and closing the stream ends the data. */
  OutputStream copyOut(int columns, Format format);

  /** Tells the client why, and drops the connection. Any thread may call this. Does not block. */
  void disconnect(SqlException reason);

  /** As {@link #disconnect}, but the client gets all its answers first, however slowly it reads. */
  default void disconnectWhenAnswered(SqlException reason) {
    disconnect(reason);
  }

  /** Where the client connects from. */
  String address();

  /** Whether the client's next message has arrived, and is a Sync. */
  boolean syncFollows();

  /** Whether an Execute has arrived, with nothing before it but Bind and Describe. */
  default boolean executeFollows() {
    return false;
  }

  /** Whether every statement that has begun to arrive is answered. */
  boolean isQuiet();
}
