package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.send.Request;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.Attachment;
import dev.lanternfish.core.model.Tier;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls of one request. A probe has none, and a text that no row can be blamed for. */
final class CallGroup extends Chain.Element<CallGroup> implements Request, Call.Carrier {
  /** The site that looks after it. */
  interface Listener {
    void sent(CallGroup group, long now);

    /** If so, it will end the request again, or abort it. */
    boolean holdsBack(CallGroup group, Outcome outcome, long now);

    void ended(CallGroup group, Outcome outcome, long now);

    void lost(CallGroup group, String cause, long now);

    void aborted(CallGroup group);

    boolean isShutOut(long now);

    CacheKeys.Key cacheKey(Prompt prompt);
  }

  /** The text and attachments of a request's only input. */
  record Content(byte[] text, List<Attachment> attachments) {}

  /**
   * @param content may read the disk
   */
  record Attached(Input.Size size, Supplier<Content> content) {}

  final List<Call> calls;

  /** All that it answers. In a fused request, {@link #calls} has only the one that sent it. */
  List<Call> parts;

  final long textBytes;
  final int fullCap;

  /** Null unless it carries attachments. */
  @Nullable Attached attached;

  /** Null unless it is a chat request of several rows. */
  @Nullable PackCheck check;

  /** Sets a probe's text apart from all others, so that no cache can answer it. */
  long nonce;

  /** Whether it is a probe of a {@link SightProof}. */
  boolean provesSight;

  /** Whether it is a probe of a {@link CutCheck}. */
  boolean measuresContext;

  /** Whether it is one of the few probes that a budget does not count. */
  boolean isFree;

  /** Whether it is such a probe, and goes though the budget is spent, since paid replies wait. */
  boolean freesReplies;

  long sentAt;
  long number;
  boolean flex;
  private final Prompt prompt;
  private final TokenLoad load;
  private final SiteTally.Purpose purpose;
  private Evidence.@Nullable Period sentIn;
  private FailedRun.@Nullable Period askedIn;
  private @Nullable Silence silence;
  private Listener listener;
  private CacheKeys.@Nullable Key cacheKey;
  private @Nullable Handle handle;
  private @Nullable PackScreen screen;
  private int needed;
  private boolean inherited;
  private boolean heldBack;

  CallGroup(
      List<Call> calls,
      long textBytes,
      Prompt prompt,
      TokenLoad load,
      int fullCap,
      SiteTally.Purpose purpose,
      Listener listener) {
    this.calls = calls;
    parts = calls;
    this.textBytes = textBytes;
    this.prompt = prompt;
    this.load = load;
    this.fullCap = fullCap;
    this.purpose = purpose;
    this.listener = listener;
  }

  boolean isProbe() {
    return calls.isEmpty();
  }

  boolean isFused() {
    return parts.size() > calls.size();
  }

  /** Whether its calls are those of a statement that has ended. */
  boolean isInherited() {
    return inherited;
  }

  int leastCap() {
    return prompt.leastCap(attached == null ? textBytes : attached.size().asTextBytes());
  }

  boolean hasLowerCap() {
    return load.cap() < fullCap;
  }

  Evidence.Period sentIn() {
    return requireNonNull(sentIn);
  }

  FailedRun.Period askedIn() {
    return requireNonNull(askedIn);
  }

  /** Of the route that it left on, which an heir may not have. */
  Silence silence() {
    return requireNonNull(silence);
  }

  void leaves(long number, Evidence.Period period, FailedRun.Period askedIn, Silence silence) {
    this.askedIn = askedIn;
    this.silence = silence;
    this.number = number;
    sentIn = period;
  }

  @Override
  public Prompt prompt() {
    return prompt;
  }

  @Override
  public TokenLoad load() {
    return load;
  }

  @Override
  public SiteTally.Purpose purpose() {
    return purpose;
  }

  @Override
  public boolean isFlex() {
    return flex;
  }

  @Override
  public boolean isBudgeted() {
    return !isFree;
  }

  @Override
  public boolean needsBudgetLeft() {
    return !freesReplies;
  }

  @Override
  public boolean isOptional() {
    return !isProbe() && calls.getFirst().state == Call.State.SENT;
  }

  /** One that keeps losing its connection may be what breaks it. */
  @Override
  public boolean isIsolated() {
    return !isProbe() && calls.getFirst().lostConnections >= 2;
  }

  @Override
  public boolean isExclusive() {
    return calls.size() == 1 && calls.getFirst().crowdedOut;
  }

  @Override
  public boolean isShutOut(long now) {
    return listener.isShutOut(now);
  }

  @Override
  public int calls() {
    return calls.size();
  }

  @Override
  public Prompt.Encoded encode() {
    Tier tier = flex ? Tier.FLEX : Tier.STANDARD;
    // Probes have no key, so a row that is on trial against them must have none.
    if (attached == null
        && !isProbe()
        && prompt.takesCacheKey()
        && calls.stream().allMatch(call -> call.askedIn == null)) {
      cacheKey = listener.cacheKey(prompt);
      return prompt.encode(texts(), load.cap(), tier, cacheKey.name);
    }
    if (attached == null) {
      return isProbe()
          ? prompt.encodeProbe(
              measuresContext
                  ? ProbeText.uncachable(nonce, textBytes)
                  : ProbeText.of(nonce, textBytes),
              load.cap())
          : prompt.encode(texts(), load.cap(), tier);
    }
    Content content = attached.content().get();
    return prompt.encode(
        content.text(), content.attachments(), load.likelyInput(), load.cap(), tier);
  }

  private List<byte[]> texts() {
    List<byte[]> texts = new ArrayList<>(calls.size());
    calls.forEach(call -> texts.add(call.text()));
    return texts;
  }

  @Override
  public void sent(Handle handle, long now) {
    this.handle = handle;
    sentAt = now;
    needed = parts.size();
    listener.sent(this, now);
    for (Call call : parts) {
      call.ownRequests++;
      call.inFlexTier = flex;
      call.departed(this, now);
    }
  }

  @Override
  public Consumer<List<Result>> packCheck() {
    if (check != null && !inherited && !prompt.question().shape().hasFewValues()) {
      try {
        PackScreen ahead = new PackScreen(calls);
        screen = ahead;
        return ahead::suspects;
      } catch (SqlException diskFailed) {
        // The loop tries again, and then fails the statement.
      }
    }
    return _ -> {};
  }

  /** The rows of a pack of prose whose values seem to be about another's text. */
  BitSet suspects(List<Result> values) {
    PackScreen ready = screen == null ? new PackScreen(calls) : screen;
    screen = null;
    return ready.suspects(values);
  }

  @Override
  public void ended(Outcome outcome, long now) {
    handle = null;
    if (cacheKey != null && outcome instanceof Outcome.Answered) {
      cacheKey.answered();
    }
    heldBack = listener.holdsBack(this, outcome, now);
    if (!heldBack) {
      end(() -> listener.ended(this, outcome, now));
    }
  }

  @Override
  public void lost(String cause, long now) {
    end(() -> listener.lost(this, cause, now));
  }

  @Override
  public void release() {
    if (--needed == 0) {
      abort();
    }
  }

  void abort() {
    if (handle != null) {
      handle.abort();
      end(() -> listener.aborted(this));
    } else if (heldBack) {
      end(() -> listener.aborted(this));
    }
  }

  void passTo(Listener heir, Account account, SiteTally site) {
    listener = heir;
    inherited = true;
    requireNonNull(handle).passTo(account, site);
  }

  /** Last to first, so that calls which go back to the head of their queues keep their order. */
  private void end(Runnable verdict) {
    handle = null;
    heldBack = false;
    parts.forEach(call -> call.ownRequests--);
    verdict.run();
    for (int i = parts.size() - 1; i >= 0; i--) {
      parts.get(i).cameBack(this);
    }
  }
}
