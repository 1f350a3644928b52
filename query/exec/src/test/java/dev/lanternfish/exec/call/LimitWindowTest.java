package dev.lanternfish.exec.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a LIMIT on a simulated clock, with 300 ms answers of which 1% take 20 to 40 s. */
class LimitWindowTest {
  private static final long MILLI = 1_000_000;

  private record Run(long calls, long needed, long kept, double seconds) {}

  private static long latency(Random random) {
    double millis =
        random.nextInt(100) == 0
            ? 20_000 + random.nextInt(20_000)
            : 300 * Math.exp(0.35 * random.nextGaussian());
    return (long) (millis * MILLI);
  }

  private static Run run(boolean ordered, int wanted, double passing, long slack, long seed) {
    Random random = new Random(seed);
    LimitWindow window = new LimitWindow(ordered, true, slack);
    List<WaitingRow> rows = new ArrayList<>();
    List<WaitingRow> open = new ArrayList<>();
    List<Long> answeredAt = new ArrayList<>();
    long kept = 0;
    long decided = 0;
    int head = 0;
    for (long now = 0, returned = 0; ; now += 20 * MILLI) {
      for (WaitingRow row : open) {
        if (answeredAt.get((int) row.key) <= now) {
          boolean passes = random.nextDouble() < passing;
          row.decide(passes ? WaitingRow.Fate.KEPT : WaitingRow.Fate.DROPPED);
          window.decided(row, now);
          kept += passes ? 1 : 0;
          decided++;
        }
      }
      open.removeIf(row -> row.fate != WaitingRow.Fate.UNDECIDED);
      while (returned < wanted
          && head < rows.size()
          && rows.get(head).fate != WaitingRow.Fate.UNDECIDED) {
        returned += rows.get(head++).fate == WaitingRow.Fate.KEPT ? 1 : 0;
      }
      if ((ordered ? returned : kept) >= wanted) {
        return new Run(rows.size(), ordered ? head : decided, ordered ? wanted : kept, now / 1e9);
      }
      for (long room = window.room(wanted, now); room > 0; room--) {
        WaitingRow row = new WaitingRow(rows.size());
        rows.add(row);
        open.add(row);
        answeredAt.add(now + latency(random));
        window.started(row, now);
      }
      for (WaitingRow row : window.stragglers(now)) {
        int index = (int) row.key;
        answeredAt.set(index, Math.min(answeredAt.get(index), now + latency(random)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"8, true", "8000, false"})
  void itKnowsWhenTheSlackIsWhatHoldsItBack(long slack, boolean binds) {
    LimitWindow window = new LimitWindow(false, true, slack);
    for (int key = 0; key < 100; key++) {
      WaitingRow row = new WaitingRow(key);
      window.started(row, 0);
      row.decide(WaitingRow.Fate.DROPPED);
      window.decided(row, 1);
    }
    window.room(10, 2);
    assertThat(window.slackBinds()).isEqualTo(binds);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 100, 0.01, 640, 8",
    "true, 20, 0.01, 640, 8",
    "false, 10, 0.2, 640, 2",
    "true, 100, 0.2, 640, 4",
    "false, 1000, 1, 640, 2",
    "true, 1, 0.2, 6400, 2",
    "true, 20, 0.05, 8, 15"
  })
  void speculationIsBoundedAndNoStragglerIsWaitedOut(
      boolean ordered, int wanted, double passing, long slack, double medianSeconds) {
    List<Run> runs =
        LongStream.range(0, 41).mapToObj(i -> run(ordered, wanted, passing, slack, i)).toList();

    for (Run run : runs) {
      assertThat(run.calls - (run.needed - run.kept)).isLessThanOrEqualTo(wanted + slack);
      assertThat(run.calls).isLessThanOrEqualTo(run.needed * 3 / 2 + 16);
    }
    double[] seconds = runs.stream().mapToDouble(Run::seconds).sorted().toArray();
    assertThat(seconds[seconds.length / 2]).isLessThan(medianSeconds);
  }
}
