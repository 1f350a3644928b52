package dev.lanternfish.cli.local;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.fakemodel.FakeModelClient;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The fake model service in a process of its own, on a free port. */
public record FakeModelProcess(Process process, FakeModelClient client) implements AutoCloseable {
  /** Precedes the URL in the first line that the service prints. */
  public static final String LISTENING = "listening on ";

  public static FakeModelProcess start(String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("fake-model", "--port=0"));
    arguments.addAll(List.of(options));
    Process process =
        Jvm.command(Jvm.forFakeModel(), arguments)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String line = process.inputReader().readLine();
    checkState(line != null && line.startsWith(LISTENING), "the fake model service did not start");
    return new FakeModelProcess(
        process, new FakeModelClient(URI.create(line.substring(LISTENING.length()))));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
