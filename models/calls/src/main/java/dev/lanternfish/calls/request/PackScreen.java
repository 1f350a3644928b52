package dev.lanternfish.calls.request;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.gateway.provider.Result;
import java.util.BitSet;
import java.util.List;

/**
 * Compares a pack's values with its texts. It is made on the loop, and may then pass to another
 * thread and back, so that the loop finds the work done.
 */
final class PackScreen {
  private final List<byte[]> texts;
  private List<Result> screened = List.of();
  private BitSet suspects = new BitSet();

  /** A call that another request has answered has no text any more. */
  PackScreen(List<Call> calls) {
    texts =
        calls.stream()
            .map(call -> call.state == Call.State.SENT ? call.text() : new byte[0])
            .toList();
  }

  static List<byte[]> bytesOf(List<Result> ofPack) {
    return Lists.transform(ofPack, each -> ((Result.Value) each).bytes());
  }

  /** The positions of the values that seem to be about another row's text. */
  @CanIgnoreReturnValue
  BitSet suspects(List<Result> values) {
    if (!values.equals(screened)) {
      suspects = new WordOverlap(bytesOf(values), texts).suspects();
      screened = values;
    }
    return suspects;
  }
}
