package dev.lanternfish.calls.request;

import dev.lanternfish.calls.spending.Account;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.model.AnswerShape;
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
  private final AuditReserve reserve;
  private long packedRows;
  private @Nullable Question latestQuestion;
  private @Nullable PackCheck latestCheck;

  CheckedPacks(SharedSite site, RemoteModel remote) {
    model = site.callSite().model();
    this.remote = remote;
    account = site.account();
    random = site.loop().random();
    tally = site.tally();
    tolerance = site.callSite().packingTolerance();
    reserve = site.reserve();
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
    List<byte[]> answers = PackScreen.bytesOf(results);
    AnswerShape shape = group.prompt().question().shape();
    if (withheld.isEmpty()) {
      int first = random.nextInt(rows);
      packedRows += rows;
      for (int i = account.isUnderLimit() ? 0 : check.spotChecks(rows, packedRows); i > 0; i--) {
        withheld.set((first + i) % rows);
      }
      if (!shape.hasFewValues()) {
        withheld.or(group.suspects(results));
      }
    }
    for (int i = withheld.nextSetBit(0); i >= 0; i = withheld.nextSetBit(i + 1)) {
      Call call = group.calls.get(i);
      call.groupLimit = 1;
      if (!account.isUnderLimit()) {
        reserve.begin(call, new SpotCheck(check, shape, answers, i));
      }
    }
  }

  /** Gives a row its value. A packed one may first wait for the open audits. */
  void accept(CallGroup group, List<Result> results, int row, String servedBy) {
    Call call = group.calls.get(row);
    var value = (Result.Value) results.get(row);
    if (group.check instanceof PackCheck check) {
      int voucher = check.vouch();
      reserve.offer(
          call,
          new SpotCheck(check, group.prompt().question().shape(), PackScreen.bytesOf(results), row),
          () -> call.answered(value, servedBy, voucher));
    } else {
      call.answered(value, servedBy, 0);
    }
  }
}
