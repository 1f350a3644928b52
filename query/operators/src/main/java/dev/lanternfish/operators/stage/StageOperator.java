package dev.lanternfish.operators.stage;

import dev.lanternfish.exec.Operator;
import io.trino.spi.Page;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Stage} under a driver. */
public class StageOperator implements Operator {
  private final Stage stage;
  private @Nullable Iterator<Page> output;
  private boolean inputEnded;
  private boolean stageFinished;

  public StageOperator(Stage stage) {
    this.stage = stage;
  }

  @Override
  public boolean needsInput() {
    return output == null && !inputEnded;
  }

  @Override
  public void addInput(Page page) {
    putOut(stage.add(page));
  }

  /** It may be called only while the operator needs input. */
  protected final void putOut(Iterator<Page> pages) {
    output = pages;
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    if (output == null) {
      if (!inputEnded || stageFinished) {
        return null;
      }
      stageFinished = true;
      output = stage.finish();
    }
    if (output.hasNext()) {
      return output.next();
    }
    output = null;
    return Pages.PAUSE;
  }

  @Override
  public boolean isFinished() {
    return stageFinished && output == null;
  }
}
