package dev.lanternfish.core.model;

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

  /** Gateways have many words for a text that is too long, and most are not known. */
  public static boolean halvingMayHelp(Answer.Reason reason) {
    return reason == Answer.Reason.INPUT_TOO_LONG || reason == Answer.Reason.INVALID_INPUT;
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
