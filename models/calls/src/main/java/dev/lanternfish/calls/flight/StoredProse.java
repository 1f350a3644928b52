package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.input.Input;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.ThoughtEnd;
import java.util.List;

/**
 * Holds stored prose to the model's present {@code thought_end}, which is no part of its key. What
 * would fail as a live reply's answer counts as missing.
 */
final class StoredProse {
  private StoredProse() {}

  /** Whether it passes whatever its input was. Most do, so a look-up seldom needs the input. */
  static boolean passes(Model model, Question question, Stored stored) {
    return passes(model, question, stored, List.of());
  }

  /**
   * @param input a text, or an encoded {@link Input}
   */
  static boolean passes(Model model, Question question, Stored stored, byte[] input) {
    byte[] text = Input.decode(input) instanceof Input.Usable attached ? attached.text() : input;
    return passes(model, question, stored, List.of(text));
  }

  private static boolean passes(Model model, Question question, Stored stored, List<byte[]> texts) {
    // A random answer cannot be bought again.
    if (model.kind() != Model.Kind.CHAT
        || !model.reuseAnswers()
        || !(question.shape() instanceof AnswerShape.Text prose)) {
      return true;
    }
    String answer = (String) prose.decode(stored.value());
    // Any route may have bought it.
    return model.pool().routes().stream()
        .anyMatch(route -> ThoughtEnd.of(model.via(route), question, texts).admits(answer));
  }
}
