package dev.lanternfish.exec.call;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.type.Floats;
import io.airlift.slice.Slice;
import java.util.List;

/** The bytes to set aside for one call site's answer before asking. */
final class AnswerReservation {
  private static final int BYTES_PER_TOKEN = 4;
  private static final int OBJECT_BYTES = 48;
  private static final int GUESSED_TEXT_BYTES = 1 << 10;
  private static final int GUESSED_LABEL_BYTES = 128;
  private static final int NUMBER_BYTES = Float.BYTES;
  private static final int BOXED_ELEMENT_BYTES = 24;

  /** After this many answers, their sizes are a better guide than the cap. */
  private static final int ENOUGH_ANSWERS = 64;

  private final long capBytes;
  private long answers;
  private long answerBytes;

  AnswerReservation(CallSite site) {
    capBytes =
        switch (site.function()) {
          case EMBED -> 1536 * NUMBER_BYTES;
          case CLASSIFY, SENTIMENT, FILTER, SCORE -> GUESSED_LABEL_BYTES;
          default ->
              Math.max(GUESSED_TEXT_BYTES, (long) site.model().maxOutputTokens() * BYTES_PER_TOKEN);
        };
  }

  long bytes() {
    return answers < ENOUGH_ANSWERS ? capBytes : 2 * answerBytes / answers;
  }

  void observe(long bytes) {
    answers++;
    answerBytes += bytes;
  }

  /** Roughly the heap that an argument or an answer takes. */
  static long sizeOf(Object value) {
    return switch (value) {
      case Slice bytes -> OBJECT_BYTES + bytes.length();
      case String text -> OBJECT_BYTES + text.length();
      case Floats vector -> OBJECT_BYTES + (long) vector.size() * NUMBER_BYTES;
      case List<?> list -> {
        long bytes = OBJECT_BYTES;
        for (Object element : list) {
          bytes += element instanceof String ? sizeOf(element) : BOXED_ELEMENT_BYTES;
        }
        yield bytes;
      }
      default -> BOXED_ELEMENT_BYTES;
    };
  }
}
