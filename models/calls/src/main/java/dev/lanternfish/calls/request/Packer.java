package dev.lanternfish.calls.request;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.input.ProbeMedia;
import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Prompt;
import java.util.ArrayList;
import java.util.List;

/** Chooses the calls that go together in one of a site's requests. */
final class Packer {
  private static final int EMBEDDING_REQUEST_BYTES = 128 << 10;
  private static final int PACK_BYTES = 32 << 10;

  /** A batch takes at most this part of the tokens that a worker has for a minute. */
  private static final int GROUPS_PER_MINUTE = 4;

  private final Model model;
  private final RemoteModel remote;
  private final TokenUse tokens;
  private final CheckedPacks packs;
  private final Account account;
  private final Sender sender;
  private final SiteAttachments attachments;
  private final FusedRequests fused;
  private final CallGroup.Listener listener;

  Packer(
      Model model,
      RemoteModel remote,
      TokenUse tokens,
      CheckedPacks packs,
      Account account,
      Sender sender,
      SiteAttachments attachments,
      FusedRequests fused,
      CallGroup.Listener listener) {
    this.model = model;
    this.remote = remote;
    this.tokens = tokens;
    this.packs = packs;
    this.account = account;
    this.sender = sender;
    this.attachments = attachments;
    this.fused = fused;
    this.listener = listener;
  }

  /** The most calls in a request. */
  int groupLimit() {
    return remote.groupLimit(model);
  }

  /**
   * @param bytes how long its text must be at least
   */
  CallGroup probe(Prompt prompt, int bytes, boolean atFullCap) {
    if (attachments.probeType() instanceof MediaType type) {
      int padding = Math.max(0, bytes - ProbeText.USUAL_BYTES);
      var size =
          new Input.Size(ProbeText.USUAL_BYTES, padding, ProbeMedia.tokens(type, padding), type);
      CallGroup probe = probe(prompt, size, ProbeText.USUAL_BYTES + (long) padding, atFullCap);
      probe.attached =
          new CallGroup.Attached(
              size,
              () ->
                  new CallGroup.Content(
                      ProbeText.of(probe.nonce, ProbeText.USUAL_BYTES),
                      List.of(ProbeMedia.like(type, padding))));
      return probe;
    }
    return probeOfText(prompt, bytes, atFullCap);
  }

  CallGroup probeOfText(Prompt prompt, int bytes, boolean atFullCap) {
    int length = Math.max(bytes, ProbeText.USUAL_BYTES);
    int fullCap = prompt.fullCap(1, length);
    TokenLoad load =
        tokens
            .load(prompt, 1, length, false)
            .cappedAt(atFullCap ? fullCap : prompt.leastCap(length));
    return new CallGroup(
        List.of(), length, prompt, load, fullCap, SiteTally.Purpose.RETRY, listener);
  }

  /** It has no length, since it tests none. */
  CallGroup probeOfSight(Prompt prompt, CallGroup.Attached digits) {
    CallGroup probe = probe(prompt, digits.size(), 0, true);
    probe.attached = digits;
    probe.provesSight = true;
    return probe;
  }

  private CallGroup probe(Prompt prompt, Input.Size size, long bytes, boolean atFullCap) {
    TokenLoad full = tokens.load(prompt, size);
    TokenLoad load = atFullCap ? full : full.cappedAt(prompt.leastCap(size.asTextBytes()));
    return new CallGroup(
        List.of(), bytes, prompt, load, full.cap(), SiteTally.Purpose.RETRY, listener);
  }

  /** A call with attachments goes alone. */
  private CallGroup alone(
      Call call, CallGroup.Attached attached, Prompt prompt, SiteTally.Purpose purpose) {
    TokenLoad full = tokens.load(prompt, attached.size());
    TokenLoad load =
        full.cappedAt(call.cap.within(prompt.leastCap(attached.size().asTextBytes()), full.cap()));
    var group =
        new CallGroup(List.of(call), call.textBytes(), prompt, load, full.cap(), purpose, listener);
    group.attached = attached;
    return group;
  }

  /**
   * The first of the calls, and as many of the next as fit with it. {@code prompt} is the first's,
   * on this route.
   */
  CallGroup pack(
      Iterable<Call> waiting, int count, Prompt prompt, SiteTally.Purpose purpose, long heaviest) {
    Call first = waiting.iterator().next();
    if (first.attached != null) {
      return alone(
          first,
          new CallGroup.Attached(first.attached, () -> attachments.contentOf(first)),
          prompt,
          purpose);
    }
    if (fused.requestFor(first, purpose) instanceof CallGroup together
        && sender.weight(together.load()) <= heaviest) {
      return together;
    }
    int limit = Math.min(Math.min(groupLimit(), first.groupLimit), packs.limit(first, count));
    if (limit == 1 || mayBeCut(first)) {
      return group(List.of(first), prompt, first.textBytes(), purpose);
    }
    List<Call> calls = new ArrayList<>(Math.min(limit, count));
    long bytes = 0;
    for (Call next : waiting) {
      if (calls.size() == limit
          || (next != first && !fits(prompt, first, next, calls.size() + 1, bytes, heaviest))) {
        break;
      }
      calls.add(next);
      bytes += next.textBytes();
    }
    CallGroup group = group(calls, prompt, bytes, purpose);
    group.check = calls.size() > 1 ? packs.check(first.prompt) : null;
    return group;
  }

  private boolean fits(
      Prompt prompt, Call first, Call next, int rows, long bytesBefore, long heaviest) {
    long bytes = bytesBefore + next.textBytes();
    return bytes <= mostBytes()
        && !mayBeCut(next)
        && next.groupLimit == first.groupLimit
        && next.cap.mayBeLearned() == first.cap.mayBeLearned()
        && (next.prompt == first.prompt || next.prompt.question().equals(first.prompt.question()))
        && sender.weight(tokens.load(prompt, rows, bytes, mayCut(first)))
            <= heaviest / GROUPS_PER_MINUTE;
  }

  private boolean mayBeCut(Call call) {
    return remote.mayBeCut(call.prompt, call.textBytes());
  }

  /** A pack's texts share one context. Each text to embed has its own. */
  int mostBytes() {
    if (model.kind() == Model.Kind.EMBEDDING) {
      return EMBEDDING_REQUEST_BYTES;
    }
    return model.maxInputBytes() > 0 ? Math.min(model.maxInputBytes(), PACK_BYTES) : PACK_BYTES;
  }

  private CallGroup group(List<Call> calls, Prompt prompt, long bytes, SiteTally.Purpose purpose) {
    Call first = calls.getFirst();
    TokenLoad load = tokens.load(prompt, calls.size(), bytes, mayCut(first));
    int fullCap = prompt.fullCap(calls.size(), bytes);
    if (calls.size() == 1) {
      load = load.cappedAt(first.cap.within(prompt.leastCap(bytes), fullCap));
    }
    return new CallGroup(calls, bytes, prompt, load, fullCap, purpose, listener);
  }

  /** Under a LIMIT every request counts, so none is risked on a small cap. */
  private boolean mayCut(Call call) {
    return call.cap.mayBeLearned() && !account.isUnderLimit();
  }
}
