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
 * The lanes from one asking node. Answers wait on the heap until they would outlive this node, so
 * that no other owner can give their statement another, and then while the link is full.
 */
final class AskerLink implements InboundLane.Reply, Flusher.Flushable {
  private static final int REPLICATE_AT_BYTES = 256 << 10;

  private record Waiting(Frame.Answered frame, Room.Share share) {
    long bytes() {
      int value = frame.result() instanceof Result.Value(byte[] bytes) ? bytes.length : 0;
      return (long) InboundLane.ASK_BYTES + value;
    }
  }

  final Map<Integer, InboundLane> lanes = new LinkedHashMap<>();
  private final List<InboundLane> changed = new ArrayList<>();
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Flusher.Flushable ifReplicaIsSlow = this::flushIfReplicating; private final Link link;
  private final Loop loop;
  private final Outbox outbox;
  private final Flusher flusher;
  private final AnswerStore storage;

  /** What is done once the puts so far are replicated. */
  private List<Runnable> unreplicated = new ArrayList<>();

  private long unreplicatedBytes;
  private boolean replicating;
  private boolean flushedMeanwhile;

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
    if (frame instanceof Frame.Failed && (replicating || !unreplicated.isEmpty())) {
      // The answers before it may be all that the statement needs.
      unreplicated.add(() -> outbox.add(frame));
    } else {
      outbox.add(frame);
    }
  }

  @Override
  public void answer(Frame.Answered frame, Room.Share share) {
    if (storage.isReplicated()) {
      deliver(frame, share);
      return;
    }
    long bytes = new Waiting(frame, share).bytes();
    share.holdAnswer(bytes);
    unreplicated.add(
        () -> {
          deliver(frame, share);
          share.holdAnswer(-bytes);
        });
    unreplicatedBytes += bytes;
    if (unreplicatedBytes > REPLICATE_AT_BYTES) {
      flusher.soon(this);
    }
  }

  private void replicate() {
    List<Runnable> due = unreplicated;
    unreplicated = new ArrayList<>();
    unreplicatedBytes = 0;
    replicating = true;
    flushedMeanwhile = false;
    storage
        .replicate()
        .thenRun(
            () -> {
              replicating = false;
              due.forEach(Runnable::run); flushReady();
              if (flushedMeanwhile) {
                flush();
              }
            });
  }

  private void deliver(Frame.Answered frame, Room.Share share) {
    if (waiting.isEmpty() && link.isWritable()) {
      outbox.add(frame);
      return;
    }
    if (waiting.isEmpty()) {
      link.whenWritable().thenRunAsync(this::drain, loop);
    }
    Waiting answer = new Waiting(frame, share);
    waiting.add(answer);
    share.holdAnswer(answer.bytes());
  }

  /** A closed link drops what it is sent. */
  private void drain() {
    while ((link.isWritable() || link.closed().isDone())
        && waiting.poll() instanceof Waiting next) {
      if (lanes.containsKey(next.frame().lane())) {
        outbox.add(next.frame());
      }
      next.share().holdAnswer(-next.bytes());
    }
    outbox.flush();
    if (!waiting.isEmpty()) {
      link.whenWritable().thenRunAsync(this::drain, loop);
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
  public void flush() { flushReady();
    if (replicating) {
      flushedMeanwhile = true;
    } else if (!unreplicated.isEmpty()) { replicate(); } }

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

  private void flushIfReplicating() { if (replicating) { flushReady(); } }

  private void flushReady() { changed.forEach(InboundLane::flushed); changed.clear(); outbox.flush(); }
}
