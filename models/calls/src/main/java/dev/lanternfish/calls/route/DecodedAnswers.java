package dev.lanternfish.calls.route;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Confidence;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one site's answers. Where they are few, as labels are, rows share one object for each. It
 * lives on the loop.
 */
final class DecodedAnswers {
  private static final int SLOT_BITS = 8;
  private static final int LONGEST_BYTES = 64;

  private record Decoded(AnswerShape shape, byte[] stored, Answer answer) {}

  /** Each value has one slot, and the newest wins it. */
  private final @Nullable Decoded[] slots = new Decoded[1 << SLOT_BITS];

  @SuppressWarnings("ReferenceEquality") // An equal shape only decodes the value again.
  Answer of(AnswerShape shape, byte[] stored) {
    if (!shape.hasFewValues() || stored.length > LONGEST_BYTES) {
      return decode(shape, stored);
    }
    int slot = Arrays.hashCode(stored) * 0x9E3779B9 >>> (Integer.SIZE - SLOT_BITS);
    Decoded known = slots[slot];
    if (known == null || known.shape != shape || !Arrays.equals(known.stored, stored)) {
      known = new Decoded(shape, stored, decode(shape, stored));
      slots[slot] = known;
    }
    return known.answer;
  }

  private static Answer decode(AnswerShape shape, byte[] stored) {
    return new Answer.Value(Confidence.decode(shape, stored));
  }
}
