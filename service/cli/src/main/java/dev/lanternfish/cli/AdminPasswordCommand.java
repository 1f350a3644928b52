package dev.lanternfish.cli;

import dev.lanternfish.server.Secrets;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "admin-password",
    description = "Print the first password of admin, for nodes started with this environment.")
final class AdminPasswordCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    System.out.println(new Secrets(System.getenv()).adminPassword());
    return 0;
  }
}
