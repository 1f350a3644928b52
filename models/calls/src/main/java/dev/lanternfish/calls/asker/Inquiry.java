package dev.lanternfish.calls.asker;

import dev.lanternfish.calls.books.Account;
import dev.lanternfish.calls.books.Tally;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.gateway.provider.Result;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One caller's asks at one call site, spread over a lane to each owner. */
final class Inquiry {
  /** How long an interactive statement waits out an outage. A job waits for ever. */
  private static final long PATIENCE = TimeUnit.SECONDS.toNanos(10);

  /** Reports of an outage that are further apart than this are of different outages. */
  private static final long OUTAGE_GAP = TimeUnit.SECONDS.toNanos(8);

  /** After so many free answers in a row, asks leave their texts behind. */
  private static final int FREE_BEFORE_PEEKING = 1024;

  final Caller caller;
  final CallSite site;
  final AtomicLong paidAnswers = new AtomicLong();
  private final Asker asker;
  private final Map<OwnerLink, Lane> lanes = new HashMap<>();
  private List<Ask> unrouted = new ArrayList<>();
  private volatile @Nullable KeyMaker latest;
  private volatile @Nullable Tally tally;
  private @Nullable Account account;
  private long freeInARow;
  private boolean inOutage;
  private long outageStart;
  private long outageHeardAt;

  Inquiry(Caller caller, CallSite site) {
    this.caller = caller;
    this.site = site;
    this.asker = caller.asker;
  }

  /** Any thread. The options are nearly always those of the row before. */
  KeyMaker question(List<Object> options) {
    KeyMaker question = latest;
    if (question == null || !question.options.equals(options)) {
      question = new KeyMaker(caller.statement.id(), site, options);
      latest = question;
    }
    return question;
  }

  /** Any thread. */
  CompletableFuture<Answer> ask(KeyMaker question, Slice text, long sample) {
    CallKey key = question.key(text, sample);
    Answer hot = asker.hotAnswers.find(tally, key);
    if (hot != null) {
      return CompletableFuture.completedFuture(hot);
    }
    Ask ask = new Ask(this, question, key, text);
    asker.submit(ask);
    return ask;
  }

  void route(Ask ask) {
    SqlException failure = caller.failure();
    if (failure != null) {
      ask.completeExceptionally(failure);
      return;
    }
    OwnerLink link = ownerOf(ask);
    if (link == null) {
      unrouted.add(ask);
      asker.retryLater(this);
    } else {
      lanes.computeIfAbsent(link, _ -> link.openLane(this)).add(ask);
    }
  }

  @Nullable OwnerLink ownerOf(Ask ask) {
    return asker.linkFor(site.model().gateway().name(), ask.key.shard());
  }

  void retryUnrouted() {
    List<Ask> asks = unrouted;
    unrouted = new ArrayList<>();
    asks.stream().filter(ask -> !ask.isDone()).forEach(this::route);
    if (!unrouted.isEmpty()) {
      outage("no worker is available to call it");
    }
  }

  /** The link has closed, so whatever was sent on it is asked again elsewhere. */
  void lost(OwnerLink link) {
    Lane lane = lanes.remove(link);
    if (lane != null) {
      lane.drain().forEach(this::route);
    }
  }

  boolean isReplaying() {
    return freeInARow >= FREE_BEFORE_PEEKING;
  }

  /** Its owner needs the text, or has lost the shard. */
  void returned(Ask ask) {
    freeInARow = 0;
    ask.returned = true;
    route(ask);
  }

  void answered(Ask ask, Frame.Answered frame) {
    inOutage = false;
    freeInARow = frame.source() == Frame.Source.PAID ? 0 : freeInARow + 1;
    if (frame.source() == Frame.Source.PAID) {
      paidAnswers.incrementAndGet();
      caller.waited(frame.queueMillis());
    }
    switch (frame.result()) {
      case Result.Failure(Answer.Reason reason, String message) ->
          ask.complete(new Answer.RowFailure(reason, message));
      case Result.Value value -> {
        Answer answer = new Answer.Value(ask.question.question.shape().decode(value.bytes()));
        if (frame.source() != Frame.Source.PAID
            && value.bytes().length <= HotAnswers.MAX_VALUE_BYTES
            && asker.hotAnswers.isRepeat(ask.key)) {
          asker.hotAnswers.keep(liveTally(), ask.key, answer, frame.source());
        }
        ask.complete(answer);
      }
    }
  }

  private Tally liveTally() {
    Tally current = tally;
    if (current == null || account == null || account.hasEnded()) {
      account = asker.accounts.of(caller.statement);
      current = account.tally(site);
      tally = current;
    }
    return current;
  }

  /** The clock runs here and not at an owner, since shards move on from one that is cut off. */
  void outage(String cause) {
    long now = System.nanoTime();
    if (!inOutage || now - outageHeardAt > OUTAGE_GAP) {
      inOutage = true;
      outageStart = now;
    }
    outageHeardAt = now;
    if (now - outageStart >= PATIENCE && !caller.statement.job()) {
      caller.fail(
          new SqlException(
              SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
              "gateway \"%s\" has been unavailable for 10 s: %s"
                  .formatted(site.model().gateway().name(), cause)));
    }
  }

  void fail(SqlException error) {
    List<Ask> asks = unrouted;
    unrouted = new ArrayList<>();
    lanes.forEach(
        (link, lane) -> {
          asks.addAll(lane.drain());
          link.closeLane(lane);
        });
    lanes.clear();
    asks.forEach(ask -> ask.completeExceptionally(error));
  }
}
