package dev.lanternfish.calls.owner;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.gateway.provider.Result;
import org.jspecify.annotations.Nullable;

/** An ask that came without its text. It can make no request, so it needs no flight. */
record Peek(Inlet inlet, int id, Site site, CallKey key) implements AnswerStore.Lookup {
  static final int BYTES = 192;

  /** Only a statement that has had many answers peeks. */
  @Override
  public boolean isOneOfMany() {
    return true;
  }

  @Override
  public void found(@Nullable Stored stored) {
    if (!site.tenant.endPeek()) {
      inlet.send(new Frame.Returned(inlet.lane, id, true));
    } else if (stored != null && site.reuse(stored) instanceof Frame.Source source) {
      site.tally.answered(source);
      inlet.send(new Frame.Answered(inlet.lane, id, source, 0, new Result.Value(stored.value())));
    } else {
      inlet.send(new Frame.Returned(inlet.lane, id, false));
    }
  }
}
