package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.pgwire.RowShape;
import dev.lanternfish.sql.ParsedStatement;
import dev.lanternfish.sql.statement.Statement;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and how far it has run. */
final class Portal {
  private @Nullable Statement statement;
  private String text;
  private List<Expr.Constant> parameters;
  private long bytes;
  private final @Nullable RowShape shape;
  private @Nullable TrackedStatement tracked;
  private @Nullable Cursor cursor;
  private boolean withHold;
  private boolean held;

  /**
   * @param parsed null for an empty query
   * @param shape what the client was told of the rows, if it has been
   */
  Portal(
      @Nullable ParsedStatement parsed, List<Expr.Constant> parameters, @Nullable RowShape shape) {
    this.statement = parsed == null ? null : parsed.statement();
    this.text = parsed == null ? "" : parsed.text();
    this.parameters = parameters;
    this.shape = shape;
    bytes = (parsed == null ? 0 : Footprints.of(parsed)) + Footprints.of(parameters);
  }

  long bytes() {
    return bytes;
  }

  /**
   * Lets go of all but its columns and tag once it has run, since it stays until its transaction
   * ends.
   */
  void forgetIfEnded() {
    if (tracked == null || isUnread()) {
      return;
    }
    statement = null;
    text = "";
    parameters = List.of();
    bytes = 0;
    // The first holds the plan, and its constants.
    tracked = new TrackedStatement(tracked.user(), "");
    cursor = cursor == null ? null : cursor.withoutStream();
  }

  /** Null for an empty query, or once it is forgotten. */
  @Nullable Statement statement() {
    return statement;
  }

  String text() {
    return text;
  }

  List<Expr.Constant> parameters() {
    return parameters;
  }

  Optional<RowShape> shape() {
    return Optional.ofNullable(shape)
        .or(() -> Optional.ofNullable(cursor).map(open -> RowShape.text(open.rows().columns())));
  }

  /** Null until it starts. */
  @Nullable TrackedStatement tracked() {
    return tracked;
  }

  void start(TrackedStatement started) {
    tracked = started;
  }

  void open(Result.Rows rows) {
    cursor = new Cursor(rows);
  }

  /** Fails unless it has started and returns rows. */
  Cursor cursor() {
    if (cursor == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "this portal cannot be run");
    }
    return cursor;
  }

  void discardRows() {
    cursor = null;
  }

  void holdOnceCommitted() {
    withHold = true;
  }

  void committed() {
    held = withHold;
  }

  /** Whether it is a cursor WITH HOLD that has outlived its transaction. */
  boolean isHeld() {
    return held;
  }

  boolean isHeldAndUnread() {
    return held && isUnread();
  }

  boolean isUnread() {
    return cursor != null && !cursor.ended();
  }
}
