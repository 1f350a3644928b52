package dev.lanternfish.engine.query;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.ddl.TableAlterations;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.PageSource;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableColumn;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.copy.CopyWriter;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** COPY, from and to the client or a file on the server. */
public final class Copies {
  private static final String INPUT = "COPY input";

  private final Scope scope;
  private final Client client;

  public Copies(Scope scope, Client client) {
    this.scope = scope;
    this.client = client;
  }

  /** Returns the command's tag. */
  public String from(UtilityStatement.CopyFrom copy) {
    Table table = scope.transaction().table(scope.names().require(copy.table(), Privilege.INSERT));
    List<Column> columns = columns(table, copy.columns());
    CopyFormat format = format(copy.options());
    BoundStatement.Append load =
        new Queries(scope)
            .binder()
            .bindLoad(StatementCatalog.stored(table), new ScanSource.Coordinator(INPUT, columns));
    try (InputStream input = open(copy.path(), columns.size());
        PageSource reader = format.reader(input, columns)) {
      long rows = new Writes(scope).append(table, load.query(), Map.of(INPUT, pages(reader)));
      // An end-of-data marker may come before the end of the stream, which can still be a failure.
      input.transferTo(OutputStream.nullOutputStream());
      return tag(rows);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Returns the command's tag. */
  public String to(UtilityStatement.CopyTo copy) {
    CopyFormat format = format(copy.options());
    if (copy.path() != null) {
      scope.principal().requireAdministrator("write server-side files");
    }
    Result.Rows rows = new Queries(scope).select(copy.query(), Long.MAX_VALUE);
    try {
      if (copy.path() == null) {
        // Left open on a failure, so that the client does not take part of the rows for all.
        OutputStream out = client.copyOut(rows.columns().size(), Format.TEXT);
        long count = write(rows, format, out);
        out.close();
        return tag(count);
      }
      try (ObjectStore.Upload out = scope.services().storage().writeFile(copy.path())) {
        long count = write(rows, format, out);
        out.finish();
        return tag(count);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private InputStream open(@Nullable String path, int columns) {
    if (path == null) {
      return client.copyIn(columns, Format.TEXT);
    }
    scope.principal().requireAdministrator("read server-side files");
    return scope.services().storage().readFile(path);
  }

  private static long write(Result.Rows rows, CopyFormat format, OutputStream out)
      throws IOException {
    CopyWriter writer = format.writer(rows.columns());
    Optional<byte[]> header = writer.header();
    if (header.isPresent()) {
      out.write(header.get());
    }
    long count = 0;
    for (Page page = rows.stream().next(); page != null; page = rows.stream().next()) {
      for (int position = 0; position < page.getPositionCount(); position++) {
        out.write(writer.line(page, position));
      }
      count += page.getPositionCount();
    }
    return count;
  }

  private static Iterator<Page> pages(PageSource reader) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Page computeNext() {
        var next = reader.next();
        return next == null ? endOfData() : next.getPage();
      }
    };
  }

  private static List<Column> columns(Table table, List<String> names) {
    if (names.isEmpty()) {
      return table.columns().stream().map(TableColumn::column).toList();
    }
    RelationCommands.requireDistinct(names);
    return names.stream().map(name -> TableAlterations.column(table, name).column()).toList();
  }

  private CopyFormat format(Map<String, String> options) {
    return CopyFormat.of(options, scope.caller().settings().timeZone());
  }

  private String tag(long rows) {
    scope.activity().countRows(rows);
    return "COPY " + rows;
  }

  private static SqlException failure(IOException e) {
    return new SqlException(SqlState.IO_ERROR, "COPY failed: " + e.getMessage(), e);
  }
}
