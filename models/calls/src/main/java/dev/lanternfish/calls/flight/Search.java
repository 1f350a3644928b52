package dev.lanternfish.calls.flight;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Lookup;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Result;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an outcome that spares a call its request: a stored answer, for a view also on the
 * common namespace; then an entry in the statement's table; then a failure that this run has paid
 * for. What it finds is only offered to the table, which decides what rows get.
 */
final class Search implements Lookup {
  /** Hears once how the search has ended. */
  interface Reader {
    Precedent precedent();

    boolean isWaiting();

    /** The table of the latest ask that waits for it, if its outcome is entered in one. */
    @Nullable OutcomeTable table();

    /**
     * Null if the asks left it behind. They have then been given back, and come again with it.
     *
     * @throws SqlException if the disk fails
     */
    byte @Nullable [] inputOrAskAgain();

    void found(Result result, Frame.Source source);

    /**
     * @param failed null unless a batch has failed the call
     */
    void missed(RunNote.@Nullable Unjudged failed);

    /** The statement must fail, since the store cannot tell what its answer is. */
    void unreadable(SqlException error);

    /** May come first, with an answer that the statement may not use, and would replace. */
    void outdated(CacheNamespace namespace, Stored stored);

    /** The answers that it has heard are outdated. */
    Replaced replaced();

    /** May come first, if the store cannot tell for a while. */
    void held();
  }

  private static final long QUERYS_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Result NOT_STORED =
      new Result.Failure(Answer.Reason.NOT_STORED, "model_cache is 'only'");

  private final StatementAnswers answers;
  private final CallKey key;
  private final Question question;
  private final Reader reader;

  /** The namespace that it is looking in. */
  private NamespaceAccess place;

  private long unknownSince = Long.MAX_VALUE;
  private int outdatedBytes;
  private boolean mayHaveFailed = true;
  private boolean hasMetLoss;

  Search(StatementAnswers answers, CallKey key, Question question, Reader reader) {
    this.answers = answers;
    this.key = key;
    this.question = question;
    this.reader = reader;
    place = answers.own;
  }

  /** Looks by itself, and waits for whatever the store needs in order to tell. */
  void start() {
    place.lookUp(this);
  }

  /**
   * In place of {@link #start}, where a page's look-up has told, and has found no note of a
   * failure.
   */
  void foundWithoutFailure(@Nullable Stored stored) {
    mayHaveFailed = false;
    found(stored);
  }

  CallKey failureKey() {
    return answers.failureKey(key, question);
  }

  @Nullable OutcomeTable table() {
    return reader.table();
  }

  @Override
  public CallKey key() {
    return answers.keyOn(place, key);
  }

  @Override
  public boolean isOneOfMany() {
    return place.isLarge();
  }

  @Override
  public boolean isImpatient() {
    return place.isImpatient();
  }

  @Override
  public boolean isWanted() {
    return reader.isWaiting();
  }

  /** A client that stops reading must leave few calls behind, but a job has none. */
  @Override
  public void held() {
    if (answers.statement.workload().job()) {
      reader.held();
    }
  }

  @Override
  public boolean needsCertainty() {
    return answers.statement.models().cache() == ModelSettings.Cache.ONLY;
  }

  @Override
  public boolean accepts(Stored stored) {
    return sourceOf(stored) != null;
  }

  @Override
  public boolean needsNewest(Stored stored) {
    return sourceOf(stored) == Frame.Source.CACHED;
  }

  private Frame.@Nullable Source sourceOf(Stored stored) {
    return place.sourceOf(stored, question);
  }

  @Override
  public void found(@Nullable Stored stored) {
    if (stored == null && meetsLoss()) {
      return;
    }
    if (stored != null && !place.packVerdicts.isKnown(stored)) {
      place.packVerdicts.learn(stored, this);
      return;
    }
    if (stored == null || !(sourceOf(stored) instanceof Frame.Source source)) {
      passOver(stored);
    } else if (StoredProse.passes(answers.model, question, stored)) {
      takeUnlessFailed(stored, source);
    } else {
      testAgainstInput(stored, source);
    }
  }

  @Override
  public boolean isIrreplaceable() {
    return place == answers.own && !answers.model.reuseAnswers() && answers.mayFindOthers();
  }

  /**
   * If a lost file may explain its miss, it looks again, in case that is restored, and then fails.
   */
  private boolean meetsLoss() {
    if (!isIrreplaceable() || !(place.lossOf(key()).orElse(null) instanceof SqlException loss)) {
      return false;
    }
    if (hasMetLoss) {
      unreadable(
          new SqlException(
              loss.state(),
              "cannot read a materialized view's random answers: %s; restore the file, or refresh under model_cache = 'off' to replace all its answers"
                  .formatted(loss.getMessage())));
    } else {
      hasMetLoss = true;
      start();
    }
    return true;
  }

  /** Markup is no sign of a thought if the input has it too. */
  private void testAgainstInput(Stored stored, Frame.Source source) {
    byte[] input;
    try {
      input = reader.inputOrAskAgain();
    } catch (SqlException diskFailed) {
      unreadable(diskFailed);
      return;
    }
    if (input == null) {
      answers.searches.ended(stored.value().length);
    } else if (StoredProse.passes(answers.model, question, stored, input)) {
      takeUnlessFailed(stored, source);
    } else {
      passOver(stored);
    }
  }

  private void takeUnlessFailed(Stored stored, Frame.Source source) {
    if (mayHaveFailed && answers.mayFollowOwnFailure(stored)) {
      answers.findFailure(
          key,
          question,
          note -> {
            if (note.orElse(null) instanceof RunNote.Settled(Result paid)) {
              share(paid);
            } else {
              take(stored, source);
            }
          });
    } else {
      take(stored, source);
    }
  }

  private void passOver(@Nullable Stored stored) {
    if (stored != null) {
      outdatedBytes = stored.value().length;
      reader.outdated(place.namespace, stored);
    }
    goOn(true);
  }

  @Override
  public void maybeLost() {
    if (!isIrreplaceable()) {
      reader.replaced().note(place.namespace, Stored.UNKNOWN);
      goOn(false);
    } else if (!meetsLoss()) {
      unknown();
    }
  }

  /** Paying would replace an answer that rows have had, so a job waits, and a query for a while. */
  @Override
  public void unknown() {
    boolean job = answers.statement.workload().job();
    if (!reader.isWaiting()) {
      answers.searches.ended(0);
    } else if (!job && !needsCertainty() && !answers.mayFindOthers()) {
      maybeLost();
    } else if (needsCertainty() || (!job && hasWaitedTooLong())) {
      unreadable(
          new SqlException(
              SqlState.IO_ERROR,
              "could not read the stored answers of model \"%s\", which model_cache = '%s' needs: the store or a worker's disk does not answer in time"
                  .formatted(answers.model.name(), needsCertainty() ? "only" : "on")));
    } else {
      answers.awaitStore(this::start);
    }
  }

  private boolean hasWaitedTooLong() {
    long now = answers.nanos();
    unknownSince = Math.min(unknownSince, now);
    return now - unknownSince > QUERYS_PATIENCE_NANOS;
  }

  @Override
  public void unreadable(SqlException error) {
    answers.searches.ended(0);
    reader.unreadable(error);
  }

  private void take(Stored stored, Frame.Source source) {
    reader.precedent().found();
    var value = new Result.Value(stored.value());
    if (place == answers.own) {
      end(value, source);
    } else {
      copyIfComparable(value, source);
    }
  }

  /** A view takes no vector that is unlike those that it has. */
  private void copyIfComparable(Result.Value value, Frame.Source source) {
    CompletableFuture<Boolean> check =
        answers.model.kind() != Model.Kind.EMBEDDING
            ? completedFuture(true)
            : place
                .vectorSpace(VectorSpace.of("", value))
                .thenCompose(
                    theirs ->
                        answers.own.vectorSpace(theirs).thenApply(ours -> ours.admits(theirs)));
    check.whenComplete(
        (comparable, error) -> {
          if (error != null) {
            unreadable(SqlException.from(error));
          } else if (comparable) {
            answers.copy(key, question, reader.precedent(), value, reader.replaced());
            end(value, source);
          } else {
            goOn(true);
          }
        });
  }

  /**
   * @param storeAnswers false if a look-up has just given up, so that another would only wait again
   */
  private void goOn(boolean storeAnswers) {
    if (place == answers.own && answers.common != null) {
      place = answers.common;
      start();
    } else if (needsCertainty()) {
      // Neither shared nor a hit.
      end(NOT_STORED, Frame.Source.PAID);
    } else if (reader.table() instanceof OutcomeTable table
        && !table.surelyLacks(OutcomeKey.of(key, question.size()))) {
      table
          .find(OutcomeKey.of(key, question.size()))
          .exceptionally(_ -> Optional.empty())
          .thenAccept(
              entered -> entered.ifPresentOrElse(this::share, () -> findFailure(storeAnswers)));
    } else {
      findFailure(storeAnswers);
    }
  }

  private void findFailure(boolean storeAnswers) {
    if (storeAnswers && mayHaveFailed && isWanted()) {
      answers.findFailure(
          key,
          question,
          note -> {
            switch (note.orElse(null)) {
              case RunNote.Settled(Result paid) -> share(paid);
              case RunNote.Unjudged failed -> miss(failed);
              case null -> miss(null);
            }
          });
    } else {
      miss(null);
    }
  }

  private void share(Result earlier) {
    end(earlier, Frame.Source.SHARED);
  }

  private void miss(RunNote.@Nullable Unjudged failed) {
    answers.searches.ended(outdatedBytes);
    reader.missed(failed);
  }

  private void end(Result result, Frame.Source source) {
    answers.searches.ended(result instanceof Result.Value(byte[] bytes) ? bytes.length : 0);
    reader.found(result, source);
  }
}
