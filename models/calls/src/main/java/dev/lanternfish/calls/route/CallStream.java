package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Numbered;
import dev.lanternfish.calls.wire.Rounds;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.net.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One task's calls of one site at one owner. An owner that is short of memory gives calls back, and
 * the lane then keeps only as many open as were accepted, and a few more as answers come.
 */
final class CallStream implements PendingCall.Place {
  private static final double WINDOW_GROWTH = 1.0 / 8;
  private static final int BYTES_PER_TURN = 32 << 10;
  private static final int FRAME_BYTES = 48;

  /** The call site whose lane it is. */
  interface Client {
    /** Whether so many answers were free that calls may leave their texts behind. */
    boolean isReplaying();

    /** Whether the call's shard is still the lane's owner's. */
    boolean belongs(PendingCall call, CallStream lane);

    /** Those of its statement at this node. */
    Rounds rounds();

    void route(PendingCall call);

    /** Its owner needs the text, or has given up the call. */
    void returned(PendingCall call);

    void answered(PendingCall call, Frame.Source source, Result result);

    /** So many more of the lane's calls have a request behind them; fewer, as those end. */
    void departed(int more);

    /** The owner has no lease of the statement, and gives its calls back. */
    void lapsed(CallStream lane);

    void fail(SqlException error);

    /** Its worker is late. This is repeated while that lasts. */
    void late(CallStream lane);

    /** Says whether to take back a call whose look-up its owner has held for so long. */
    boolean givesUpOnLookUp(PendingCall call, CallStream lane, int millis);

    /** Its link has closed. */
    void lost(CallStream lane);
  }

  /** The link that it shares with other lanes. */
  interface Wire extends Rounds.Member {
    Peer owner();

    /** Has {@link #write} called, the sooner the larger a part {@code held} is of {@code open}. */
    void schedule(CallStream lane, int held, int open);

    /** Has {@link #write} called at the next flush. */
    void ready(CallStream lane);

    void send(Frame.ToOwner frame);

    /** For a lane that is writing. */
    void write(Frame.ToOwner frame);

    /** The owner hears of it at once if it has calls of the lane, and otherwise with other news. */
    void close(CallStream lane);
  }

  final int id;
  final CallSite site;
  final Client client;
  final Wire wire;

  /** Whether its worker stands in for late owners. */
  final boolean substitute;

  private final Rounds rounds;
  private final Deque<PendingCall> unsent = new ArrayDeque<>();
  private final Numbered<PendingCall> sent = new Numbered<>();
  private double window = Double.POSITIVE_INFINITY;
  private @Nullable KeyMaker keys;
  private int lastId;
  private int departed;

  CallStream(int id, CallSite site, Client client, Wire wire, boolean substitute) {
    rounds = client.rounds();
    this.substitute = substitute;
    this.id = id;
    this.site = site;
    this.client = client;
    this.wire = wire;
  }

  void add(PendingCall call) {
    unsent.add(call);
    if (goesInRounds() && !call.urgent) {
      wire.ready(this);
      rounds.hold(wire, true);
    } else {
      wake();
    }
  }

  private boolean goesInRounds() {
    return window == Double.POSITIVE_INFINITY && !substitute && rounds.apply();
  }

  /** Its calls that have no request behind them yet, here or at the owner. */
  int queued() {
    return unsent.size() + sent.size() - departed;
  }

  /** Calls may wait for company while the owner has many open, and more than these to send. */
  private void wake() {
    if (maySend()) {
      wire.schedule(
          this,
          unsent.size(),
          Math.min(sent.size(), Flusher.URGENT_SHARE * (sent.size() - departed)));
    }
  }

  /** Writes one turn's worth, so that lanes share the link. Says whether it has more. */
  boolean write() {
    List<PendingCall> page = new ArrayList<>();
    boolean peeks = client.isReplaying() && !substitute;
    long bytes = 0;
    while (bytes < BYTES_PER_TURN && maySend()) {
      PendingCall call = unsent.element();
      if (!page.isEmpty() && (call.keys != keys || call.offer != null)) {
        writePage(page, peeks);
        continue;
      }
      if (unsent.remove().ended) {
        continue;
      }
      bytes += FRAME_BYTES + writeOptions(call.keys);
      call.place = this;
      call.id = ++lastId;
      sent.put(call.id, call);
      rounds.count(1, 1);
      if (call.offer instanceof Result offered) {
        wire.write(new Frame.Offer(id, call.id, call.key, offered));
        writeHedge(call);
        bytes += offered instanceof Result.Value(byte[] value) ? value.length : 0;
      } else {
        page.add(call);
        bytes += peeks && !call.returned ? 0 : call.text.length();
      }
    }
    writePage(page, peeks);
    return maySend();
  }

  private boolean maySend() {
    return !unsent.isEmpty() && sent.size() < window;
  }

  /** Returns about how many bytes that took. */
  private int writeOptions(KeyMaker next) {
    if (next == keys) {
      return 0;
    }
    keys = next;
    wire.write(new Frame.Options(id, next.question));
    return next.question.instruction().length();
  }

  /** Empties the list, whose calls have ids that follow one another. */
  private void writePage(List<PendingCall> page, boolean peeks) {
    if (page.isEmpty()) {
      return;
    }
    var asks =
        new Frame.Asks(id, page.getFirst().id, new CallKey[page.size()], new byte[page.size()][]);
    try {
      for (int i = 0; i < page.size(); i++) {
        PendingCall call = page.get(i);
        asks.keys()[i] = call.key;
        if (!peeks || call.returned) {
          asks.texts()[i] = call.text.read();
        }
      }
      wire.write(asks);
      page.forEach(this::writeHedge);
    } catch (SqlException diskFailed) {
      client.fail(diskFailed);
    }
    page.clear();
  }

  private void writeHedge(PendingCall call) {
    if (call.urgent) {
      wire.write(new Frame.Hedge(id, call.id));
    }
  }

  @Override
  public void withdraw(PendingCall call) {
    if (sent.get(call.id) == call) {
      sent.remove(call.id);
      rounds.count(-1, -1);
      wire.send(new Frame.Withdraw(id, call.id));
      wake();
    }
  }

  @Override
  public void hedge(PendingCall call) {
    if (sent.get(call.id) == call) {
      wire.send(new Frame.Hedge(id, call.id));
    }
  }

  void receive(Frame.ToLane frame) {
    switch (frame) {
      case Frame.Returned returned -> returned(returned);
      case Frame.Departed(int _, int count) -> departed(count);
      case Frame.Held(int _, int callId, int millis) -> held(callId, millis);
      case Frame.Lapsed _ -> client.lapsed(this);
      case Frame.Failed failed -> client.fail(failed.error());
    }
  }

  void answered(int callId, Frame.Source source, Result result) {
    if (sent.remove(callId) instanceof PendingCall call) {
      rounds.count(-1, -1);
      window += WINDOW_GROWTH;
      if (!goesInRounds()) {
        wake();
      }
      client.answered(call, source, result);
    }
  }

  private void returned(Frame.Returned frame) {
    PendingCall call = sent.remove(frame.id());
    if (call != null) {
      rounds.count(-1, -1);
    }
    if (call != null && frame.busy()) {
      window = sent.size();
      unsent.add(call);
    } else if (call != null) {
      client.returned(call);
    }
  }

  private void held(int callId, int millis) {
    if (sent.get(callId) instanceof PendingCall call
        && client.givesUpOnLookUp(call, this, millis)) {
      wire.send(new Frame.Recall(id, callId));
    }
  }

  private void departed(int count) {
    client.departed(count - departed);
    rounds.count(0, departed - count);
    departed = count;
  }

  /** Called now and then: offers the owner a little more, in case no answer comes to do so. */
  void widen() {
    window += 1 + window * WINDOW_GROWTH;
    if (!goesInRounds()) {
      wake();
    }
  }

  /** Whether the owner has calls whose shards are no longer its own. */
  boolean hasStrays() {
    return sent.values().stream().anyMatch(call -> !client.belongs(call, this));
  }

  /** Has its open calls hedged once they straggle, whatever else their owner has to send. */
  void hedgeAll() {
    for (PendingCall call : sent.values()) {
      if (!call.urgent) {
        call.urgent = true;
        hedge(call);
      }
    }
  }

  /** The calls that its worker has. */
  List<PendingCall> sent() {
    return sent.values();
  }

  void rerouteUnsent() {
    List<PendingCall> held = List.copyOf(unsent);
    unsent.clear();
    held.forEach(client::route);
  }

  /** Moves the calls whose shards have another owner now. Says whether any are still here. */
  boolean recallStrays() {
    rerouteUnsent();
    boolean strays = false;
    for (PendingCall call : sent.values()) {
      if (!client.belongs(call, this)) {
        wire.send(new Frame.Recall(id, call.id));
        strays = true;
      }
    }
    return strays;
  }

  /** Ends the lane, and returns its calls. */
  List<PendingCall> drain() {
    List<PendingCall> calls = sent.values();
    calls.addAll(unsent);
    rounds.count(-sent.size(), -sent.size());
    sent.clear();
    unsent.clear();
    departed(0);
    return calls;
  }
}
