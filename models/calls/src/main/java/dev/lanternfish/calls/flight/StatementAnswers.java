package dev.lanternfish.calls.flight;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.gateway.provider.Result;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one statement finds among a model's stored answers, and leaves there. Values are for
 * everyone. A failure is noted under a key that only this run of the statement looks for, so that
 * it is paid for once, even if the table of outcomes loses it.
 *
 * <p>A materialized view has a namespace of its own. It copies what it misses there from the
 * model's common namespace, and leaves what it buys on both.
 */
final class StatementAnswers {
  private static final long CLOCK_SKEW_MILLIS = 10_000;
  private static final long LOOK_AGAIN_NANOS = SECONDS.toNanos(1);

  final StatementContext statement;
  final Model model;
  final NamespaceAccess own;
  final @Nullable NamespaceAccess common;
  final SearchPacer searches;

  private final AnswerServices services;
  private final FailureMarks failureMarks;
  private final long salt;
  private final long run;
  private long awaitedStoreAt = Long.MIN_VALUE / 2;

  StatementAnswers(
      AnswerServices services, StatementContext statement, CallBudget.Share share, Model model) {
    this.services = services;
    this.statement = statement;
    this.model = model;
    own = new NamespaceAccess(services, statement, share, model);
    common =
        AnswerScope.reachesCommon(model, statement)
            ? new NamespaceAccess(services, statement, share, model.inCommon())
            : null;
    places().forEach(place -> services.storage().hold(place.namespace));
    searches = new SearchPacer(services.flusher(), share);
    failureMarks = new FailureMarks(model, own.scope);
    salt = CacheNamespace.salt(model);
    // A failure under one cap says nothing about another.
    run =
        ShardAssignment.hash(
            statement.id() + " " + statement.models().run() + " " + model.maxOutputTokens());
  }

  private Stream<NamespaceAccess> places() {
    return Stream.concat(Stream.of(own), Stream.ofNullable(common));
  }

  void close() {
    searches.close();
    places().forEach(place -> services.storage().release(place.namespace));
  }

  long nanos() {
    return services.loop().nanos();
  }

  void awaitStore(Runnable lookAgain) {
    awaitedStoreAt = nanos();
    services.loop().schedule(lookAgain, LOOK_AGAIN_NANOS);
  }

  boolean isLoading() {
    return nanos() - awaitedStoreAt < 2 * LOOK_AGAIN_NANOS
        || services.storage().isLoading(own.namespace)
        || (common != null && services.storage().isLoading(common.namespace));
  }

  /** Whether it could use an answer that another statement has stored. */
  boolean mayFindOthers() {
    return statement.models().cache() != ModelSettings.Cache.OFF
        && (model.reuseAnswers() || model.common() != null);
  }

  OutcomeTable table(long epoch) {
    return services.homes().table(statement, epoch, own.namespace);
  }

  /**
   * Whose vectors the model's are. If the two namespaces differ, it is the one that refuses the
   * offer.
   */
  CompletableFuture<VectorSpace> vectorSpace(VectorSpace offered) {
    return own.vectorSpace(offered)
        .thenCompose(
            space ->
                common != null && space.admits(offered)
                    ? common.vectorSpace(offered)
                    : completedFuture(space));
  }

  /**
   * An answer dates from its request. An owner that was frozen meanwhile then cannot replace what
   * its successor has bought.
   */
  void store(
      CallKey key,
      Question question,
      Precedent precedent,
      Result.Value value,
      int packCheck,
      long sentAtNanos,
      Replaced replaced) {
    Loop loop = services.loop();
    long sentAtMillis = loop.epochMillis() - NANOSECONDS.toMillis(loop.nanos() - sentAtNanos);
    boolean mark = precedent.stored();
    for (NamespaceAccess each : common == null ? List.of(own) : List.of(own, common)) {
      each.putAnswer(keyOn(each, key), value, packCheck, sentAtMillis, replaced);
      if (mark) {
        new QuestionMarks(each).leave(question, key.shard());
      }
    }
  }

  void packsFailed(int check) {
    own.packVerdicts.failed(check);
    if (common != null) {
      common.packVerdicts.failed(check);
    }
  }

  /** Gives a view an answer from the common namespace, or from an earlier key. */
  void copy(
      CallKey key, Question question, Precedent precedent, Result.Value value, Replaced replaced) {
    own.putAnswer(key, value, 0, services.loop().epochMillis(), replaced);
    if (precedent.stored()) {
      new QuestionMarks(own).leave(question, key.shard());
    }
  }

  CallKey keyOn(NamespaceAccess access, CallKey key) {
    return access == own ? key : access.namespace.turn(own.namespace.turn(key, salt), salt);
  }

  void note(CallKey key, Question question, RunNote note) {
    own.putNote(failureKey(key, question), note.encode());
  }

  /**
   * Whether another statement may have bought this after the call had failed for this one. A replay
   * then takes the failure, and so ends as the first run would have.
   */
  boolean mayFollowOwnFailure(Stored stored) {
    return stored.writer() != own.writer
        && stored.storedAtMillis() > statement.now().toEpochMilli() - CLOCK_SKEW_MILLIS;
  }

  void findFailure(CallKey key, Question question, Consumer<Optional<RunNote>> listener) {
    own.findNote(
        failureKey(key, question),
        note ->
            listener.accept(Optional.ofNullable(note).map(found -> RunNote.decode(found.value()))));
  }

  void findFailureMark(
      CallKey key, Question question, Supplier<byte[]> text, Consumer<Call.FailureMark> listener) {
    CallKey mark = failureMarks.next(key, question, text);
    Runnable leave = () -> own.putNote(mark, QuestionMarks.MARK);
    if (!(common instanceof NamespaceAccess shared)) {
      own.findNote(mark, found -> listener.accept(new Call.FailureMark(found != null, leave)));
      return;
    }
    // Whoever shares the answers must know of the failures too, or would meet nothing but those.
    CallKey commonMark = failureMarks.next(keyOn(shared, key), question, text);
    Runnable leaveBoth =
        () -> {
          leave.run();
          shared.putNote(commonMark, QuestionMarks.MARK);
        };
    own.findNote(
        mark,
        here ->
            shared.findNote(
                commonMark,
                there ->
                    listener.accept(
                        new Call.FailureMark(here != null || there != null, leaveBoth))));
  }

  CallKey failureKey(CallKey key, Question question) {
    Question.Size size = question.size();
    return key.derive(size.requested() ? run - size.tokens() : run + size.tokens());
  }
}
