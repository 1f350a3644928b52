package dev.lanternfish.engine.proxy;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.ProxySite;
import dev.lanternfish.proxy.TextSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a materialized view's call labelled its texts at one refresh.
 *
 * @param key its proxy's, in the store, or null if the model was asked about every row
 * @param seed that of its samples, so that a later check finds their answers stored
 * @param corrected the hashes of the sample's texts that the view labels rightly only because they
 *     were sampled, or null if those are not known
 */
record KeptProxy(Texts texts, @Nullable String key, int seed, @Nullable List<Long> corrected) {

  /**
   * The texts that reached the call.
   *
   * @param rows names their snapshots and filters
   * @param digest is equal for the same texts, however their rows have moved
   * @param members an encoded {@link TextSet}, or null if they are too many for one
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  record Texts(String rows, String digest, long count, byte @Nullable [] members) {
    /** Reads no more of them than it takes to see that they are as they were. */
    static Texts of(ProxySite.Eligible site, String rows, @Nullable Texts last, Subplans subplans) {
      if (last != null && last.rows.equals(rows)) {
        return last;
      }
      StringBuilder digest = new StringBuilder();
      subplans.run(
          site.rows().digest(),
          page -> digest.append(Values.read(SqlType.NUMERIC, page.getBlock(0), 0)));
      if (last != null && last.digest.contentEquals(digest)) {
        return new Texts(rows, last.digest, last.count, last.members);
      }
      long count = Sample.count(site, subplans);
      return new Texts(
          rows,
          digest.toString(),
          count,
          count > TextSet.MOST_TEXTS ? null : members(site, count, subplans));
    }

    private static byte[] members(ProxySite.Eligible site, long count, Subplans subplans) {
      TextSet members = new TextSet(count);
      subplans.run(
          site.rows().hashes(),
          page -> {
            for (int position = 0; position < page.getPositionCount(); position++) {
              members.add(BIGINT.getLong(page.getBlock(0), position));
            }
          });
      return members.encode();
    }

    @Nullable TextSet asSet() {
      return members == null ? null : TextSet.decode(members);
    }
  }

  KeptProxy withoutProxy() {
    return new KeptProxy(texts, null, seed, null);
  }

  /**
   * A delete by the view's labels treats the corrected texts unlike the proxy's other errors, for
   * which they stand. So once one is gone, a test needs a sample that the view has never shown.
   */
  KeptProxy toTestOn(Texts now) {
    TextSet present = now.asSet();
    return corrected != null
            && corrected.stream().allMatch(hash -> present != null && present.contains(hash))
        ? this
        : new KeptProxy(texts, key, ~seed, List.of());
  }
}
