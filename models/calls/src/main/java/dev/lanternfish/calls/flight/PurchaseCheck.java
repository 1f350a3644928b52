package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.AnswerScope;
import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.request.Call;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Frame;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a site's part in a flight from its first ask to the site's queue, unless it finds that the
 * call need not be bought: its outcome is stored, a twin flight is buying it, or a batch will.
 */
final class PurchaseCheck implements Search.Reader, Interest.Check {
  /** The other's request is not hedged for this one's rows, so they do not sit out a straggler. */
  private static final long LONGEST_WAIT_FOR_ANOTHER_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final InFlightCall flight;
  private final OwnedSite site;
  private final Interest call;

  /** Null unless the first ask is a {@link Frame.Offer} of this. */
  private final @Nullable Result offer;

  /** As its look-up began, which may miss an answer that this one stores meanwhile. */
  private @Nullable InFlightCall twin;

  private boolean searching;

  private PurchaseCheck(
      InFlightCall flight, OwnedSite site, Prompt prompt, @Nullable Result offer) {
    this.offer = offer;
    this.flight = flight;
    this.site = site;
    call = flight.add(site, prompt, this);
  }

  /** Adds an ask to a flight. The site's first starts a check. */
  static Interest join(
      InFlightCall flight, OwnedSite site, Prompt prompt, Waiter waiter, @Nullable Result offer) {
    if (flight.interestOf(site, prompt) instanceof Interest earlier) {
      earlier.add(waiter);
      return earlier;
    }
    var check = new PurchaseCheck(flight, site, prompt, offer);
    check.call.add(waiter);
    check.announce();
    check.lookUp(site.queue().backlog());
    return check.call;
  }

  private void announce() {
    try {
      if (offer == null && flight.text() instanceof Texts.Text text) {
        site.queue().expect(call, text::read);
      }
    } catch (SqlException diskFailed) {
      // It goes alone, and fails its statement if the text is still unreadable then.
    }
  }

  @Override
  public void repeat() {
    lookUp(0);
  }

  @Override
  public boolean isSearching() {
    return searching;
  }

  @Override
  public boolean isWaiting() {
    return call.state() == Call.State.NEW;
  }

  @Override
  public Precedent precedent() {
    return site.precedent();
  }

  @Override
  public void found(Result result, Frame.Source source) {
    if (offer instanceof Result.Value && result instanceof Result.Failure) {
      // Under model_cache = 'only', a search that misses ends with a failure.
      missed(null);
    } else {
      // A look under an earlier key is no hit. The offer that follows it is.
      end(result, offer instanceof Result.Failure ? Frame.Source.PAID : source);
    }
  }

  private void end(Result result, Frame.Source source) {
    if (call.state() == Call.State.NEW) {
      if (result instanceof Result.Value) {
        site.queue().foundValue(call.prompt().question(), source);
      }
      call.deliver(result, source);
      flight.moveOn();
    }
  }

  @Override
  public byte @Nullable [] inputOrAskAgain() {
    if (!isWaiting()) {
      return null;
    }
    // A flight that has its value has let go of its text.
    if (flight.value() == null && flight.text() instanceof Texts.Text text) {
      return text.read();
    }
    call.giveBack();
    return null;
  }

  /** A task keeps few unsent calls. Held ones count as sent, or they would soon be all of those. */
  @Override
  public void held() {
    call.tellDeparted();
  }

  @Override
  public void missed(RunNote.@Nullable Unjudged failed) {
    searching = false;
    if (call.state() != Call.State.NEW) {
      return;
    }
    Texts.Text text = flight.text();
    if (flight.value() instanceof Result.Value value) {
      call.deliver(value, Frame.Source.SHARED);
    } else if (offer instanceof Result.Value value) {
      site.answers()
          .copy(flight.key(), call.prompt().question(), site.precedent(), value, flight.replaced());
      end(value, Frame.Source.CACHED);
    } else if (offer != null) {
      end(offer, Frame.Source.PAID);
    } else if (text == null) {
      call.giveBack();
    } else if (twin != null && twin.value() != null) {
      lookUp(0);
    } else if (awaitedBuyer() instanceof InFlightCall buyer) {
      lookAgainAfter(buyer);
    } else if (failed != null) {
      flight.submit(inCommon());
      site.queue()
          .submitFailed(
              call, failed.gateway(), failed.failure(), failed.allFailed(), flight.loop.nanos());
      call.tellDeparted();
    } else if (!defers(text) && !site.queue().awaitsCompany(call, () -> missed(null))) {
      twin = null;
      flight.submit(inCommon());
      long now = flight.loop.nanos();
      site.fed().accept(now);
      site.queue().submit(call, now);
      if (call.state() == Call.State.SENT) {
        call.tellDeparted();
      }
    }
  }

  /** Whether a survey takes the call, so that it is not to be sent. */
  private boolean defers(Texts.Text input) {
    if (flight.isSubmitted() || !(site.survey() instanceof SiteSurvey survey)) {
      return false;
    }
    try {
      switch (survey.offer(call, flight.key(), input)) {
        case BUY -> {
          return false;
        }
        case WAIT -> flight.loop.schedule(() -> missed(null), LOOK_AGAIN_NANOS);
        case SET_ASIDE -> found(SiteSurvey.SET_ASIDE, Frame.Source.PAID);
      }
    } catch (SqlException diskFailed) {
      unreadable(diskFailed);
    }
    return true;
  }

  private void lookUp(int queued) {
    if (!flight.table.stores) {
      // Its ask must have joined before it can hear of an end.
      flight.loop.execute(() -> missed(null));
      return;
    }
    searching = true;
    twin = site.takesOthersAnswers() ? flight.table.twinOf(inCommon(), flight) : null;
    var search = new Search(site.answers(), flight.key(), call.prompt().question(), this);
    site.answers().searches.add(() -> site.searches().start(search), queued);
  }

  private CallKey inCommon() {
    return AnswerScope.sharedKey(call.prompt().model(), site.answers().statement, flight.key());
  }

  private @Nullable InFlightCall awaitedBuyer() {
    return flight.isSubmitted() || !mayWait() || !site.takesOthersAnswers()
        ? null
        : flight.table.buyerOf(inCommon(), flight);
  }

  private boolean mayWait() {
    return flight.loop.nanos() - flight.lookedUpAt() < LONGEST_WAIT_FOR_ANOTHER_NANOS;
  }

  private void lookAgainAfter(InFlightCall buyer) {
    flight.loop.schedule(
        () -> {
          if (call.state() == Call.State.NEW && buyer.isBuying() && mayWait()) {
            lookAgainAfter(buyer);
          } else if (call.state() == Call.State.NEW) {
            lookUp(site.queue().backlog());
          }
        },
        LOOK_AGAIN_NANOS);
  }

  @Override
  public @Nullable OutcomeTable table() {
    return call.table();
  }

  @Override
  public void unreadable(SqlException error) {
    site.fail().accept(error);
  }

  @Override
  public void outdated(CacheNamespace namespace, Stored stored) {
    flight.willReplace(namespace, stored);
  }

  @Override
  public Replaced replaced() {
    return flight.replaced();
  }
}
