package dev.lanternfish.engine.query;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Peer;
import dev.lanternfish.tables.ConflictException;
import java.util.Set;

/**
 * Keeps a view from committing random answers that the store does not have yet. A worker that is
 * lost may take its last ones with it, so the refresh then runs again, and buys only those.
 */
final class SavedAnswers {
  private final StatementScope scope;
  private volatile Set<Peer> buyers;

  SavedAnswers(StatementScope scope) {
    this.scope = scope;
    buyers = workers();
  }

  private Set<Peer> workers() {
    return scope.services().cluster().membership().members().stream()
        .filter(member -> member.role() == Member.Role.WORKER)
        .map(Member::peer)
        .collect(toSet());
  }

  /** By then a job has done again whatever used an answer that a lost worker had not saved. */
  void planHasEnded() {
    if (scope.workload().job()) {
      buyers = workers();
    }
  }

  /** Blocks until the store has all the answers that any worker has now. */
  void await() {
    Set<Peer> now = workers();
    if (!now.containsAll(buyers)
        || !scope
            .services()
            .workers()
            .callAll(AnswerStore.UPLOAD, true, now, scope.tracked()::checkNotCancelled)) {
      String message = "a worker was lost before it had stored the view's last random answers";
      // A job runs again after the first, and a session after the second.
      throw scope.workload().job()
          ? new SqlException(SqlState.SERIALIZATION_FAILURE, message)
          : new ConflictException(message);
    }
  }
}
