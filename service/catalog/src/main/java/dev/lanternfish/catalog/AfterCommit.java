package dev.lanternfish.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.Notice;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the steps that follow a commit. A client takes an error to mean that nothing changed, so a
 * step that fails becomes a warning, and the later ones still run.
 */
public final class AfterCommit {
  private static final Logger LOG = LoggerFactory.getLogger(AfterCommit.class);

  private final List<Notice> warnings = new ArrayList<>();

  public void run(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      LOG.warn("A step after a commit failed", e);
      warnings.add(
          Notice.warning(SqlState.WARNING, "committed, but " + SqlException.from(e).getMessage()));
    }
  }

  public List<Notice> warnings() {
    return List.copyOf(warnings);
  }
}
