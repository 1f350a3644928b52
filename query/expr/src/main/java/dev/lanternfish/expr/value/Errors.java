package dev.lanternfish.expr.value;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;

/** Errors that many functions raise. None quotes a value, since that may be a ticket's text. */
public final class Errors {
  private Errors() {}

  public static SqlException outOfRange(SqlType type) {
    return switch (type.kind()) {
      case DATE, TIME, INTERVAL ->
          new SqlException(
              SqlState.DATETIME_FIELD_OVERFLOW, type.kind().catalogName() + " out of range");
      case TIMESTAMP, TIMESTAMPTZ ->
          new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
      case NUMERIC ->
          new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
      default ->
          new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.unbounded() + " out of range");
    };
  }

  public static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static SqlException invalidText(SqlType type) {
    boolean temporal = Category.of(type) == Category.DATETIME || type.kind() == Kind.INTERVAL;
    return new SqlException(
        temporal ? SqlState.INVALID_DATETIME_FORMAT : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type " + type.unbounded());
  }

  public static SqlException invalidParameter(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  public static SqlException infiniteDifference() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
  }

  public static SqlException fieldOutOfRange() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range");
  }

  /** Whether reading a value succeeds. Only a fault of the value itself counts as a no. */
  public static boolean isValidInput(Runnable read) {
    try {
      read.run();
      return true;
    } catch (SqlException e) {
      if (!e.state().code().startsWith("22")) {
        throw e;
      }
      return false;
    }
  }

  public static void checkDimensions(int left, int right) {
    if (left != right) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "vectors have different dimensions: " + left + " and " + right);
    }
  }
}
