package dev.lanternfish.cluster;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.permit.LeasedPermits;
import dev.lanternfish.cluster.protocol.Allowance;
import dev.lanternfish.cluster.protocol.Amounts;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpareTokensTest {
  private static final long TOKENS_PER_MINUTE = 600_000;
  private static final long TOKENS = 1000;
  private static final long LATENCY = 8 * SECOND;

  private record Open(long endsAt, Permits.Permit permit) {}

  private long now;

  private final LeasedPermits permits = new LeasedPermits(() -> now);

  @BeforeEach
  void lease() {
    permits.renew(
        new Allowance(
            Amounts.of(
                limit ->
                    limit == QuotaLimit.TOKENS_PER_MINUTE
                        ? TOKENS_PER_MINUTE
                        : QuotaLimit.UNLIMITED),
            Amounts.of(_ -> Long.MAX_VALUE),
            1e6,
            TOKENS_PER_MINUTE / 60.0,
            TOKENS_PER_MINUTE,
            0,
            QuotaLimit.UNLIMITED,
            false,
            false,
            1,
            0,
            Quota.TokenCounting.PROMPT,
            null),
        1,
        Long.MAX_VALUE);
  }

  @Test
  void thoseOfUnansweredRequestsTakeRoomButNoTime() {
    Deque<Permits.Permit> open = new ArrayDeque<>();
    for (; open.size() < 100; now += 10 * MILLISECOND) {
      if (permits.tryAcquire(TOKENS, 3 * TOKENS) instanceof Permits.Permit permit) {
        permit.delivered();
        open.add(permit);
      }
    }
    for (Permits.Permit permit : open) {
      permit.keepSpare();
      permit.hungUp(TOKENS);
    }
    now += SECOND;

    assertThat(permits.tryAcquire(TOKENS, 200 * TOKENS)).isNull();
    assertThat(permits.tryAcquire(TOKENS, 199 * TOKENS)).isNotNull();
  }

  @Test
  void thePaceStaysEvenWhenTheFirstRequestsHoldThem() {
    Deque<Open> open = new ArrayDeque<>();
    int[] sentBySecond = new int[50];

    for (; now < sentBySecond.length * SECOND; now += 10 * MILLISECOND) {
      while (!open.isEmpty() && open.element().endsAt() <= now) {
        open.remove().permit().settle(TOKENS);
      }
      if (permits.tryAcquire(TOKENS, now < LATENCY ? 3 * TOKENS : 0)
          instanceof Permits.Permit permit) {
        permit.delivered();
        open.add(new Open(now + LATENCY, permit));
        sentBySecond[(int) (now / SECOND)]++;
      }
    }

    assertThat(IntStream.of(sentBySecond)).allMatch(sent -> sent >= 9 && sent <= 12);
  }
}
