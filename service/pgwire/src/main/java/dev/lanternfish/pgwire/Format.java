package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.Collections;
import java.util.List;

/** How a value is spelled on the wire. The ordinal is the protocol's format code. */
public enum Format {
  TEXT,
  BINARY;

  static Format ofCode(int code) {
    if (code != 0 && code != 1) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
    }
    return values()[code];
  }

  /** One format for each value, from a Bind's list, where none means text and one means all. */
  static List<Format> expand(List<Format> given, int values) {
    if (given.size() <= 1) {
      return Collections.nCopies(values, given.isEmpty() ? TEXT : given.getFirst());
    }
    if (given.size() != values) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has " + given.size() + " formats for " + values + " values");
    }
    return given;
  }
}
