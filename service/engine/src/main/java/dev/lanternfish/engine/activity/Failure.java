package dev.lanternfish.engine.activity;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** An error in a form that can be stored and sent. */
public record Failure(SqlState state, String message) {
  public static Failure of(SqlException error) {
    return new Failure(error.state(), TrackedStatement.cut(String.valueOf(error.getMessage())));
  }
}
