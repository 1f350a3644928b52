package dev.lanternfish.scheduler;

import dev.lanternfish.plan.ScanSource;
import io.trino.spi.Page;
import java.util.Iterator;

/** The rows that only the statement's coordinator has. A plan that reads any is never replayed. */
@FunctionalInterface
public interface CoordinatorRows {
  /**
   * Pages with all of the source's columns. Both this and the iterator are called on a virtual
   * thread, so they may block, and throw a SqlException to fail the statement.
   */
  Iterator<Page> open(ScanSource.Coordinator source);
}
