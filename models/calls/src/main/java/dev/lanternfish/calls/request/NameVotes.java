package dev.lanternfish.calls.request;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.gateway.provider.Signature;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the name on which replies agree: one that leads all the others together. */
final class NameVotes {
  private static final int LEAD = 4;

  /** If a stand-in writes a third of the replies, it gets so far ahead once in a thousand times. */
  private static final int CONTESTED_LEAD = 10;

  private final Multiset<String> votes = HashMultiset.create();
  private final Set<String> seen = new HashSet<>();

  /** A reply that counts no tokens is no model's, and so has no vote. */
  void add(Signature reply) {
    note(reply);
    if (!reply.countsNothing()) {
      votes.add(reply.stem());
    }
  }

  /** A reply without a vote can still show that there are rivals. */
  void note(Signature reply) {
    seen.add(reply.stem());
  }

  /** The {@link Signature#stem} that has won, if any has. */
  @Nullable String winner() {
    return missing() == 0 ? leader() : null;
  }

  /** At least how many more votes a name needs to win. */
  int missing() {
    int lead = 2 * votes.count(leader()) - votes.size();
    return Math.max(0, (seen.size() > 1 ? CONTESTED_LEAD : LEAD) - lead);
  }

  private String leader() {
    return votes.isEmpty()
        ? ""
        : Collections.max(votes.elementSet(), Comparator.comparingInt(votes::count));
  }
}
