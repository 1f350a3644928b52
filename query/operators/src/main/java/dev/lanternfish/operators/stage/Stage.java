package dev.lanternfish.operators.stage;

import io.trino.spi.Page;
import java.util.Iterator;

/**
 * An operator's logic as lazy streams of pages. A page with no rows is a pause: it lets the driver
 * give up its thread or notice a cancel in the middle of long work. Each stream is drained before
 * the next call.
 */
public interface Stage {
  Iterator<Page> add(Page page);

  Iterator<Page> finish();

  /** Runs the whole stage over the pages. */
  default Iterator<Page> run(Iterator<Page> input) {
    return Pages.then(Pages.flatMap(input, this::add), this::finish);
  }
}
