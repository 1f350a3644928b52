package dev.lanternfish.cli;

import dev.lanternfish.server.Secrets;
import picocli.CommandLine.Command;

@Command(
    name = "admin-password",
    description = "Print the first password of admin, for nodes started with this environment.")
final class AdminPasswordCommand implements Runnable {
  @Override
  public void run() {
    System.out.println(new Secrets(System.getenv()).adminPassword());
  }
}
