package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.input.ProbeMedia;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import dev.lanternfish.gateway.provider.TokenUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gateway that drops pictures or PDFs, and answers about the text alone. One bill proves
 * nothing, since some gateways count only text, and others add a long template. So values are held
 * while the model is asked about one file, another, and none. The statement fails if no answer or
 * bill differs. Under a LIMIT or a budget, only a bill that lacks the file is worth the probes.
 */
final class SightCheck {
  private static final long TRUSTED_FOR = MINUTES.toNanos(10);
  private static final long PAUSE_AFTER_A_FAULT = SECONDS.toNanos(1);
  private static final long ROUTINE_PATIENCE = SECONDS.toNanos(15);
  private static final int MOST_FAULTS = 5;
  private static final int LEAST_FILE_TOKENS = 32;
  private static final byte[] TEXT =
      ("One file should be attached to this message. It is a picture, or a document of one page."
              + " Read it, and reply with the word that is printed on it. If no file is"
              + " attached, reply with the word NONE, and if you cannot make it out, with BLURRED."
              + " Do not guess, and do not explain. Reply with one word, in capital letters.")
          .getBytes(UTF_8);

  /**
   * @param routine whether its bill gave no cause for doubt
   */
  private record Held(MediaType family, boolean routine, Runnable accept) {}

  private record Sight(String answer, TokenUsage usage) {
    boolean says(String word) {
      return Pattern.compile("(?i)\\b" + word + "\\b").matcher(answer).find();
    }

    boolean deniesFile() {
      return says("NONE");
    }

    boolean differsFrom(Sight other) {
      return !(answer.equals(other.answer) || (deniesFile() && other.deniesFile()))
          || (usage.reported()
              && Math.abs(usage.inputTokens() - other.usage.inputTokens()) >= LEAST_FILE_TOKENS);
    }
  }

  private final Model model;
  private final RemoteModel remote;
  private final Packer packer;
  private final SharedSite site;
  private final SequencedMap<Call, Held> held = new LinkedHashMap<>();
  private @Nullable CallGroup probe;
  private boolean open;
  private boolean faulted;
  private int faultsAmongAnswers;

  /** Whether that tier has answered the held rows, and every probe since. */
  private boolean flexWorks;

  private long notBefore = Long.MIN_VALUE;
  private long unansweredSince = Long.MAX_VALUE;
  private long skipRoutineAt = Long.MAX_VALUE;
  private MediaType tested = MediaType.PNG;

  /** Whether the probes began before any bill lacked its file, and so cannot clear one. */
  private boolean routine;

  /** The replies so far: about one file, another, and none. */
  private final List<Sight> sights = new ArrayList<>();

  SightCheck(Model model, RemoteModel remote, Packer packer, SharedSite site) {
    this.model = model;
    this.remote = remote;
    this.packer = packer;
    this.site = site;
  }

  /** Whether the reply may be to the request's text alone. */
  boolean doubts(CallGroup group, TokenUsage usage) {
    if (group.attached == null || group.attached.size().firstType().isAudio()) {
      return false;
    }
    return mayBillOnlyText(group, usage)
        ? hasExpired(remote.seesUntil, group)
        : site.account().isUnbounded() && hasExpired(remote.checkedUntil, group);
  }

  private boolean hasExpired(Map<MediaType, Long> trust, CallGroup group) {
    return site.loop().nanos() >= trust.getOrDefault(familyOf(group), Long.MIN_VALUE);
  }

  private static boolean mayBillOnlyText(CallGroup group, TokenUsage usage) {
    Input.Size size = requireNonNull(group.attached).size();
    long text = group.prompt().inputTokens(1, size.textBytes());
    return !usage.reported()
        || (usage.inputTokens() >= text / 2
            && usage.inputTokens() <= text + size.tokens().usual() / 2);
  }

  private static MediaType familyOf(CallGroup group) {
    return requireNonNull(group.attached).size().firstType() == MediaType.PDF
        ? MediaType.PDF
        : MediaType.PNG;
  }

  void hold(Call call, CallGroup group, TokenUsage usage, Runnable accept) {
    flexWorks = group.flex && (flexWorks || held.isEmpty());
    held.put(call, new Held(familyOf(group), !mayBillOnlyText(group, usage), accept));
  }

  void forget(Call call) {
    held.remove(call);
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** No probe can be sent for now, and a routine check is worth no second purchase or long wait. */
  void skipRoutine() {
    release(Held::routine);
  }

  /** Whether no held value's bill lacks its file. A probe that fails then proves no trouble. */
  boolean isOnlyRoutine() {
    return held.values().stream().allMatch(Held::routine);
  }

  /** Skipping earns the gateway no trust, so its next value brings another probe. */
  void skipRoutineIfUnanswered(long now) {
    if (!open && now >= skipRoutineAt) {
      skipRoutineAt = Long.MAX_VALUE;
      skipRoutine();
    }
  }

  private void resetPatience() {
    unansweredSince = Long.MAX_VALUE;
    skipRoutineAt = Long.MAX_VALUE;
  }

  /** The gateway cannot be checked for now, so the values in doubt go unused. */
  void giveUp(Consumer<Call> askAgain) {
    skipRoutine();
    while (!held.isEmpty()) {
      Call call = held.pollFirstEntry().getKey();
      if (call.isWanted()) {
        askAgain.accept(call);
      } else {
        call.abandoned();
      }
    }
  }

  boolean isProbeDue(long now) {
    return !held.isEmpty() && !open && now >= notBefore;
  }

  /** Whether an ordinary probe must first show that the gateway works. */
  boolean needsControl() {
    return faulted && !isOnlyRoutine();
  }

  CallGroup nextProbe(boolean mayUseFlex) {
    if (sights.isEmpty()) {
      tested = held.firstEntry().getValue().family();
      routine =
          held.values().stream().noneMatch(each -> each.family() == tested && !each.routine());
    }
    var content =
        new CallGroup.Content(
            TEXT,
            sights.size() == 2
                ? List.of()
                : List.of(ProbeMedia.oneOfTwo(tested, sights.size() == 1)));
    probe =
        packer.probe(
            remote.prompt(model, ModelFunction.COMPLETE.question(List.of())),
            new Input.Size(TEXT.length, 0, ProbeMedia.tokens(tested, 0), tested),
            true,
            _ -> content);
    probe.flex = mayUseFlex && flexWorks;
    return probe;
  }

  boolean owns(CallGroup group) {
    return group == probe;
  }

  void sent(CallGroup group) {
    open |= owns(group);
    if (faulted && group.isProbe()) {
      notBefore = site.loop().nanos() + PAUSE_AFTER_A_FAULT;
    }
  }

  /** The request is over, with or without a reply. */
  void closed(CallGroup group) {
    if (owns(group)) {
      open = false;
      faulted = true;
      flexWorks = false;
      unansweredSince = Math.min(unansweredSince, site.loop().nanos());
      skipRoutineAt = unansweredSince + ROUTINE_PATIENCE;
      notBefore = site.loop().nanos() + PAUSE_AFTER_A_FAULT;
    }
  }

  /** A gateway that fails only these probes cannot be checked. */
  void anotherWasAnswered() {
    faultsAmongAnswers += faulted ? 1 : 0;
    faulted = false;
    if (faultsAmongAnswers >= MOST_FAULTS && !open) {
      trust();
    }
  }

  void replied(Outcome outcome) {
    boolean flex = requireNonNull(probe).flex;
    faulted = outcome instanceof Outcome.Transient || outcome instanceof Outcome.Oversized;
    switch (outcome) {
      case Outcome.Transient _, Outcome.Throttled _, Outcome.Oversized _, Outcome.Reworded _ -> {}
      case Outcome.Answered answered
          when answered.results().getFirst() instanceof Result.Value(byte[] answer) -> {
        flexWorks = flex;
        compare(new Sight(new String(answer, UTF_8), answered.usage()));
      }
      case Outcome _ when flex -> {}
      default -> trust();
    }
  }

  private void compare(Sight sight) {
    sights.add(sight);
    resetPatience();
    faultsAmongAnswers = 0;
    // With no bill to go by, only the model's own word convicts.
    if (sights.getFirst().says(ProbeMedia.wordOn(tested, false))
        || sight.differsFrom(sights.getFirst())
        || !(coversProbesText(sight.usage()) || sight.deniesFile())) {
      trust();
    } else if (sights.size() < 3) {
      notBefore = Long.MIN_VALUE;
    } else {
      notBefore = Long.MAX_VALUE;
      site.loop().execute(() -> site.host().fail(blindness()));
    }
  }

  /** Some gateways report a fixed count. */
  private boolean coversProbesText(TokenUsage usage) {
    return usage.reported()
        && usage.inputTokens() >= requireNonNull(probe).prompt().inputTokens(1, TEXT.length) / 2;
  }

  private SqlException blindness() {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        "model \"%s\" does not see %s through gateway \"%s\": it bills and answers the same with different files and with none"
            .formatted(
                model.name(),
                tested == MediaType.PDF ? "PDFs" : "pictures",
                model.gateway().name()));
  }

  private void trust() {
    sights.clear();
    resetPatience();
    faultsAmongAnswers = 0;
    long until = site.loop().nanos() + TRUSTED_FOR;
    remote.checkedUntil.put(tested, until);
    if (!routine) {
      remote.seesUntil.put(tested, until);
    }
    release(each -> each.family() == tested && (each.routine() || !routine));
  }

  private void release(Predicate<Held> which) {
    List<Held> cleared = held.values().stream().filter(which).toList();
    held.values().removeIf(which);
    cleared.forEach(each -> each.accept().run());
  }
}
