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
   * 'split' summarizes a text that is too long for the model, in parts. It is off, since it makes
   * more calls and gives a summary of summaries. Turn it on for long threads. Its gain was not
   * measured, and it has no journal entry.
   */
  ON_OVERFLOW;

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public boolean appliesTo(ModelFunction function) {
    return switch (this) {
      case INSTRUCTIONS, EXAMPLES, MAX_TOKENS -> function.modelKind() == Model.Kind.CHAT;
      case DESCRIPTIONS -> function == ModelFunction.CLASSIFY || function == ModelFunction.LABELS;
      case ON_OVERFLOW -> function == ModelFunction.SUMMARIZE;
      case SCHEMA -> function == ModelFunction.EXTRACT;
    };
  }
}
