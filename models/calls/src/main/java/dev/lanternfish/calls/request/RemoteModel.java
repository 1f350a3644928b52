package dev.lanternfish.calls.request;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.Providers;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Provider;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What this owner has learned about one model behind one gateway. It outlives statements. */
public final class RemoteModel {
  private static final int REMEMBERED_QUESTIONS = 100;
  private static final double NEWEST = 1.0 / 16;
  private static final int SPLITS_TO_LEARN = 3;

  final RefusalRun refusals = new RefusalRun();
  final Silence silence = new Silence();

  /** What one proof of sight is about. Parameters can choose the provider behind a router. */
  record Sight(Gateway endpoint, String parameters, Medium medium) {}

  /** When each proof runs out. */
  final Map<Sight, Long> provenUntil = new HashMap<>();

  private final Provider provider = Providers.create();
  private final Map<List<Object>, Habits> habits = new HashMap<>();
  private final Map<List<Object>, PackCheck> packChecks =
      CacheBuilder.newBuilder()
          .maximumSize(REMEMBERED_QUESTIONS)
          .<List<Object>, PackCheck>build()
          .asMap();
  private final Map<List<Object>, ServedName> servedNames = new HashMap<>();
  private final Map<Question, CacheKeys> cacheKeys =
      CacheBuilder.newBuilder()
          .maximumSize(REMEMBERED_QUESTIONS)
          .<Question, CacheKeys>build()
          .asMap();
  private int longestUnchecked;
  private int embeddingInputs = 256;
  private int largestAnswered;
  private int tooLarge;

  /** Running means for one function, from which a new call site starts. */
  static final class Habits {
    /** Reported prompt tokens over nominal ones. */
    double density = 1;

    double outputPerRow = Double.NaN;

    private double logNanos;

    void took(long nanos) {
      double log = Math.log1p((double) nanos);
      logNanos = logNanos == 0 ? log : logNanos + (log - logNanos) * NEWEST;
    }

    /** Zero until a request has been timed. */
    long usualNanos() {
      return (long) Math.expm1(logNanos);
    }
  }

  Prompt prompt(Model model, Question question) {
    return provider.prompt(model, question);
  }

  CacheKeys cacheKeys(Question question, RandomGenerator random) {
    return cacheKeys.computeIfAbsent(question, _ -> new CacheKeys(random.nextLong()));
  }

  /** It starts afresh with the model's answers, which is how to accept a change of model. */
  public ServedName servedName(Model model) {
    long generation = (model.common() == null ? model : model.inCommon()).cacheGeneration();
    return servedNames.computeIfAbsent(
        List.of(model.pool().id(), generation, model.parameters()), _ -> new ServedName());
  }

  /**
   * Whether a text to embed must go alone, since other texts' tokens would hide that it was cut.
   */
  boolean mayBeCut(Prompt prompt, int bytes) {
    return bytes > longestUnchecked && bytes > prompt.longestUnchecked();
  }

  void embeddedAlone(Prompt prompt, byte[] text, TokenUsage usage) {
    longestUnchecked = Math.max(longestUnchecked, prompt.longestUnchecked(text, usage));
  }

  Habits habits(CallSite site) {
    return habits.computeIfAbsent(List.of(site.function(), site.attachments()), _ -> new Habits());
  }

  /** The check of the largest size that has not been rejected. */
  PackCheck packCheck(Model model, Question question) {
    return packChecks.compute(
        List.of(
            model.name(), model.cacheGeneration(), model.packRows(), model.parameters(), question),
        (_, check) ->
            check == null
                ? new PackCheck(model.packRows())
                : check.isRejected() ? new PackCheck(check.size / 2) : check);
  }

  int groupLimit(Model model) {
    return model.kind() == Model.Kind.EMBEDDING ? embeddingInputs : Math.max(1, model.packRows());
  }

  /** A batch that was refused for no stated reason, until its inputs are answered in parts. */
  final class Split {
    private final int size;
    private int unanswered;

    Split(int size) {
      this.size = size;
      unanswered = size;
    }

    /** If none of them was bad, and no batch so large has worked, it was too large. */
    void answered() {
      if (--unanswered == 0 && size > largestAnswered && ++tooLarge >= SPLITS_TO_LEARN) {
        tooLarge = 0;
        refusedInputs(size, 0);
      }
    }
  }

  void answeredInputs(int count) {
    largestAnswered = Math.max(largestAnswered, count);
  }

  /** {@code stated} is the limit that the gateway named, or 0. */
  void refusedInputs(int count, int stated) {
    embeddingInputs =
        Math.clamp(stated > 0 && stated < count ? stated : count / 2, 1, embeddingInputs);
  }
}
