package dev.lanternfish.store.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.store.RetryDeadline;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Some commits that wait for an entry of {@link LogWriter}'s, in this process or in another. */
interface Proposer {
  sealed interface Reply {}

  /**
   * What the commits make of one catalog. It is valid only for the entry that follows that.
   *
   * @param additions to the proposer's key
   * @param needsEntry whether the entry must be written even if it changes nothing
   */
  record Proposal(UUID id, Change change, List<JsonNode> additions, boolean needsEntry)
      implements Reply {
    boolean isEmpty() {
      return change.isEmpty() && additions.isEmpty();
    }
  }

  enum Decline implements Reply {
    /** The commits may have begun on a later catalog. */
    BASE_IS_OLD,
    NO_ANSWER
  }

  sealed interface Verdict {}

  /** The proposal is in this version's entry, or changed nothing in a version that was fresh. */
  record Stands(CatalogSnapshot catalog) implements Verdict {}

  /** The proposal is in no entry, and never will be. */
  record Again() implements Verdict {}

  /** The same, unless the error is 08007. */
  record Failed(RuntimeException error) implements Verdict {}

  /** The key that the commits add to, if any. */
  @Nullable String key();

  RetryDeadline patience();

  /** Returns whether no commit can join from now on, so that a read which follows is fresh. */
  boolean seal();

  /** Takes the changes that come before its own in the entry. May block. */
  Reply propose(CatalogSnapshot base, Change earlier);

  /** Returns whether it wants a place in this writer's next entry. */
  boolean hear(Verdict verdict);
}
