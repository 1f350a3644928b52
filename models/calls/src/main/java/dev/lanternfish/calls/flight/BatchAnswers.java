package dev.lanternfish.calls.flight;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.calls.answers.Lookup;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.batch.Delivery;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.gateway.provider.Result;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores a batch's outcomes at their owner, as if its job had just bought them. */
final class BatchAnswers {
  private final Delivery delivery;
  private final StatementAnswers answers;
  private final InFlightCall.Table flights;
  private final Precedent precedent = new Precedent();

  BatchAnswers(Delivery delivery, StatementAnswers answers, InFlightCall.Table flights) {
    this.delivery = delivery;
    this.answers = answers;
    this.flights = flights;
    answers.own.keepUntil(delivery.purchase().readBy());
  }

  CompletableFuture<Void> keep() {
    return CompletableFuture.allOf(
        delivery.items().stream().map(this::keep).toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<Void> keep(Delivery.Item item) {
    if (item.value() == null) {
      answers.note(
          item.key(),
          delivery.question(),
          new RunNote.Unjudged(
              answers.model.gateway().name(), requireNonNull(item.failure()), item.allFailed()));
      return completedFuture(null);
    }
    var value = new Result.Value(item.value());
    if (answers.model.kind() == Model.Kind.CHAT) {
      return keep(item, value);
    }
    // A vector of another model is dropped. The live call for it then reports the mismatch.
    VectorSpace offered = VectorSpace.of(delivery.servedBy(), value);
    return answers
        .vectorSpace(offered)
        .thenCompose(space -> space.admits(offered) ? keep(item, value) : completedFuture(null));
  }

  private CompletableFuture<Void> keep(Delivery.Item item, Result.Value value) {
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(answers.own), Stream.ofNullable(answers.common))
            .map(
                place ->
                    new PutIfAbsent(
                            place, answers.keyOn(place, item.key()), value, item.packCheck())
                        .start())
            .toArray(CompletableFuture[]::new));
  }

  private final class PutIfAbsent implements Lookup {
    private final NamespaceAccess place;
    private final CallKey key;
    private final Result.Value value;
    private final int packCheck;
    private final CompletableFuture<Void> done = new CompletableFuture<>();

    /** A live request that was open as the look-up began may store its answer unseen. */
    private final boolean raced;

    PutIfAbsent(NamespaceAccess place, CallKey key, Result.Value value, int packCheck) {
      this.packCheck = packCheck;
      this.place = place;
      this.key = key;
      this.value = value;
      raced = isBeingBought();
    }

    CompletableFuture<Void> start() {
      place.lookUp(this);
      return done;
    }

    @Override
    public CallKey key() {
      return key;
    }

    @Override
    public boolean isOneOfMany() {
      return true;
    }

    @Override
    public boolean needsCertainty() {
      return true;
    }

    @Override
    public void found(@Nullable Stored stored) {
      if (stored != null && !place.packVerdicts.isKnown(stored)) {
        place.packVerdicts.learn(stored, this);
        return;
      }
      boolean absent = !raced && !isBeingBought() && (stored == null || wasPassedOver(stored));
      if (absent) {
        var replaced = new Replaced();
        if (stored != null) {
          replaced.note(place.namespace, stored);
        }
        place.putAnswer(key, value, packCheck, surveyedAtMillis(), replaced);
        if (precedent.stored()) {
          new QuestionMarks(place).leave(delivery.question(), key.shard());
        }
      }
      boolean mayLose =
          absent
              ? answers.statement.models().cache() == ModelSettings.Cache.OFF
              : stored == null || place.sourceOf(stored) == null;
      if (mayLose && place == answers.own) {
        // The job has paid for this answer, and may not be allowed one that another buys.
        answers.note(key, delivery.question(), new RunNote.Settled(value));
      }
      done.complete(null);
    }

    @Override
    public void unknown() {
      done.completeExceptionally(
          new SqlException(SqlState.IO_ERROR, "the stored answers could not be read in time"));
    }

    private boolean isBeingBought() {
      return flights.byKey.get(key) instanceof InFlightCall flight && flight.isUnderWay();
    }

    /**
     * Whether the job asked in order to renew this answer: it had expired, it may hold a thought,
     * or the cache is off.
     */
    private boolean wasPassedOver(Stored stored) {
      return stored.storedAtMillis() < surveyedAtMillis() && !isSurelyUsable(stored);
    }

    private boolean isSurelyUsable(Stored stored) {
      return place.sourceOf(stored, delivery.question()) != null
          && StoredProse.passes(answers.model, delivery.question(), stored);
    }

    /** The newest answer wins everywhere, so one with this date loses to any bought since. */
    private long surveyedAtMillis() {
      return delivery.purchase().surveyedAt().toEpochMilli();
    }
  }
}
