package dev.lanternfish.bench.process;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Sends the signals that Java cannot. */
public final class Signals {
  private Signals() {}

  public static void pause(List<ProcessHandle> processes, int millis)
      throws IOException, InterruptedException {
    send("STOP", processes);
    try {
      Thread.sleep(millis);
    } finally {
      send("CONT", processes);
    }
  }

  public static void send(String signal, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    checkState(new ProcessBuilder(command).start().waitFor() == 0, "cannot send SIG%s", signal);
  }
}
