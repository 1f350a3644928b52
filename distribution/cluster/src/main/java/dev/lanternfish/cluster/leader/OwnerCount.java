package dev.lanternfish.cluster.leader;

import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import java.util.List;

/**
 * Says how many owners a gateway gets. Few keep each share large, so that none is too small for one
 * request or idle by chance; many spread the work and lose less when one dies.
 *
 * <p>A death idles its owner's share for several seconds, which with eight owners is about one
 * second of the quota. More would save little of that, and each small query would visit them all.
 * So beyond eight, their number follows only the work that each has to do.
 *
 * @param requestsPerOwner the requests a second that call for one more owner, up to eight
 * @param fullLoad the same beyond eight
 */
public record OwnerCount(long requestsPerOwner, long fullLoad) {
  public static final OwnerCount DEFAULT = new OwnerCount(500, 2000);

  private static final int OWNERS_AGAINST_LOSS = 8;

  /** Texts and answers, a second, that call for one more owner. */
  private static final long BYTES_PER_OWNER = 4 << 20;

  private static final int BYTES_PER_TOKEN = 4;
  private static final long OPEN_REQUESTS_PER_OWNER = 2500;

  /** Several times the largest request that a model takes, even for an owner of few shards. */
  private static final long LEAST_TOKENS = 4_000_000;

  private static final long LEAST_OUTPUT_TOKENS = 400_000;
  private static final long LEAST_IN_FLIGHT = 128;
  private static final long LEAST_REQUESTS_PER_SECOND = 5;

  /** Leaves each owner a few shards. */
  private static final long MOST_OWNERS = ShardAssignment.SHARDS / 4;

  public OwnerCount(long requestsPerOwner) {
    this(requestsPerOwner, requestsPerOwner);
  }

  /** How many owners the traffic calls for, whatever the number of requests. */
  static int ownersFor(Traffic traffic, long openRequests) {
    double bytes = traffic.answerBytesPerSecond() + BYTES_PER_TOKEN * traffic.tokensPerSecond();
    double owners =
        Math.max(bytes / BYTES_PER_OWNER, (double) openRequests / OPEN_REQUESTS_PER_OWNER);
    return (int) Math.min(MOST_OWNERS, Math.ceil(owners));
  }

  /**
   * One gateway's claim to owners.
   *
   * @param forTraffic how many its traffic has called for
   */
  record Need(Quota quota, int forTraffic) {
    static final Need ONE_OWNER = new Need(new Quota(1, Quota.NONE, Quota.NONE, Quota.NONE), 0);
  }

  /** For gateways that share their owners. Small ones add a fraction each. */
  int of(List<Need> group) {
    int largest = 1;
    double sum = 0;
    double byRequests = 0;
    long byTraffic = 0;
    for (Need need : group) {
      int alone = of(need.quota(), need.forTraffic());
      double rate = QuotaLimit.REQUESTS_PER_MINUTE.dealt(need.quota()) / 60.0;
      rate = Math.min(rate, (double) QuotaLimit.REQUESTS_PER_SECOND.dealt(need.quota()));
      boolean limitsRequests = rate < QuotaLimit.UNLIMITED / 60.0;
      largest = Math.max(largest, alone);
      sum += limitsRequests ? Math.min(alone, rate / requestsPerOwner) : alone - 1;
      byRequests += limitsRequests ? rate / fullLoad : alone;
      byTraffic += need.forTraffic();
    }
    double enough =
        Math.max(OWNERS_AGAINST_LOSS, Math.max(Math.ceil(byRequests), (double) byTraffic));
    return (int) Math.min(Math.min(MOST_OWNERS, enough), Math.max(largest, Math.ceil(sum)));
  }

  private int of(Quota quota, int forTraffic) {
    long byRequests = MOST_OWNERS;
    long most = MOST_OWNERS;
    if (quota.requestsPerSecond() != Quota.NONE) {
      byRequests = Math.ceilDiv(quota.requestsPerSecond(), requestsPerOwner);
      most = quota.requestsPerSecond() / LEAST_REQUESTS_PER_SECOND;
    }
    if (quota.requestsPerMinute() != Quota.NONE) {
      byRequests =
          Math.min(byRequests, Math.ceilDiv(quota.requestsPerMinute(), 60 * requestsPerOwner));
      most = Math.min(most, quota.requestsPerMinute() / (60 * LEAST_REQUESTS_PER_SECOND));
    }
    long count = Math.max(byRequests, Math.min(most, forTraffic));
    if (quota.tokensPerMinute() != Quota.NONE) {
      count = Math.min(count, quota.tokensPerMinute() / LEAST_TOKENS);
    }
    if (quota.outputTokensPerMinute() != Quota.NONE) {
      count = Math.min(count, quota.outputTokensPerMinute() / LEAST_OUTPUT_TOKENS);
    }
    if (quota.maxInFlight() != Quota.NONE) {
      count = Math.min(count, quota.maxInFlight() / LEAST_IN_FLIGHT);
    }
    return Math.clamp(count, 1, (int) MOST_OWNERS);
  }
}
