package dev.lanternfish.cli.demo;

import java.io.Console;
import java.util.Locale;

/** Redraws one line on a terminal. In a log it prints a line for each tenth. */
public final class ProgressBar {
  private static final int WIDTH = 30;

  private final long total;
  private final boolean terminal;
  private long tenthShown = -1;

  public ProgressBar(long total) {
    this.total = total;
    Console console = System.console();
    terminal = console != null && console.isTerminal();
  }

  public void show(long done, long calls) {
    int filled = Math.clamp(done * WIDTH / total, 0, WIDTH);
    String line =
        String.format(
            Locale.ROOT,
            "[%s%s] %3d%%  %,d rows, %,d calls",
            "#".repeat(filled),
            ".".repeat(WIDTH - filled),
            done * 100 / total,
            done,
            calls);
    if (terminal) {
      System.out.print("\r" + line);
    } else if (done * 10 / total != tenthShown) {
      tenthShown = done * 10 / total;
      System.out.println(line);
    }
  }

  public void finish(long calls) {
    show(total, calls);
    System.out.print(terminal ? "\n\n" : "\n");
  }
}
