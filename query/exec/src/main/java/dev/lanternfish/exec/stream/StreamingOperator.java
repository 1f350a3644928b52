package dev.lanternfish.exec.stream;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.PendingFailure;
import io.trino.spi.Page;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns each page into any number of pages, which are made only as they are wanted. */
public final class StreamingOperator implements Operator {
  private final Function<Page, Iterator<Page>> expand;
  private final UnaryOperator<PendingFailure> passOn;
  private Iterator<Page> output = Collections.emptyIterator();
  private boolean finishing;

  public StreamingOperator(Function<Page, Iterator<Page>> expand) {
    this(expand, failed -> failed.only(List.of()));
  }

  private StreamingOperator(
      Function<Page, Iterator<Page>> expand, UnaryOperator<PendingFailure> passOn) {
    this.expand = expand;
    this.passOn = passOn;
  }

  /** The same, knowing where its input's columns go. */
  StreamingOperator passingOn(UnaryOperator<PendingFailure> columns) {
    return new StreamingOperator(expand, columns);
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    return passOn.apply(next);
  }

  public static StreamingOperator mapping(UnaryOperator<Page> map) {
    return new StreamingOperator(page -> List.of(map.apply(page)).iterator());
  }

  @Override
  public boolean needsInput() {
    return !output.hasNext();
  }

  @Override
  public void addInput(Page page) {
    output = expand.apply(page);
  }

  @Override
  public void finish() {
    finishing = true;
  }

  @Override
  public @Nullable Page getOutput() {
    if (!output.hasNext()) {
      return null;
    }
    Page page = output.next();
    if (!output.hasNext()) {
      output = Collections.emptyIterator();
    }
    return page;
  }

  @Override
  public boolean isFinished() {
    return finishing && !output.hasNext();
  }
}
