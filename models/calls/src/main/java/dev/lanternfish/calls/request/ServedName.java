package dev.lanternfish.calls.request;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.gateway.provider.Signature;
import org.jspecify.annotations.Nullable;

/**
 * What one gateway calls a chat model in its replies, as far as this worker has seen. Once that is
 * known, a reply under any other name is a stand-in's, however many there are.
 */
public final class ServedName {
  final UnclaimedReplies unclaimed = new UnclaimedReplies();

  private boolean usesOwnName;
  private boolean batchesUseOwnName;
  private boolean hasGoneUnnamed;
  private @Nullable String agreed;

  /** A gateway that answers under the model's own name has no other for it. */
  void observe(Signature reply, Model model) {
    hasGoneUnnamed |= reply.name().isEmpty();
    usesOwnName = usesOwnName || (!reply.countsNothing() && reply.names(model));
  }

  /**
   * Whether a batch's replies under that name are the model's. They teach nothing about live ones,
   * since another deployment may have written them.
   *
   * @param agreed whether the batch has settled on that name
   */
  public boolean admitsBatch(String name, boolean agreed, Model model) {
    var signature = new Signature(name, false);
    batchesUseOwnName |= agreed && (name.isEmpty() || signature.names(model));
    return admits(signature, model) || (agreed && isOpen(model) && !batchesUseOwnName);
  }

  /** Whether the reply is known to be the model's. One that names no model is taken to be. */
  boolean admits(Signature reply, Model model) {
    if (reply.name().isEmpty()) {
      return true;
    }
    boolean hasOtherName = learned(model) != null;
    // A guardrail in front of such a gateway can only echo the name that it was asked for.
    return reply.names(model)
        ? !(hasOtherName && reply.countsNothing())
        : hasOtherName && reply.stem().equals(agreed);
  }

  /** Whether a name on which replies agree may yet be taken for the model's. */
  boolean isOpen(Model model) {
    return !usesOwnName && model.servedAs().isEmpty() && agreed == null;
  }

  boolean hasGoneUnnamed() {
    return hasGoneUnnamed;
  }

  /** The {@link Signature#stem} on which probes have agreed, if that counts. */
  @Nullable String learned(Model model) {
    return !usesOwnName && model.servedAs().isEmpty() ? agreed : null;
  }

  void agree(String stem) {
    agreed = stem;
  }
}
