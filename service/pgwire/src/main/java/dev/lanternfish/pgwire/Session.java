package dev.lanternfish.pgwire;

import dev.lanternfish.core.expr.Expr.Constant;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One client's state in the database. Prepared statements and portals live here and not in the
 * protocol server, because SQL reaches them too (DEALLOCATE, DECLARE, FETCH). One thread calls
 * these methods in turn, except {@link #abandon}. Each reports a failure as a SqlException.
 */
public interface Session extends AutoCloseable {
  enum Status {
    IDLE,
    IN_TRANSACTION,
    FAILED
  }

  /** A prepared statement's parameter types, and its columns if it returns rows. */
  record Signature(List<SqlType> parameters, Optional<List<Column>> columns) {}

  CancelKey cancelKey();

  Status status();

  ZoneId timeZone();

  /** The settings that a client is told about whenever they change. */
  Map<String, String> reportedSettings();

  /** Runs a script. Outside BEGIN it is one transaction, committed before the last reply. */
  void query(String sql);

  /** Prepares a statement. A declared type that is missing or unknown is inferred. */
  void prepare(String name, String sql, List<SqlType> declaredTypes);

  Signature describeStatement(String name);

  void bind(String portal, String statement, List<Constant> parameters, List<Format> formats);

  Optional<RowShape> describePortal(String name);

  /** Runs a portal until it ends or has returned {@code maxRows} rows, where 0 means all. */
  void execute(String portal, long maxRows);

  void closeStatement(String name);

  void closePortal(String name);

  /** Commits the implicit transaction, if one is open. */
  void sync();

  /**
   * The client now has all that it asked for, so a cancel that came meanwhile no longer applies.
   */
  void requestAnswered();

  /** Aborts the transaction, because the client is being sent an error. */
  void fail();

  /** The client is gone: stops what runs, and commits nothing more. Any thread may call this. */
  void abandon();

  @Override
  void close();
}
