package dev.lanternfish.calls.flight;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.calls.wire.Outbox;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The lanes from one asking node. Answers wait on the heap, in pages, until they would outlive this
 * node, so that no other owner can give their statement another, and then while the link is full.
 */
final class AskerLink implements InboundLane.Reply, Flusher.Flushable {
  private static final int REPLICATE_AT_PAGES = 8;

  final Map<Integer, InboundLane> lanes = new LinkedHashMap<>();

  private final List<InboundLane> changed = new ArrayList<>();
  private final Flusher.Flushable ifReplicaIsSlow = this::flushIfReplicating;
  private final Link link;
  private final Loop loop;
  private final Outbox outbox;
  private final Flusher flusher;
  private final AnswerStore storage;

  /** The answers that may go once the puts so far are replicated. */
  private Deque<HeldAnswers> unreplicated = new ArrayDeque<>();

  private final Deque<HeldAnswers> replicated = new ArrayDeque<>();
  private boolean replicating;
  private boolean flushedMeanwhile;
  private boolean awaitsLink;

  AskerLink(Link link, Loop loop, Flusher flusher, AnswerStore storage) {
    this.storage = storage;
    this.link = link;
    this.loop = loop;
    outbox = new Outbox(link);
    this.flusher = flusher;
  }

  InboundLane lane(int id) {
    return requireNonNull(lanes.get(id), "the lane is not open");
  }

  void pong() {
    send(new Frame.Pong());
    flusher.soon(this);
  }

  @Override
  public void send(Frame.ToAsker frame) {
    if (!(frame instanceof Frame.Failed)) {
      outbox.add(frame);
    } else if (replicating || !unreplicated.isEmpty()) {
      // The answers before it may be all that the statement needs.
      lastPageOf(unreplicated).follow(frame);
    } else {
      writeAnswers();
      outbox.add(frame);
    }
  }

  @Override
  public void answer(int lane, int id, Frame.Source source, Result result, CallBudget.Share share) {
    Deque<HeldAnswers> pages = storage.isReplicated() ? replicated : unreplicated;
    HeldAnswers page = lastPageOf(pages);
    page.add(lane, id, source, result, share);
    if (!page.isFull()) {
      return;
    }
    if (pages == replicated) {
      writeAnswers();
    } else if (pages.size() >= REPLICATE_AT_PAGES) {
      flusher.soon(this);
    }
  }

  private static HeldAnswers lastPageOf(Deque<HeldAnswers> pages) {
    if (pages.isEmpty() || pages.getLast().isFull()) {
      pages.add(new HeldAnswers());
    }
    return pages.getLast();
  }

  private void replicate() {
    Deque<HeldAnswers> due = unreplicated;
    unreplicated = new ArrayDeque<>();
    replicating = true;
    flushedMeanwhile = false;
    storage
        .replicate()
        .thenRun(
            () -> {
              replicating = false;
              replicated.addAll(due);
              if (flushedMeanwhile) {
                flush();
              } else {
                flushReady();
              }
            });
  }

  /** A closed link drops what it is sent. */
  private void writeAnswers() {
    while (!replicated.isEmpty() && (link.isWritable() || link.closed().isDone())) {
      replicated.remove().send(lanes::containsKey, outbox::add);
    }
    if (!replicated.isEmpty() && !awaitsLink) {
      awaitsLink = true;
      link.whenWritable()
          .thenRunAsync(
              () -> {
                awaitsLink = false;
                flushReady();
              },
              loop);
    }
  }

  @Override
  public void changed(InboundLane lane) {
    changed.add(lane);
  }

  @Override
  public void flush(int held, int open) {
    flusher.schedule(this, held, open);
  }

  @Override
  public void flush() {
    flushReady();
    if (replicating) {
      flushedMeanwhile = true;
    } else if (!unreplicated.isEmpty()) {
      replicate();
    }
  }

  /** The other frames wait for the answers' replica, to share their message, unless it is slow. */
  @Override
  public void flushRound() {
    if (replicating || unreplicated.isEmpty()) {
      flush();
    } else {
      replicate();
      flusher.later(ifReplicaIsSlow);
    }
  }

  private void flushIfReplicating() {
    if (replicating) {
      flushReady();
    }
  }

  private void flushReady() {
    writeAnswers();
    changed.forEach(InboundLane::flushed);
    changed.clear();
    outbox.flush();
  }
}
