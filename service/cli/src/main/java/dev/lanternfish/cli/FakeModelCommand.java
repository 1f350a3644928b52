package dev.lanternfish.cli;

import dev.lanternfish.cli.local.FakeModelProcess;
import dev.lanternfish.cli.local.Jvm;
import dev.lanternfish.fakemodel.Behavior;
import dev.lanternfish.fakemodel.FakeModel;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fake-model",
    description = "Serve a fake OpenAI-compatible API that records what reaches it.",
    sortOptions = false)
final class FakeModelCommand extends ServerCommand {
  @Option(names = "--port", description = "0 takes any free port.")
  int port = 8900;

  @Option(names = "--listen", description = "The address to listen on.")
  String listen = "127.0.0.1";

  @Mixin Behavior behavior;

  @Override
  List<String> jvmOptions() {
    return Jvm.forFakeModel();
  }

  @Override
  void serve() throws InterruptedException {
    FakeModel model = FakeModel.start(listen, port, behavior.with(Map.of()));
    System.out.println(FakeModelProcess.LISTENING + model.url());
    Thread.currentThread().join();
  }
}
