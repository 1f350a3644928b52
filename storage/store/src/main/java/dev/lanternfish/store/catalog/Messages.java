package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.store.catalog.Attachments.Files;
import dev.lanternfish.store.catalog.Colleagues.Call;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What {@link Colleagues} say to each other. See journal/commits-through-the-leader.md. */
final class Messages {
  /** To the leader, which replies when it has finished with the commits. */
  static final Call<Offer, Result> OFFER = new Call<>("catalog.offer", Offer.class, Result.class);

  /** From the leader, at most once for an offer. */
  static final Call<Summons, Response> PROPOSE =
      new Call<>("catalog.propose", Summons.class, Response.class);

  /** Sends the asker's version. The reply is from a read that began after it arrived. */
  static final Call<Long, News> READ = new Call<>("catalog.read", Long.class, News.class);

  static final Call<News, Boolean> LEARN = new Call<>("catalog.learn", News.class, Boolean.class);

  static final Call<WritePriority.Notice, Boolean> WRITING =
      new Call<>("catalog.writing", WritePriority.Notice.class, Boolean.class);

  static final Call<Boolean, Boolean> PING =
      new Call<>("catalog.ping", Boolean.class, Boolean.class);

  /** Answered once the store has answered a request for a key that no commit writes. */
  static final Call<Boolean, Boolean> PING_STORE =
      new Call<>("catalog.ping-store", Boolean.class, Boolean.class);

  /**
   * A confirmed version, with the entries that lead to it as far back as is needed and known.
   *
   * @param progress what the sender has seen of the heads
   * @param roundTripNanos the sender's, to the store
   */
  record News(
      long version,
      @Nullable UUID lastEntry,
      List<Entry> entries,
      List<Files> files,
      LogReader.Progress progress,
      long roundTripNanos) {}

  /**
   * Says that commits are waiting.
   *
   * @param key what they add to, if anything
   * @param version the newest that the sender has
   * @param slow whether the last proposal of these commits came too late
   */
  record Offer(UUID id, @Nullable String key, long version, boolean slow) {}

  /** Asks for an offer's proposal, which would follow some changes in the entry after the base. */
  record Summons(UUID offer, News base, Writes earlier) {}

  /** A change, with the files that it names. */
  record Writes(List<Entry.Write> writes, List<Files> files) {}

  /**
   * @param version the newest that the sender has
   * @param proposal null if the sender declines
   */
  record Response(
      long version,
      @Nullable UUID proposal,
      Writes change,
      List<JsonNode> additions,
      boolean needsEntry) {}

  /** As {@link Proposer.Verdict}. */
  enum Outcome {
    STANDS,
    AGAIN,
    /** The proposal came late or not at all, and is in no entry. */
    SKIPPED,
    /** The proposal is in no entry, and the leader had an error. */
    FAILED,
    UNKNOWN
  }

  /**
   * @param news if the proposal stands, the version in which it does
   */
  record Result(Outcome outcome, @Nullable News news) {}

  private Messages() {}
}
