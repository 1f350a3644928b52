package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many of one site's rows go in a chat request, and which packed answers are used. None
 * is until its {@link PackCheck} trusts that size: until then each row is asked about alone too.
 */
final class CheckedPacks {
  private final Model model;
  private final RemoteModel remote;
  private final Account account;
  private final SiteTally tally;
  private final RandomGenerator random;
  private final double tolerance;
  private @Nullable Question latestQuestion;
  private @Nullable PackCheck latestCheck;

  CheckedPacks(CallSite site, RemoteModel remote, Account account, RandomGenerator random) {
    model = site.model();
    this.remote = remote;
    this.account = account;
    this.random = random;
    tally = account.tally(site);
    tolerance = site.packingTolerance();
  }

  /** The check that a pack would be sent under. Null if the model does not pack. */
  @Nullable PackCheck check(Prompt prompt) {
    if (model.packRows() == 1 || model.kind() == Model.Kind.EMBEDDING) {
      return null;
    }
    if (latestCheck == null
        || latestCheck.isRejected()
        || !prompt.question().equals(latestQuestion)) {
      latestQuestion = prompt.question();
      latestCheck = remote.packCheck(model, prompt.question());
      if (latestCheck.size < model.packRows()) {
        tally.packsCutTo(latestCheck.size);
      }
    }
    return latestCheck;
  }

  RequestForm form(Prompt prompt, int mostRows, int mostBytes) {
    PackCheck check = check(prompt);
    if (check == null || check.size == 1) {
      return new RequestForm(prompt, check == null ? mostRows : 1, mostBytes, true, 0);
    }
    boolean trusted = check.isTrusted(tolerance);
    return new RequestForm(prompt, check.size, mostBytes, trusted, trusted ? check.vouch() : 0);
  }

  /**
   * The most rows in the request that {@code first} leads. A trial needs packs of nearly their full
   * size, and asks twice, which a LIMIT does not allow.
   */
  int limit(Call first, int waiting) {
    PackCheck check = check(first.prompt);
    if (check == null) {
      return Integer.MAX_VALUE;
    }
    boolean mayTry = 2 * waiting > check.size && !account.isUnderLimit();
    return mayTry || check.isTrusted(tolerance) ? check.size : 1;
  }

  /** Whether the call should wait for a trial's verdict, since enough rows are out on it. */
  boolean holdsBack(Call first, int sent, int waiting) {
    PackCheck check = check(first.prompt);
    return check != null
        && Math.min(first.groupLimit, limit(first, waiting)) > 1
        && !check.isTrusted(tolerance)
        && sent >= Math.max(2 * check.size, check.checksWanted(tolerance));
  }

  /** The calls whose results must not be used. Each goes back to the queue. */
  BitSet withheld(CallGroup group, List<Result> results) {
    BitSet withheld = new BitSet();
    if (group.check != null) {
      screen(group, group.check, results, withheld);
    } else if (group.calls.getFirst().spotCheck instanceof SpotCheck spotCheck
        && results.getFirst() instanceof Result.Value(byte[] single)) {
      withheld.set(0, !spotCheck.endsWith(single));
      spotCheck.check.ifAnswersAreVoid(group.calls.getFirst()::packsFailed);
      check(group.prompt());
    }
    return withheld;
  }

  private void screen(CallGroup group, PackCheck check, List<Result> results, BitSet withheld) {
    int rows = results.size();
    check.replied(true);
    withheld.set(0, rows, !check.isTrusted(tolerance));
    if (check.isRejected()) {
      return;
    }
    List<byte[]> answers = results.stream().map(each -> ((Result.Value) each).bytes()).toList();
    AnswerShape shape = group.prompt().question().shape();
    if (withheld.isEmpty()) {
      int first = random.nextInt(rows);
      for (int i = account.isUnderLimit() ? 0 : check.spotChecks(rows); i > 0; i--) {
        withheld.set((first + i) % rows);
      }
      if (!shape.hasFewValues()) {
        withheld.or(new Overlap(answers, texts(group)).suspects());
      }
    }
    for (int i = withheld.nextSetBit(0); i >= 0; i = withheld.nextSetBit(i + 1)) {
      Call call = group.calls.get(i);
      call.groupLimit = 1;
      if (call.spotCheck == null && !account.isUnderLimit()) {
        call.spotCheck = new SpotCheck(check, shape, answers, i);
      }
    }
  }

  /** A call that another request has answered has no text any more. */
  private static List<byte[]> texts(CallGroup group) {
    return group.calls.stream()
        .map(call -> call.state == Call.State.SENT ? call.text() : new byte[0])
        .toList();
  }
}
