package dev.lanternfish.exec.pipeline;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.vector.Selection;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What an operator learns, as its task runs, about which of the scan's rows it will drop: a dynamic
 * filter. The scan may apply it or not. Any number of threads may use it.
 */
public interface ScanFilter {
  /** The other methods may be called only after this completes. */
  CompletableFuture<?> ready();

  /** Conditions on the scan's columns that are true of every row that is wanted. */
  List<Expr> bounds();

  /** The rows of one of the scan's pages that may be wanted. */
  Selection test(SourcePage page);
}
