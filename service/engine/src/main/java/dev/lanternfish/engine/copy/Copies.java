package dev.lanternfish.engine.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.ddl.TableAlterations;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.RowStream;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.pgwire.BinaryCopy;
import dev.lanternfish.pgwire.Client;
import dev.lanternfish.pgwire.Format;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.copy.CopyFormat;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.Page;
import java.io.BufferedInputStream;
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

  private final StatementScope scope;
  private final Client client;

  public Copies(StatementScope scope, Client client) {
    this.scope = scope;
    this.client = client;
  }

  /** Returns the command's tag. */
  public String from(UtilityStatement.CopyFrom copy) {
    Optional<CopyFormat> text = CopyOptions.of(copy, scope).textFormat();
    scope.names().require(copy.table()).refuseIfMaterialized();
    Table table = scope.transaction().table(scope.names().require(copy.table()));
    List<TableColumn> targets = columns(table, copy.columns());
    List<Column> columns = targets.stream().map(TableColumn::column).toList();
    BoundStatement.Append load =
        new Queries(scope)
            .binder()
            .bindLoad(StatementCatalog.stored(table), new ScanSource.Coordinator(INPUT, columns));
    scope.requireCopyInto(scope.names().require(copy.table()));
    try (InputStream input =
            open(copy.path(), columns.size(), text.isPresent() ? Format.TEXT : Format.BINARY);
        PageSource reader = text.map(format -> format.reader(input, targets)).orElse(null)) {
      Iterator<Page> pages =
          reader == null ? BinaryCopy.read(columns, input) : rows(reader).iterator();
      long rows = new Writes(scope).append(table, load.query(), Map.of(INPUT, pages));
      // An end-of-data marker may come before the end of the stream, which can still be a failure.
      input.transferTo(OutputStream.nullOutputStream());
      text.ifPresent(
          format ->
              format.rejected().report().forEach(line -> scope.caller().notice(Notice.of(line))));
      return tag(rows);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Returns the command's tag. */
  public String to(UtilityStatement.CopyTo copy) {
    var options = CopyOptions.of(copy, scope);
    CopyOptions.Encoding encoding = options.encoding();
    Result.Rows rows = new Queries(scope).export(copy.query());
    try {
      if (copy.path() == null) {
        // Left open on a failure, so that the client does not take part of the rows for all.
        OutputStream out = client.copyOut(rows.columns().size(), options.wireFormat());
        long count = encoding.write(rows.columns(), rows.stream().iterator(), out);
        out.close();
        return tag(count);
      }
      scope.tracked().noteAction();
      try (var export = new SessionExport(scope, ExportPath.of(copy.path(), scope.caller()))) {
        long count = encoding.write(rows.columns(), rows.stream().iterator(), export.content());
        export.commit();
        return tag(count);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private InputStream open(@Nullable String path, int columns, Format format) {
    if (path == null) {
      return client.copyIn(columns, format);
    }

    return new BufferedInputStream(scope.services().storage().readFile(path));
  }

  private static RowStream rows(PageSource reader) {
    return () -> {
      var next = reader.next();
      return next == null ? null : next.getPage();
    };
  }

  private static List<TableColumn> columns(Table table, List<String> names) {
    if (names.isEmpty()) {
      return table.columns();
    }
    RelationCommands.requireDistinct(names);
    return names.stream().map(name -> TableAlterations.column(table, name)).toList();
  }

  private String tag(long rows) {
    scope.tracked().countRows(rows);
    return "COPY " + rows;
  }

  static SqlException failure(IOException e) {
    return new SqlException(SqlState.IO_ERROR, "COPY failed: " + e.getMessage(), e);
  }
}
