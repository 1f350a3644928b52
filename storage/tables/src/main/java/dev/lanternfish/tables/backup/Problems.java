package dev.lanternfish.tables.backup;

import dev.lanternfish.core.SqlException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/** Collects what is wrong with files, each thing once. Thread-safe. */
final class Problems implements Consumer<SqlException> {
  private final Set<String> lines = new ConcurrentSkipListSet<>();

  @Override
  public void accept(SqlException problem) {
    lines.add(String.valueOf(problem.getMessage()));
  }

  List<String> lines() {
    return List.copyOf(lines);
  }
}
