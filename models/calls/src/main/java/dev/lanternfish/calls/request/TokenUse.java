package dev.lanternfish.calls.request;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.send.TokenLoad;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.Arrays;

/**
 * Sizes one site's requests from the usage that its replies reported. Where the output cap counts
 * against a token limit, it learns a cap that nearly all answers fit in.
 */
final class TokenUse {
  private static final double NEWEST = 1.0 / 32;

  /** With so many samples, the next answer is longer than all of them once in as many times. */
  private static final int SAMPLES_TO_LEARN = 64;

  private static final int SAMPLES_REMEMBERED = 8192;
  private static final int ANSWERS_PER_CUT_OFF = 200;

  /** Answers are counted by the part of the full cap that they took, in steps of this ratio. */
  private static final double STEP = 1.08;

  private static final int STEPS = 128;
  private static final int SPARE_TOKENS = 4;

  /** A request that is abandoned before any answer has been seen still costs something. */
  private static final int CAPS_PER_UNKNOWN_ANSWER = 8;

  /** The most for an attachment is over 30 times the usual, and depends mainly on the model. */
  private static final int TIMES_LIKELY_ATTACHMENT = 4;

  private final Model model;
  private final RemoteModel.Habits habits;
  private final int[] answersByStep = new int[STEPS];
  private final boolean mayLearnCap;
  private int answers;
  private long samples;
  private double density;
  private double outputPerRow;
  private double capShare = 1;

  TokenUse(Model model, RemoteModel.Habits habits) {
    this.model = model;
    this.habits = habits;
    density = habits.density;
    outputPerRow = habits.outputPerRow;
    Quota quota = model.gateway().quota();
    // Asking again after a cut-off would bias samples towards short answers.
    mayLearnCap =
        quota.tokensPerMinute() != Quota.NONE
            && quota.tokenCounting() != Quota.TokenCounting.PROMPT
            && model.temperature() instanceof Double temperature
            && temperature == 0;
  }

  boolean hasSamples() {
    return samples > 0;
  }

  TokenLoad load(Prompt prompt, int rows, long textBytes, boolean mayCut) {
    return load(prompt, rows, textBytes, prompt.mostInputTokens(rows, textBytes), 0, mayCut);
  }

  /** For one input with attachments. Those cost too much to risk asking twice under a small cap. */
  TokenLoad load(Prompt prompt, Input.Size size) {
    return load(
        prompt,
        1,
        size.asTextBytes(),
        prompt.mostInputTokens(1, size.textBytes()),
        size.tokens().most(),
        false);
  }

  private TokenLoad load(
      Prompt prompt, int rows, long textBytes, long mostText, long mostAttached, boolean mayCut) {
    long most = mostText + mostAttached;
    long nominal = prompt.inputTokens(rows, textBytes);
    long likely = Math.min(most, (long) Math.ceil(nominal * density));
    long dense = Math.min(most, mostText + TIMES_LIKELY_ATTACHMENT * likely);
    int cap = prompt.fullCap(rows, textBytes);
    long output =
        Double.isNaN(outputPerRow)
            ? cap / CAPS_PER_UNKNOWN_ANSWER
            : Math.min(cap, Math.round(outputPerRow * rows));
    TokenLoad full = new TokenLoad(nominal, likely, dense, most, output, cap);
    if (!mayCut || capShare == 1 || !full.isBoundByTokens(model.gateway().quota())) {
      return full;
    }
    int learned = Math.min(cap, (int) Math.ceil(cap * capShare) + SPARE_TOKENS);
    return new TokenLoad(nominal, likely, dense, most, Math.min(output, learned), learned);
  }

  /** A reply that a learned cap cut off is left out: the one that follows tells its length. */
  void observe(TokenLoad load, int rows, int fullCap, TokenUsage usage) {
    double weight = Math.max(NEWEST, 1.0 / ++samples);
    double output = (double) usage.outputTokens() / rows;
    outputPerRow = samples == 1 ? output : outputPerRow + (output - outputPerRow) * weight;
    habits.outputPerRow = outputPerRow;
    if (!usage.reported()) {
      return;
    }
    density += ((double) usage.inputTokens() / Math.max(1, load.nominalInput()) - density) * weight;
    habits.density = density;
    if (mayLearnCap && fullCap > 0) {
      double times = fullCap / (usage.outputTokens() + 1.0);
      answersByStep[Math.clamp((long) (Math.log(times) / Math.log(STEP)), 0, STEPS - 1)]++;
      if (++answers >= SAMPLES_TO_LEARN) {
        learnCap();
      }
    }
  }

  private void learnCap() {
    int step = 0;
    int longer = answersByStep[0];
    while (longer <= answers / ANSWERS_PER_CUT_OFF) {
      longer += answersByStep[++step];
    }
    capShare = Math.min(1, Math.pow(STEP, 1 - step));
    if (answers >= SAMPLES_REMEMBERED) {
      Arrays.setAll(answersByStep, i -> answersByStep[i] / 2);
      answers = Arrays.stream(answersByStep).sum();
    }
  }
}
