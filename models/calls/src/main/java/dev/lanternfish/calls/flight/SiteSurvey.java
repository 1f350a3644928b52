package dev.lanternfish.calls.flight;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.batch.Shortfall;
import dev.lanternfish.calls.batch.Shortfalls;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.request.RequestForm;
import dev.lanternfish.calls.request.SiteQueue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Deferral;
import dev.lanternfish.gateway.provider.Result;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets a call site's unanswered calls aside for batches. Nothing can be learned from a batch in
 * time, so the first calls go live: a pilot that shows the model's dialect, the trial of packs, and
 * the probes that show its name.
 */
final class SiteSurvey {
  static final Result SET_ASIDE = new Result.Failure(Answer.Reason.DEFERRED, "");

  private static final int MOST_OPEN_CALLS = 128;

  /** Longer than any model's context, so its line would only fail. */
  private static final int LONGEST_TEXT_BYTES = 4 << 20;

  /** The pilot is over once at most one of so many calls is open. */
  private static final int CALLS_PER_STRAGGLER = 10;

  enum Verdict {
    SET_ASIDE,
    BUY,
    WAIT
  }

  private final Shortfalls shortfalls;
  private final Deferral.Survey survey;
  private final CallSite site;
  private final SiteQueue queue;
  private final List<Call> open = new ArrayList<>();
  private long bought;
  private @Nullable List<String> names;

  SiteSurvey(Shortfalls shortfalls, Deferral.Survey survey, CallSite site, SiteQueue queue) {
    this.shortfalls = shortfalls;
    this.survey = survey;
    this.site = site;
    this.queue = queue;
  }

  Verdict offer(Call call, CallKey key, Texts.Text text) {
    Shortfall shortfall = shortfalls.of(survey);
    if (shortfall.contains(key)) {
      return Verdict.SET_ASIDE;
    }
    String gateway = requireNonNull(survey.routes().get(site.id())).gatewayName();
    RequestForm form = queue.formOn(gateway, call.prompt().question());
    int mostBytes = site.model().maxInputBytes();
    if (form == null || text.length() > (mostBytes > 0 ? mostBytes : LONGEST_TEXT_BYTES)) {
      return Verdict.BUY;
    }
    open.removeIf(each -> each.state() == Call.State.DONE || each.equals(call));
    if (bought < survey.pilotCalls() || !form.trusted()) {
      if (open.size() >= Math.max(MOST_OPEN_CALLS, 2 * form.mostRows())) {
        return Verdict.WAIT;
      }
      open.add(call);
      bought++;
      return Verdict.BUY;
    }
    if (!shortfall.hasRoom() || open.size() > bought / CALLS_PER_STRAGGLER) {
      return Verdict.WAIT;
    }
    if (names == null) {
      if (queue.awaitsNames()) {
        return Verdict.WAIT;
      }
      names = queue.learnedNames();
    }
    shortfall.add(site.id(), form, names, key, text.read());
    return Verdict.SET_ASIDE;
  }
}
