package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.wire.CallKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An owner's flights. A view's keys differ from the model's common ones, so its flight cannot be
 * joined by a query's. The later of the two waits for the other, and then finds its answer stored.
 */
final class FlightTable {
  /** False for the calls of late owners, whose answers are neither looked up nor stored. */
  final boolean stores;

  final Map<CallKey, Flight> byKey = new HashMap<>();

  /** The views' flights that are buying, by their keys on the common namespace. */
  final Map<CallKey, Flight> ofViews = new HashMap<>();

  FlightTable(boolean stores) {
    this.stores = stores;
  }

  /** Another flight that is about to store an answer under this common key. */
  @Nullable Flight buyerOf(CallKey common, Flight asking) {
    return twinOf(common, asking) instanceof Flight other
            && other.isSubmitted()
            && other.isWorthAwaiting()
        ? other
        : null;
  }

  /** Another flight for the same input, on another namespace. */
  @Nullable Flight twinOf(CallKey common, Flight asking) {
    Flight view = ofViews.isEmpty() ? null : ofViews.get(common);
    if (view != null && view != asking) {
      return view;
    }
    return !asking.isOver() && common.equals(asking.key()) ? null : byKey.get(common);
  }
}
