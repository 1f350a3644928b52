package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.model.FusedQuestions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of one statement's calls to a model with {@code fuse_questions} are about the same
 * text, at one owner. Each call keeps its own site, key and flight. They enter their queues
 * together, and the first to get a permit takes the others along: see {@link FusedRequests}.
 */
public final class Fusion {
  /** How long calls wait for others that may not be needed. It outlasts a link's own delay. */
  private static final long LINGER = MILLISECONDS.toNanos(150);

  /** They wait for so many lingers while another's answer is being looked up. */
  private static final int MOST_LINGERS = 20;

  /** After so many fused requests without an answer, only one text in as many tries again. */
  private static final int FAILURES_TO_GIVE_UP = 64;

  private static final Comparator<Call> IN_ASKING_ORDER =
      Comparator.comparingInt((Call call) -> Part.of(call).site.callSite().id())
          .thenComparing(call -> call.prompt.question().instruction());

  /** A call's place among those about its text. */
  static final class Part {
    final SharedSite site;
    final Runnable wakeSite;
    private final Company company;

    /** Whether it is only sent by itself from now on. */
    boolean goesAlone;

    /** Whether its open request is another call's, which hedges it. */
    boolean rides;

    /** Its fused requests that met a fault. */
    int faults;

    private @Nullable Runnable proceed;
    private boolean hasWaited;

    private Part(SharedSite site, Runnable wakeSite, Company company) {
      this.site = site;
      this.wakeSite = wakeSite;
      this.company = company;
    }

    static Part of(Call call) {
      return requireNonNull(call.part);
    }
  }

  /** The calls about one text. */
  private static final class Company {
    final HashCode text;
    final List<Call> calls = new ArrayList<>();

    /** Those that have come, even if they have ended since. */
    int arrived;

    boolean lingers;

    Company(HashCode text) {
      this.text = text;
    }
  }

  private final Loop loop;
  private final Map<HashCode, Company> byText = new HashMap<>();
  private int failuresInARow;

  public Fusion(Loop loop) {
    this.loop = loop;
  }

  /** Takes a call whose answer is about to be looked up. */
  void add(Call call, SharedSite site, Runnable wakeSite, byte[] text) {
    Company company = byText.computeIfAbsent(Hashing.sha256().hashBytes(text), Company::new);
    // A text can have thousands of questions, as in a join, and each would be compared with all.
    if (company.calls.size() < 4 * FusedQuestions.MOST_PARTS) {
      company.calls.add(call);
      company.arrived++;
      call.part = new Part(site, wakeSite, company);
    }
  }

  void remove(Call call) {
    Company company = Part.of(call).company;
    if (company.calls.remove(call)) {
      if (company.calls.isEmpty()) {
        byText.remove(company.text);
      } else if (company.lingers) {
        loop.execute(() -> releaseIfComplete(company));
      }
    }
  }

  /** Says whether a call that must be bought waits for company. It then hears when to proceed. */
  boolean holds(Call call, Runnable proceed) {
    Part part = Part.of(call);
    if (part.hasWaited) {
      return false;
    }
    part.hasWaited = true;
    part.proceed = proceed;
    Company company = part.company;
    releaseIfComplete(company);
    if (part.proceed != null && !company.lingers) {
      linger(company, 1);
    }
    return true;
  }

  private void linger(Company company, int times) {
    company.lingers = true;
    loop.schedule(
        () -> {
          company.lingers = false;
          if (times < MOST_LINGERS && isLookingUp(company)) {
            linger(company, times + 1);
          } else {
            release(company);
          }
        },
        LINGER);
  }

  private static boolean isLookingUp(Company company) {
    return company.calls.stream().anyMatch(call -> !Part.of(call).hasWaited);
  }

  private void releaseIfComplete(Company company) {
    if (!isLookingUp(company)
        && company.calls.stream()
            .allMatch(call -> company.arrived > Part.of(call).site.callSite().company())) {
      release(company);
    }
  }

  /** In one turn of the loop, so that all are queued before the first is sent. */
  private void release(Company company) {

    for (Call call : List.copyOf(company.calls)) {
      Part part = Part.of(call);
      if (part.proceed instanceof Runnable proceed) {
        part.proceed = null;

        proceed.run();
      }
    }
  }

  void replied(boolean withAnswer) {
    failuresInARow = withAnswer ? 0 : Math.min(failuresInARow + 1, FAILURES_TO_GIVE_UP);
  }

  /** The calls that a request for this one would hold, itself among them, in a stable order. */
  List<Call> partsWith(Call first) {
    List<Call> parts = new ArrayList<>(List.of(first));
    if (first.part instanceof Part part && mayBeFused(first) && isWorthTrying(part.company)) {
      for (Call other : part.company.calls) {
        if (parts.size() < FusedQuestions.MOST_PARTS
            && mayBeFused(other)
            && mayRideWith(first, other)
            && parts.stream().noneMatch(each -> asksTheSame(each, other))) {
          parts.add(other);
        }
      }
      parts.sort(IN_ASKING_ORDER);
    }
    return parts;
  }

  private boolean isWorthTrying(Company company) {
    return failuresInARow < FAILURES_TO_GIVE_UP || company.text.asInt() % FAILURES_TO_GIVE_UP == 0;
  }

  private static boolean mayBeFused(Call call) {
    return !Part.of(call).goesAlone && call.unconfirmed == null;
  }

  /** A hedge takes along those that wait for the same slow request. */
  private static boolean mayRideWith(Call first, Call other) {
    Part part = Part.of(other);
    boolean waits =
        first.state == Call.State.SENT
            ? other.state == Call.State.SENT && part.rides
            : other.state == Call.State.QUEUED && !other.isOvertaken();
    return waits && other.isWanted() && !part.site.tally().isInDoubt();
  }

  private static boolean asksTheSame(Call one, Call other) {
    return one.prompt.question().equals(other.prompt.question());
  }
}
