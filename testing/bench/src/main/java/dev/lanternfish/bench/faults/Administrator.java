package dev.lanternfish.bench.faults;

import dev.lanternfish.fakemodel.FakeModelClient;
import java.util.Map;

/** Lowers the quota for a while, and has the gateway enforce the lower one meanwhile. */
record Administrator(Client client, FakeModelClient gateway, int quota) {
  void lowerQuota() throws InterruptedException {
    int lower = client.random.nextInt(quota / 4, quota * 3 / 4);
    alter(lower);
    client.recorder.note("the quota is lowered to " + lower);
    // A window that began before the statement returned may still hold the old quota.
    Thread.sleep(1000);
    gateway.configure(Map.of("quota", lower));
    Thread.sleep(4000);
    gateway.configure(Map.of("quota", quota));
    alter(quota);
  }

  private void alter(int requestsPerSecond) throws InterruptedException {
    client.insist("ALTER GATEWAY main SET (requests_per_second = " + requestsPerSecond + ")");
  }
}
