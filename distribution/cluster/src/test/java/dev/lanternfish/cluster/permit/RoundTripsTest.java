package dev.lanternfish.cluster.permit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripsTest {
  @Test
  void tripsThatOneCutHeldBackEarnNoCredit() {
    var trips = new RoundTrips();
    trips.vouchFor(100);
    for (long sentAt = 0; sentAt < 500; sentAt++) {
      assertThat(trips.creditAfter(sentAt, 1000)).isZero();
    }

    long credit = 0;
    for (long sentAt = 1000; sentAt < 3000; sentAt += 10) {
      credit = trips.creditAfter(sentAt, sentAt + 75);
    }
    assertThat(credit).isEqualTo(75);
  }
}
