package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.wire.Chain;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Result;
import org.jspecify.annotations.Nullable;

/** One ask. It hears one of the last two, unless it leaves first. */
abstract class Waiter extends Chain.Element<Waiter> {
  /** It is in no queue for a permit: a request has left, perhaps before it came, or it is held. */
  abstract void departed();

  abstract @Nullable OutcomeTable table();

  abstract void answer(Result result, Frame.Source source);

  /** It must be asked again: with its text, or of another owner. */
  abstract void giveBack();
}
