package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;

/** A look-up that does something more with another's result. */
abstract class ForwardingLookup implements Lookup {
  final Lookup lookup;

  ForwardingLookup(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  public CallKey key() {
    return lookup.key();
  }

  @Override
  public boolean isOneOfMany() {
    return lookup.isOneOfMany();
  }

  @Override
  public boolean isImpatient() {
    return lookup.isImpatient();
  }

  @Override
  public boolean isWanted() {
    return lookup.isWanted();
  }

  @Override
  public boolean needsCertainty() {
    return lookup.needsCertainty();
  }

  @Override
  public boolean isIrreplaceable() {
    return lookup.isIrreplaceable();
  }

  @Override
  public boolean needsNewest(Stored stored) {
    return lookup.needsNewest(stored);
  }

  @Override
  public void maybeLost() {
    lookup.maybeLost();
  }

  @Override
  public void unknown() {
    lookup.unknown();
  }

  @Override
  public void unreadable(SqlException error) {
    lookup.unreadable(error);
  }

  @Override
  public void held() {
    lookup.held();
  }
}
