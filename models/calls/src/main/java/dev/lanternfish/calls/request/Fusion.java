package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.FusedQuestions;
import dev.lanternfish.core.model.Question;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of one statement's calls to a model with {@code fuse_questions} are about the same
 * text, at one owner. Each call keeps its own site, key and flight. They enter their queues
 * together, and the first to get a permit takes the others along: see {@code FusedRequests}.
 */
public final class Fusion {
  /** How long calls wait for others that may not be needed. It outlasts a link's own delay. */
  private static final long LINGER = MILLISECONDS.toNanos(150);

  /** They wait for so many lingers while another's answer is being looked up. */
  private static final int MOST_LINGERS = 20;

  /** After so many fused requests without an answer, only one text in as many tries again. */
  private static final int FAILURES_TO_GIVE_UP = 64;

  /** A call's place among those about its text. */
  static final class Part {
    final Call call;
    final SharedSite site;
    final Runnable wakeSite;
    private final Company company;

    /** Whether it is only sent by itself from now on. */
    boolean goesAlone;

    /** Its fused requests that met a fault. */
    int faults;

    private @Nullable Runnable proceed;
    private boolean hasWaited;

    private Part(Call call, SharedSite site, Runnable wakeSite, Company company) {
      this.call = call;
      this.site = site;
      this.wakeSite = wakeSite;
      this.company = company;
    }

    private Question question() {
      return call.prompt.question();
    }

    private boolean mayBeFused() {
      return !goesAlone && call.unconfirmed == null;
    }

    /** A hedge takes along those that wait for the same slow request. */
    private boolean mayRideWith(Call first) {
      boolean waits =
          first.state == Call.State.SENT
              ? call.state == Call.State.SENT && call.rides
              : call.state == Call.State.QUEUED && !call.isOvertaken();
      return waits && mayBeFused() && call.isWanted() && !site.tally().isInDoubt();
    }
  }

  /** The calls about one text. */
  private static final class Company {
    final HashCode text;
    final List<Part> parts = new ArrayList<>();

    /** Those that have come, even if they have ended since. */
    int arrived;

    boolean lingers;

    Company(HashCode text) {
      this.text = text;
    }

    boolean isLookingUp() {
      return parts.stream().anyMatch(part -> !part.hasWaited);
    }

    /** In one turn of the loop, so that all are queued before the first is sent. */
    void release() {
      for (Part part : List.copyOf(parts)) {
        if (part.proceed instanceof Runnable proceed) {
          part.proceed = null;
          proceed.run();
        }
      }
    }

    void releaseIfComplete() {
      if (!isLookingUp()
          && parts.stream().allMatch(part -> arrived > part.site.callSite().company())) {
        release();
      }
    }
  }

  private static final Comparator<Part> IN_ASKING_ORDER =
      Comparator.comparingInt((Part part) -> part.site.callSite().id())
          .thenComparing(part -> part.question().instruction());

  private final Loop loop;
  private final Map<HashCode, Company> byText = new HashMap<>();
  private final Map<Call, Part> byCall = new HashMap<>();
  private int failuresInARow;

  public Fusion(Loop loop) {
    this.loop = loop;
  }

  /** Takes a call whose answer is about to be looked up. */
  void add(Call call, SharedSite site, Runnable wakeSite, byte[] text) {
    Company company = byText.computeIfAbsent(Hashing.sha256().hashBytes(text), Company::new);
    // A text can have thousands of questions, as in a join, and each would be compared with all.
    if (company.parts.size() < 4 * FusedQuestions.MOST_PARTS) {
      var part = new Part(call, site, wakeSite, company);
      byCall.put(call, part);
      company.parts.add(part);
      company.arrived++;
    }
  }

  void remove(Call call) {
    if (byCall.remove(call) instanceof Part part) {
      Company company = part.company;
      company.parts.remove(part);
      if (company.parts.isEmpty()) {
        byText.remove(company.text);
      } else if (company.lingers) {
        loop.execute(company::releaseIfComplete);
      }
    }
  }

  /** Null if the call has ended, or was never to be fused. */
  @Nullable Part partOf(Call call) {
    return byCall.get(call);
  }

  /** Says whether a call that must be bought waits for company. It then hears when to proceed. */
  boolean holds(Call call, Runnable proceed) {
    if (!(partOf(call) instanceof Part part) || part.hasWaited) {
      return false;
    }
    part.hasWaited = true;
    part.proceed = proceed;
    part.company.releaseIfComplete();
    if (part.proceed != null && !part.company.lingers) {
      linger(part.company, 1);
    }
    return true;
  }

  private void linger(Company company, int times) {
    company.lingers = true;
    loop.schedule(
        () -> {
          company.lingers = false;
          if (times < MOST_LINGERS && company.isLookingUp()) {
            linger(company, times + 1);
          } else {
            company.release();
          }
        },
        LINGER);
  }

  void replied(boolean withAnswer) {
    failuresInARow = withAnswer ? 0 : Math.min(failuresInARow + 1, FAILURES_TO_GIVE_UP);
  }

  /** The calls that a request for this one would hold, itself among them, in a stable order. */
  List<Call> callsWith(Call first) {
    if (!(partOf(first) instanceof Part own) || !own.mayBeFused() || !isWorthTrying(own.company)) {
      return List.of(first);
    }
    List<Part> parts = new ArrayList<>(List.of(own));
    for (Part other : own.company.parts) {
      if (parts.size() < FusedQuestions.MOST_PARTS
          && other.mayRideWith(first)
          && parts.stream().noneMatch(each -> each.question().equals(other.question()))) {
        parts.add(other);
      }
    }
    return parts.stream().sorted(IN_ASKING_ORDER).map(part -> part.call).toList();
  }

  private boolean isWorthTrying(Company company) {
    return failuresInARow < FAILURES_TO_GIVE_UP || company.text.asInt() % FAILURES_TO_GIVE_UP == 0;
  }
}
