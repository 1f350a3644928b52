package dev.lanternfish.calls.asker;

import dev.lanternfish.calls.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One inquiry's asks at one owner. An owner that is short of memory gives asks back, and the lane
 * then keeps only as many open as were accepted, and a few more as answers come.
 */
final class Lane {
  private static final double WINDOW_GROWTH = 1.0 / 8;
  private static final int BYTES_PER_TURN = 32 << 10;
  private static final int FRAME_BYTES = 48;

  final int id;
  final Inquiry inquiry;
  private final OwnerLink link;
  private final Deque<Ask> unsent = new ArrayDeque<>();
  private final Map<Integer, Ask> sent = new HashMap<>();
  private double window = Double.POSITIVE_INFINITY;
  private @Nullable KeyMaker question;
  private int lastId;

  Lane(int id, Inquiry inquiry, OwnerLink link) {
    this.id = id;
    this.inquiry = inquiry;
    this.link = link;
  }

  void add(Ask ask) {
    unsent.add(ask);
    wake();
  }

  private void wake() {
    if (!unsent.isEmpty() && sent.size() < window) {
      link.schedule(this, unsent.size(), sent.size());
    }
  }

  /** Writes one turn's worth, so that lanes share the link. Says whether it has more. */
  boolean write() {
    for (long bytes = 0; !unsent.isEmpty() && sent.size() < window; ) {
      if (bytes >= BYTES_PER_TURN) {
        return true;
      }
      Ask ask = unsent.remove();
      if (ask.isDone()) {
        continue;
      }
      if (ask.question != question) {
        question = ask.question;
        link.write(new Frame.Options(id, question.question));
      }
      ask.lane = this;
      ask.id = ++lastId;
      sent.put(ask.id, ask);
      bytes += FRAME_BYTES;
      if (inquiry.isReplaying() && !ask.returned) {
        link.write(new Frame.Peek(id, ask.id, ask.key));
      } else {
        link.write(new Frame.Ask(id, ask.id, ask.key, ask.text));
        bytes += ask.text.length();
      }
    }
    return false;
  }

  void withdraw(Ask ask) {
    if (sent.remove(ask.id, ask)) {
      link.send(new Frame.Withdraw(id, ask.id));
      wake();
    }
  }

  void answered(Frame.Answered frame) {
    Ask ask = sent.remove(frame.id());
    if (ask != null) {
      window += WINDOW_GROWTH;
      wake();
      inquiry.answered(ask, frame);
    }
  }

  void returned(Frame.Returned frame) {
    Ask ask = sent.remove(frame.id());
    if (ask == null) {
      return;
    }
    if (frame.busy()) {
      window = sent.size();
      unsent.add(ask);
    } else {
      inquiry.returned(ask);
    }
  }

  /** Called now and then: offers the owner a little more, in case no answer comes to do so. */
  void widen() {
    window += 1 + window * WINDOW_GROWTH;
    wake();
  }

  /** Moves the asks whose shards have another owner now. Says whether any are still here. */
  boolean recallStrays() {
    List<Ask> held = List.copyOf(unsent);
    unsent.clear();
    held.forEach(inquiry::route);
    boolean strays = false;
    for (Ask ask : sent.values()) {
      if (inquiry.ownerOf(ask) != link) {
        link.send(new Frame.Recall(id, ask.id));
        strays = true;
      }
    }
    return strays;
  }

  List<Ask> drain() {
    List<Ask> asks = new ArrayList<>(sent.values());
    asks.addAll(unsent);
    sent.clear();
    unsent.clear();
    return asks;
  }
}
