package dev.lanternfish.bench.faults;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lanternfish.bench.faults.Event.Outage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Waits while someone else inflicts the faults.
 *
 * @param times a file in which they list the faults by the end of the load
 */
record RemoteFaults(Duration length, @Nullable Path times) implements FaultCheck.Faults {
  private static final Pattern LINE =
      Pattern.compile("(\\d+(?:\\.\\d+)?)\\s+(\\d+(?:\\.\\d+)?)(?:\\s.*)?");

  RemoteFaults {
    checkArgument(
        times == null || Files.isRegularFile(times),
        "%s must exist from the start, even if it is empty",
        times);
  }

  @Override
  public void inflict(Recorder recorder) throws IOException, InterruptedException {
    double began = recorder.now();
    Thread.sleep(length);
    outagesBetween(began, recorder.now()).forEach(recorder::add);
  }

  /** Without a file, the whole load counts as one outage. */
  List<Outage> outagesBetween(double began, double ended) throws IOException {
    if (times == null) {
      return List.of(new Outage(began, ended));
    }
    return Files.readAllLines(times).stream()
        .filter(line -> !line.isBlank())
        .map(line -> parse(line.strip(), began, ended))
        .toList();
  }

  private static Outage parse(String line, double loadBegan, double loadEnded) {
    Matcher fields = LINE.matcher(line);
    checkArgument(fields.matches(), "a fault needs its start and end in Unix seconds: %s", line);
    double began = Double.parseDouble(fields.group(1));
    double ended = Double.parseDouble(fields.group(2));
    checkArgument(began <= ended, "a fault ends before it starts: %s", line);
    // Times from another run or clock would leave the real faults without their excuse.
    checkArgument(
        began <= loadEnded && ended >= loadBegan,
        "a fault lies outside the load, which ran from %s to %s: %s",
        (long) loadBegan,
        (long) loadEnded,
        line);
    return new Outage(began, ended);
  }
}
