package dev.lanternfish.calls.answers;

import org.jspecify.annotations.Nullable;

/** A look-up that has found an answer, and goes on in case there is a newer one. */
final class NewerOf extends ForwardingLookup {
  private final Stored own;

  NewerOf(Lookup lookup, Stored own) {
    super(lookup);
    this.own = own;
  }

  @Override
  public void found(@Nullable Stored other) {
    lookup.found(own.orNewer(other));
  }

  @Override
  public void lost(long newestMillis) {
    if (own.storedAtMillis() < newestMillis) {
      lookup.lost(newestMillis);
    } else {
      lookup.found(own);
    }
  }
}
