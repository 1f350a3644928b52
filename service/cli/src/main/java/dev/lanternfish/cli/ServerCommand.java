package dev.lanternfish.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;

/** A command that runs until it is stopped. The launcher first asks it how to size its JVM. */
abstract class ServerCommand implements Callable<Integer> {

  /**
   * Only the launcher gives this, to size the JVM. It is off, since the command then serves
   * nothing. Its gain was not measured, and it has no journal entry.
   */
  @Option(names = "--print-jvm-options", hidden = true)
  boolean printJvmOptions;

  abstract List<String> jvmOptions();

  abstract void serve() throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (printJvmOptions) {
      System.out.println(String.join(" ", jvmOptions()));
    } else {
      serve();
    }
    return 0;
  }
}
