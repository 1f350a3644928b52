package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A minute in which a request is written and a reset is wanted in each simulated millisecond. */
class PacingTest {
  private static final long MILLIS = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 80, 300})
  void framesStayWithinTheDefaultsOfJettyAndNettyAndProofsComePromptly(int roundTrip) {
    Habits habits = new Habits("main");
    Pings pings = new Pings(habits.pingSpacing(), 0);
    ResetAllowance allowance = new ResetAllowance(habits);
    Deque<long[]> answers = new ArrayDeque<>();
    List<Integer> frames = new ArrayList<>();
    List<Integer> resets = new ArrayList<>();
    Proofs proofs = new Proofs();
    for (int now = 0; now < 60_000; now++) {
      int time = now;
      proofs.now = now;
      while (!answers.isEmpty() && answers.getFirst()[0] == now) {
        pings.answered(answers.removeFirst()[1], now * MILLIS);
      }
      pings.written(
          new Exchange(
              null,
              new Post("", new byte[0], 0),
              proofs.await(),
              () -> {},
              new HashSet<>(),
              habits,
              null));
      pings.sendIfDue(
          now * MILLIS,
          number -> {
            frames.add(time);
            answers.add(new long[] {time + roundTrip, number});
          });
      if (allowance.tryTake(now * MILLIS, false)) {
        frames.add(now);
        resets.add(now);
      }
    }

    assertThat(most(frames, 1000) + Pings.MOST_OPEN).isLessThan(128);
    assertThat(most(resets, 30_000)).isBetween(150, 199);
    assertThat(proofs.waited / (double) proofs.count)
        .isBetween(1.0 * roundTrip, 1.06 * roundTrip + 5);
  }

  /** The oracle is Jetty's count, if all its own resets come in the worst second. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 5000, 20_000})
  void jettysOwnResetsFitBesideOursWheneverTheyCome(int retiredAt) {
    Habits habits = new Habits("main");
    habits.saw(Map.of("server", "Jetty(12.1.15)")::get);
    ResetAllowance allowance = new ResetAllowance(habits);
    List<Integer> resets = new ArrayList<>();
    for (int now = 0; now < 30_000; now++) {
      boolean alone = now > retiredAt + 1000;
      if (allowance.tryTake(now * MILLIS, alone)) {
        resets.add(now);
      }
      int since = now - 1000;
      long own = resets.stream().filter(time -> time >= since).count();
      assertThat((alone ? 0 : 100 + Pings.MOST_OPEN) + own + resets.size())
          .as("at %d ms", now)
          .isLessThan(128);
    }
    assertThat(resets).hasSizeGreaterThan(50);
    assertThat(allowance.isOverwhelmedBy(1)).isTrue();
    assertThat(allowance.isOverwhelmedBy(0)).isFalse();
  }

  private static int most(List<Integer> times, int window) {
    int most = 0;
    for (int first = 0, last = 0; last < times.size(); last++) {
      while (times.get(last) - times.get(first) > window) {
        first++;
      }
      most = Math.max(most, last - first + 1);
    }
    return most;
  }

  private static final class Proofs {
    long now;
    long waited;
    long count;

    Exchange.Listener await() {
      long since = now;
      return new Exchange.Listener() {
        @Override
        public void arrived() {
          waited += now - since;
          count++;
        }

        @Override
        public void replied(Reply reply) {}

        @Override
        public void failed(String cause) {}

        @Override
        public void turnedAway() {}
      };
    }
  }
}
