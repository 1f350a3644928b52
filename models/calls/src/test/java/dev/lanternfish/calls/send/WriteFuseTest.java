package dev.lanternfish.calls.send;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WriteFuseTest {
  /** A process that stops itself, in its write or after it. */
  static final class Writer {
    public static void main(String[] arguments) {
      boolean inWrite = Boolean.parseBoolean(arguments[0]);
      BooleanSupplier check = () -> !inWrite || run("kill -STOP $PPID") == 0;
      new WriteFuse(Duration.ofSeconds(3)).guard(allowed -> verify(allowed.getAsBoolean()), check);
      run("kill -STOP $PPID; sleep 4; kill -CONT $PPID");
    }

    private static int run(String script) {
      try {
        return new ProcessBuilder("sh", "-c", script).start().onExit().join().exitValue();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 137", "false, 0"})
  void aFrozenProcessIsKilledOnlyIfItWasAboutToWrite(String inWrite, int status) throws Exception {
    Process writer =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Writer.class.getName(),
                inWrite)
            .start();
    try {
      assertThat(writer.waitFor()).isEqualTo(status);
    } finally {
      writer.destroyForcibly();
    }
  }
}
