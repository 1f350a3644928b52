package dev.lanternfish.engine.copy;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.access.Authorizer;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.write.StagedRows;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.commit.OutsideWrite;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** COPY TO as a job. Its rows are computed in the store, and its commit writes the file. */
public record JobExport(StatementScope scope, UtilityStatement.CopyTo copy) {
  /** Fails as running it would, short of reading a row. */
  public void check() {
    List<Column> columns = bind().columns();
    new Writes(scope).check(copy.query());
    try (ObjectStore.Upload neverFinished = scope.services().storage().writeFile(path())) {
      encode(columns, Collections.emptyIterator(), neverFinished);
    }
  }

  /** Computes the rows, and stages the file's writing in the transaction. */
  public void stage() {
    BoundStatement.Rows bound = bind();
    Query rows = StagedRows.of(scope, bound.query());
    OutsideWrite export =
        scope
            .services()
            .storage()
            .export(
                path(),
                out -> write(bound.columns(), rows, out),
                id -> scope.caller().noteUpload(path(), id));
    scope.transaction().writeOutside(new StagedOutsideWrite(path(), export, _ -> {}));
  }

  private BoundStatement.Rows bind() {
    Authorizer.authorize(scope, copy);
    return (BoundStatement.Rows) new Queries(scope).bind(copy.query());
  }

  private void write(List<Column> columns, Query rows, OutputStream out) {
    TrackedStatement tracked = scope.tracked();
    try {
      long count = encode(columns, new Queries(scope).streamAside(rows).iterator(), out);
      tracked.countRows(count - tracked.rows());
    } catch (SqlException e) {
      // That is how a query tells of a lost worker.
      throw e.state() == SqlState.SERIALIZATION_FAILURE
          ? new OutsideCommit.Setback(e.state(), e.getMessage())
          : e;
    } finally {
      tracked.detach();
    }
  }

  @CanIgnoreReturnValue
  private long encode(List<Column> columns, Iterator<Page> pages, OutputStream out) {
    try {
      return CopyOptions.of(copy, scope).encoding().write(columns, pages, out);
    } catch (IOException e) {
      throw Copies.failure(e);
    }
  }

  private String path() {
    return ExportPath.of(requireNonNull(copy.path()), scope.caller());
  }
}
