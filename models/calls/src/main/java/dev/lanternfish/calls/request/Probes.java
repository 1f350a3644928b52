package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Words one site's probes. A probe that is refused for its own wording would pass for a gateway
 * that refuses everything, so each refusal changes what may have caused it.
 */
final class Probes {
  private final Model model;
  private final RemoteModel remote;
  private final Packer packer;
  private final RandomGenerator random;
  private @Nullable Prompt latest;

  /** Arguments that vary by row can be what is refused, so a prompt that has an answer is best. */
  private @Nullable Prompt working;

  private @Nullable Prompt neutral;

  /** The full cap may be more than the model takes, and the least too little to reason in. */
  private boolean atFullCap = true;

  Probes(Model model, RemoteModel remote, Packer packer, RandomGenerator random) {
    this.model = model;
    this.remote = remote;
    this.packer = packer;
    this.random = random;
  }

  /** The prompt for a call. Its question is nearly always that of the call before. */
  Prompt promptOf(Question question) {
    if (latest == null || !latest.question().equals(question)) {
      latest = remote.prompt(model, question);
    }
    return latest;
  }

  /** The prompt that stands for the site. */
  Prompt sitePrompt() {
    return requireNonNull(working == null ? latest : working);
  }

  void hasAnswer(Question question) {
    if (working == null || !working.question().equals(question)) {
      working = promptOf(question);
    }
  }

  /**
   * @param bytes how long its text must be at least
   * @param ownQuestion whether it tests the site's question, and not only the gateway
   */
  CallGroup next(int bytes, boolean ownQuestion) {
    Prompt prompt = neutral == null || working != null || ownQuestion ? sitePrompt() : neutral;
    return withNonce(packer.probe(prompt, bytes, atFullCap));
  }

  /** One of exactly that length, under the cap that rows begin with. */
  CallGroup likeARow(int bytes) {
    return withNonce(packer.probe(sitePrompt(), bytes, true));
  }

  /** One for a {@link CutCheck}. */
  CallGroup uncachable(int bytes) {
    CallGroup probe = withNonce(packer.probeOfText(sitePrompt(), bytes, false));
    probe.measuresContext = true;
    return probe;
  }

  private CallGroup withNonce(CallGroup probe) {
    probe.nonce = random.nextLong();
    return probe;
  }

  void ended(CallGroup group, Outcome outcome) {
    if (outcome instanceof Outcome.Answered && group.prompt() != neutral) {
      working = group.prompt();
    }
    if (!group.isProbe()) {
      return;
    }
    if (outcome instanceof Outcome.BadInput || outcome instanceof Outcome.Unexplained) {
      atFullCap = group.hasLowerCap();
    }
    Question refused = group.prompt().question();
    if (outcome instanceof Outcome.BadInput
        && neutral == null
        && !refused.instruction().isEmpty()) {
      neutral =
          remote.prompt(
              model,
              new Question(refused.function(), "", new AnswerShape.Text(), refused.size(), false));
    }
  }
}
