package dev.lanternfish.core.model;

/** Decides which neighbouring texts of an {@code ai_agg} group share a request. */
public final class Chunking {
  public static final String SEPARATOR = "\n\n";

  private static final int CHUNK_CHARACTERS = 12_000;

  private final int fewest;
  private int texts;
  private long characters;

  /**
   * @param fewest the texts that a chunk takes however long they are
   */
  public Chunking(int fewest) {
    this.fewest = fewest;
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
