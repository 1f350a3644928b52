package dev.lanternfish.calls.request;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.calls.wire.Chain;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls, each in the one chain that its state names. A call that moves here leaves any other. */
final class Calls {
  final Chain<Call> queued = new Chain<>();
  final Chain<Call> sent = new Chain<>();
  final Chain<Call> resting = new Chain<>();
  final Chain<Call> failed = new Chain<>();

  void move(Call call, Call.State to) {
    if (leave(call, to) instanceof Chain<Call> chain) {
      chain.add(call);
    }
  }

  /** Puts a call at the head of the queue, unless another site is already asking. */
  void retry(Call call) {
    if (call.isUnderWay()) {
      move(call, Call.State.SENT);
    } else {
      leave(call, Call.State.QUEUED);
      queued.addFirst(call);
    }
  }

  /** The call takes on the age of the head, by which gateways judge the queue. */
  void putFirst(Call call) {
    call.queuedAt = queued.getFirst().queuedAt;
    Chain.release(call);
    queued.addFirst(call);
  }

  boolean holds(Call call) {
    return chainOf(call.state) instanceof Chain<Call> chain && chain.holds(call);
  }

  boolean anyWaiting() {
    return !queued.isEmpty() || !sent.isEmpty() || !resting.isEmpty();
  }

  List<Call> all() {
    return Stream.of(queued, sent, resting, failed).flatMap(Chain::stream).toList();
  }

  /** Returns the chain that the call belongs in now. */
  private @Nullable Chain<Call> leave(Call call, Call.State to) {
    checkState(call.state != Call.State.DONE, "a call came back to life");
    Chain.release(call);
    call.state = to;
    return chainOf(to);
  }

  private @Nullable Chain<Call> chainOf(Call.State state) {
    return switch (state) {
      case QUEUED -> queued;
      case SENT -> sent;
      case RESTING -> resting;
      case FAILED -> failed;
      case NEW, DONE -> null;
    };
  }
}
