package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.temporal.ChronoUnit.MICROS;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The two ends of the log, which only rise. They are what a missing entry cannot tell: a store may
 * deny having an entry that it has, and a pruned number can be won again. It is stored twice, as
 * {@link Heads}.
 *
 * @param version every commit that was acknowledged or read is at or under it
 * @param floor entries up to it may be gone, or be the late writes of paused processes
 * @param entry the id of the entry at the version, which tells this store from one that took its
 *     place. Null before the first commit, and from an earlier release
 * @param raisedAt when the version was reached. It is read once the entry is in the store, and
 *     before anyone acts on that, so no reader missed the entry later or saw it sooner. Null if the
 *     head was made at this version, and from an earlier release
 */
record Head(long version, long floor, @Nullable UUID entry, @Nullable Instant raisedAt) {
  private static final Instant BEFORE_ANY_COMMIT = Instant.parse("2000-01-01T00:00:00Z");
  private static final Pattern FORM =
      Pattern.compile(
          "(\\d{1,18})-(\\d{1,18})-(?:(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})-"
              + "(?:(\\d{1,18})-)?)?\\w+");

  /**
   * The higher of each end. At equal versions, the entry and its time are this one's, unless the
   * other renews it.
   */
  Head max(Head other) {
    return other.version > version || other.renews(this)
        ? other.withFloorAtLeast(floor)
        : withFloorAtLeast(other.floor);
  }

  /** The same, a microsecond earlier, since a cell never takes a value twice. */
  Head renewed(@Nullable UUID entryIfUnknown) {
    return new Head(
        version,
        floor,
        entry == null ? entryIfUnknown : entry,
        (raisedAt == null ? BEFORE_ANY_COMMIT : raisedAt).minus(1, MICROS));
  }

  private boolean renews(Head other) {
    return version == other.version
        && raisedAt != null
        && (other.entry == null || other.entry.equals(entry))
        && (other.raisedAt == null || raisedAt.isBefore(other.raisedAt));
  }

  Head withFloorAtLeast(long least) {
    return new Head(version, Math.max(floor, least), entry, raisedAt);
  }

  /** Whether the log cannot be the one in which a snapshot was read. */
  boolean contradicts(CatalogSnapshot seen) {
    return seen.lastEntry() != null
        && (version < seen.version()
            || (version == seen.version() && entry != null && !entry.equals(seen.lastEntry())));
  }

  /** Empty if the text is damaged. */
  static Optional<Head> parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      Head head =
          new Head(
              Long.parseLong(parts.group(1)),
              Long.parseLong(parts.group(2)),
              parts.group(3) == null ? null : UUID.fromString(parts.group(3)),
              parts.group(4) == null
                  ? null
                  : Instant.EPOCH.plus(Long.parseLong(parts.group(4)), MICROS));
      if (head.text().equals(text)) {
        return Optional.of(head);
      }
    }
    return Optional.empty();
  }

  String text() {
    Long micros =
        entry == null || raisedAt == null ? null : MICROS.between(Instant.EPOCH, raisedAt);
    String ends = Joiner.on('-').skipNulls().join(version, floor, entry, micros);
    return ends + "-" + Hashing.crc32c().hashString(ends, US_ASCII);
  }
}
