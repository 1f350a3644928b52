package dev.lanternfish.exec.call;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.TaskContext;
import io.trino.spi.Page;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a call operator's input waits to start. It decides which rows go next. */
sealed interface Intake permits Intake.Plain, LearnedOrder {
  Factory PLAIN = (route, _) -> new Plain(route);

  @FunctionalInterface
  interface Factory {
    Intake create(CompiledSteps route, TaskContext task);
  }

  boolean needsInput();

  void add(Page page);

  /** No more input will come. */
  default void finish() {}

  /**
   * Does a little of the work of choosing rows, and says whether there was any.
   *
   * @param awaited the started rows whose answers are expected soon
   */
  default boolean work(long awaited, long now) {
    return false;
  }

  /**
   * How many rows may start now. With none, though it is not empty, it must be asked again soon.
   */
  int ready();

  /** The size of a typical row. Some must be ready. */
  long rowBytes();

  /** The next rows: at least one, and at most so many of those that are ready. */
  Page take(int count);

  /** Names the rows of the page that was just taken. */
  default void started(List<WaitingRow> rows) {}

  default void decided(WaitingRow row) {}

  boolean isEmpty();

  /** What it holds in the operator's reservation. */
  long bytes();

  default void close() {}

  /** Rows start in the order they came. */
  final class Plain implements Intake {
    private final CompiledSteps route;
    private @Nullable Page page;
    private int position;

    Plain(CompiledSteps route) {
      this.route = route;
    }

    @Override
    public boolean needsInput() {
      return page == null;
    }

    @Override
    public void add(Page next) {
      page = next;
      position = 0;
    }

    @Override
    public int ready() {
      return page == null ? 0 : page.getPositionCount() - position;
    }

    @Override
    public long rowBytes() {
      return requireNonNull(page).getSizeInBytes() / page.getPositionCount();
    }

    @Override
    public Page take(int count) {
      Page offered = requireNonNull(page).getRegion(position, count);
      Page taken = offered.getRegion(0, route.fittingRows(route.widen(offered)));
      position += taken.getPositionCount();
      if (ready() == 0) {
        page = null;
      }
      return taken;
    }

    @Override
    public boolean isEmpty() {
      return page == null;
    }

    @Override
    public long bytes() {
      return page == null ? 0 : page.getRetainedSizeInBytes();
    }
  }
}
