package dev.lanternfish.exec.exchange;

import dev.lanternfish.exec.Operator;
import io.trino.spi.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last operator of a pipeline: it hands pages to inlets, and pushes back when they are full.
 */
public abstract sealed class ExchangeSink implements Operator
    permits ExchangeSink.ToAll, ExchangeSink.ToAny, BatchingSink {
  protected final List<? extends Inlet> inlets;
  private CompletableFuture<?> room = NOT_BLOCKED;
  private boolean finished;

  ExchangeSink(List<? extends Inlet> inlets) {
    this.inlets = inlets;
  }

  /** {@link #NOT_BLOCKED} if a page can be taken, else what to wait for. */
  protected CompletableFuture<?> findRoom() {
    for (Inlet inlet : inlets) {
      CompletableFuture<?> found = inlet.room();
      if (found != NOT_BLOCKED) {
        return found;
      }
    }
    return NOT_BLOCKED;
  }

  @Override
  public final boolean needsInput() {
    if (room.isDone()) {
      room = findRoom();
    }
    return room == NOT_BLOCKED;
  }

  @Override
  public void finish() {
    finished = true;
    inlets.forEach(Inlet::finishWriter);
  }

  @Override
  public @Nullable Page getOutput() {
    return null;
  }

  @Override
  public final boolean isFinished() {
    return finished || inlets.stream().allMatch(Inlet::isAbandoned);
  }

  @Override
  public CompletableFuture<?> blocked() {
    return room;
  }

  /** Gives each page to every inlet. */
  public static final class ToAll extends ExchangeSink {
    public ToAll(List<? extends Inlet> inlets) {
      super(inlets);
    }

    @Override
    public void addInput(Page page) {
      inlets.forEach(inlet -> inlet.add(page));
    }
  }

  /** Gives each page to the next inlet that has room. */
  public static final class ToAny extends ExchangeSink {
    private int next;

    public ToAny(List<? extends Inlet> inlets) {
      super(inlets);
    }

    @Override
    protected CompletableFuture<?> findRoom() {
      CompletableFuture<Void> any = new CompletableFuture<>();
      for (int tried = 0; tried < inlets.size(); tried++, advance()) {
        Inlet inlet = inlets.get(next);
        CompletableFuture<?> found = inlet.room();
        if (found != NOT_BLOCKED) {
          found.thenRun(() -> any.complete(null));
        } else if (!inlet.isAbandoned()) {
          return NOT_BLOCKED;
        }
      }
      return any;
    }

    @Override
    public void addInput(Page page) {
      inlets.get(next).add(page);
      advance();
    }

    private void advance() {
      next = (next + 1) % inlets.size();
    }
  }
}
