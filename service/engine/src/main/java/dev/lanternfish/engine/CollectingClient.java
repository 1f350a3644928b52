package dev.lanternfish.engine;

import com.google.common.collect.EvictingQueue;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.pgwire.RowShape;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A client in this process, which keeps the results of one statement as text. */
class CollectingClient implements Client {
  private static final int MAX_NOTICES = 100;
  private static final long MAX_CHARACTERS = 16 << 20;

  private final List<List<@Nullable String>> rows = new ArrayList<>();
  private final Queue<String> notices = EvictingQueue.create(MAX_NOTICES);
  private List<Column> columns = List.of();
  private long characters;
  private boolean truncated;
  private String tag = "";

  synchronized QueryResult result() {
    return new QueryResult(columns, rows, truncated, tag, List.copyOf(notices));
  }

  @Override
  public void describe(RowShape shape) {
    columns = shape.columns();
  }

  @Override
  public void rows(RowShape shape, Page page, ZoneId timeZone) {
    for (int position = 0; position < page.getPositionCount(); position++) {
      List<@Nullable String> row = new ArrayList<>();
      for (int column = 0; column < columns.size(); column++) {
        Block block = page.getBlock(column);
        String text =
            block.isNull(position)
                ? null
                : TextFormat.format(columns.get(column).type(), block, position, timeZone)
                    .toStringUtf8();
        characters += text == null ? 0 : text.length();
        row.add(text);
      }
      rows.add(row);
      if (characters > MAX_CHARACTERS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the result is too large to show here: use a SQL client");
      }
    }
  }

  @Override
  public void complete(String commandTag) {
    tag = commandTag;
  }

  @Override
  public void suspend() {
    truncated = true;
  }

  @Override
  public void emptyQuery() {}

  @Override
  public synchronized void notice(Notice notice) {
    notices.add(notice.message());
  }

  @Override
  public void flush() {}

  @Override
  public InputStream copyIn(int columnCount, Format format) {
    throw SqlException.unsupported("COPY FROM STDIN without a SQL client");
  }

  @Override
  public OutputStream copyOut(int columnCount, Format format) {
    throw SqlException.unsupported("COPY TO STDOUT without a SQL client");
  }

  @Override
  public void disconnect(SqlException reason) {}

  @Override
  public String address() {
    return "console";
  }

  @Override
  public boolean syncFollows() {
    return true;
  }

  @Override
  public boolean isQuiet() {
    return true;
  }
}
