package dev.lanternfish.core.model;

/**
 * All that is asked about a text, in no provider's form. It travels to the node that makes the
 * request, so the wording that is sent is the wording that was hashed.
 *
 * @param instruction empty where the text is the whole prompt
 * @param splits whether a text that is too long for the model is asked about again, in parts or
 *     shortened
 */
public record Question(
    ModelFunction function, String instruction, AnswerShape shape, Size size, boolean splits) {
  /**
   * How long an answer may be. Gateways charge the cap against token limits whatever the answer's
   * length, so it is tight.
   *
   * @param requested whether the call named this cap, which then outranks the model's
   */
  public record Size(int tokens, double tokensPerTextByte, boolean requested) {
    public static Size upTo(int tokens) {
      return new Size(tokens, 0, false);
    }
  }
}
