package dev.lanternfish.core.model;

import java.util.Locale;

/**
 * A named argument that shapes a question. Each that a call has follows its positional arguments as
 * two more, the name and the value, so it may differ from row to row as they may.
 */
public enum PromptArgument {
  INSTRUCTIONS,
  /** A text, or an array of them. */
  EXAMPLES,
  DESCRIPTIONS,
  MAX_TOKENS,
  SCHEMA,

  /**
   * An {@link Overflow}, which gives a text that is too long an answer. It is off, since that
   * answer is about less than the whole text, or about its parts one by one. Turn it on for long
   * threads. See journal/shorter-texts.md.
   */
  ON_OVERFLOW;

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean appliesTo(ModelFunction function) {
    return switch (this) {
      case INSTRUCTIONS, EXAMPLES, MAX_TOKENS, ON_OVERFLOW ->
          function.modelKind() == Model.Kind.CHAT;
      case DESCRIPTIONS -> function == ModelFunction.CLASSIFY || function == ModelFunction.LABELS;
      case SCHEMA -> function == ModelFunction.EXTRACT;
    };
  }
}
