package dev.lanternfish.calls.flight;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.AnswerPage;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeKey;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks of one lane that are likely to have stored answers. They are looked up together, and each
 * plain hit is answered without a flight. Any other goes the usual way, and is looked up again.
 */
final class AskPage implements Flusher.Flushable {
  /** A longer text goes the usual way at once, where it may wait on disk. */
  static final int LONGEST_TEXT_BYTES = 16 << 10;

  /** Each ask goes to one of the first two, unless the page is ended before. */
  interface Lane {
    void answer(int id, Result result, Frame.Source source, CallBudget.Share share);

    void pursue(int id, CallKey key, @Nullable Slice text);

    void ended(AskPage page, int asks);
  }

  interface AskConsumer {
    void accept(int id, CallKey key, @Nullable Slice text);
  }

  private final Lane lane;
  private final OwnedSite site;
  private final Question question;
  private final @Nullable OutcomeTable outcomes;
  private final int[] ids;
  private final CallKey[] keys;
  private final @Nullable Slice[] texts;
  private int size;
  private long heldBytes;
  private boolean sealed;
  private boolean ended;

  AskPage(
      Lane lane, OwnedSite site, Question question, @Nullable OutcomeTable outcomes, int capacity) {
    this.lane = lane;
    this.site = site;
    this.question = question;
    this.outcomes = outcomes;
    ids = new int[capacity];
    keys = new CallKey[capacity];
    texts = new Slice[capacity];
  }

  boolean hasRoom() {
    return !sealed && size < ids.length;
  }

  /** The statement is charged so many bytes for it, until the page ends. */
  void add(int id, CallKey key, @Nullable Slice text, long bytes) {
    ids[size] = id;
    keys[size] = key;
    texts[size++] = text;
    heldBytes += bytes;
    site.share().hold(bytes);
  }

  /** Starts the look-up, once the statement may read that many answers. */
  @Override
  public void flush() {
    sealed = true;
    if (!ended) {
      site.answers()
          .searches
          .addPage(size, () -> site.answers().own.lookUp(Arrays.copyOf(keys, size), this::found));
    }
  }

  /** Gives up its asks, unless it has ended. What its look-up finds is then ignored. */
  void end(AskConsumer heir) {
    if (end()) {
      for (int i = 0; i < size; i++) {
        heir.accept(ids[i], keys[i], texts[i]);
        texts[i] = null;
      }
    }
  }

  private boolean end() {
    if (ended) {
      return false;
    }
    ended = true;
    site.share().hold(-heldBytes);
    lane.ended(this, size);
    return true;
  }

  /** A recent answer counts only if this run has not paid for a failure in its place. */
  private void found(AnswerPage page) {
    StatementAnswers answers = site.answers();
    @Nullable Stored[] found = page.answers();
    BitSet recent = new BitSet();
    int largest = 0;
    for (int i = 0; i < size; i++) {
      if (found[i] instanceof Stored stored) {
        largest = Math.max(largest, stored.value().length);
        recent.set(i, answers.mayFollowOwnFailure(stored));
      }
    }
    int largestBytes = largest;
    if (recent.isEmpty() || ended) {
      finish(found, largestBytes);
      return;
    }
    int[] doubted = recent.stream().toArray();
    CallKey[] failures = new CallKey[doubted.length];
    Arrays.setAll(failures, i -> answers.failureKey(keys[doubted[i]], question));
    answers.own.lookUp(
        failures,
        notes -> {
          for (int i = 0; i < doubted.length; i++) {
            if (!SearchPages.isCertainMiss(notes, i)) {
              found[doubted[i]] = null;
            }
          }
          finish(found, largestBytes);
        });
  }

  private void finish(@Nullable Stored[] found, int largestBytes) {
    site.answers().searches.ended(size, largestBytes);
    if (!end()) {
      return;
    }
    if (outcomes != null) {
      outcomes.prefetch(keys, size);
    }
    boolean hasHit = false;
    for (int i = 0; i < size; i++) {
      if (!(found[i] instanceof Stored stored && tryAnswer(i, stored))) {
        lane.pursue(ids[i], keys[i], texts[i]);
      } else if (!hasHit) {
        hasHit = true;
        site.precedent().found();
        site.queue().foundValue(question, requireNonNull(site.answers().own.sourceOf(stored)));
      }
    }
  }

  private boolean tryAnswer(int ask, Stored stored) {
    Frame.Source source = site.answers().own.sourceOf(stored, question);
    var value = new Result.Value(stored.value());
    if (source == null
        || !StoredProse.passes(site.answers().model, question, stored)
        || !site.answers().own.packVerdicts.isKnown(stored)
        || (outcomes != null
            && !outcomes.tryEnter(OutcomeKey.of(keys[ask], question.size()), value))) {
      return false;
    }
    site.searches().hit();
    site.tally().answered(source);
    lane.answer(ids[ask], value, source, site.share());
    return true;
  }
}
