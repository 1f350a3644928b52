package dev.lanternfish.core.model;

import java.util.List;

/** Decides which neighbouring texts of an {@code ai_agg} group share a request. */
public final class Chunking {
  public static final String SEPARATOR = "\n\n";

  private static final int CHUNK_CHARACTERS = 12_000;
  private static final int SHORTEST_PIECE = 256;

  private final int fewest;
  private int texts;
  private long characters;

  /**
   * @param fewest the texts that a chunk takes however long they are
   */
  public Chunking(int fewest) {
    this.fewest = fewest;
  }

  /**
   * Gateways have many words for a text that is too long, and most are not known. A text that was
   * answered in parts is stored only in parts.
   */
  public static boolean halvingMayHelp(Answer.Reason reason) {
    return switch (reason) {
      case INPUT_TOO_LONG, INVALID_INPUT, NOT_STORED -> true;
      case FILTERED, REFUSED, CUT_OFF, OFF_SCHEMA, ATTEMPTS_USED_UP, DEFERRED, FILE_CHANGED ->
          false;
    };
  }

  /** Whether there is nothing to ask about. A NULL stands for a part whose call failed. */
  public static boolean areAllBlank(List<?> texts) {
    return texts.stream().allMatch(each -> each instanceof String text && text.isBlank());
  }

  public static boolean canBeHalved(String text) {
    return text.length() >= 2 * SHORTEST_PIECE;
  }

  /** Adds the next text, and says whether it ends the chunk before it. */
  public boolean breaksBefore(String text) {
    boolean breaks = texts >= fewest && characters + text.length() > CHUNK_CHARACTERS;
    if (breaks) {
      texts = 0;
      characters = 0;
    }
    texts++;
    characters += text.length() + SEPARATOR.length();
    return breaks;
  }
}
