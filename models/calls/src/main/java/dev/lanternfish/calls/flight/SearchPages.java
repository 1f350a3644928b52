package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.AnswerPage;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.outcomes.OutcomeTable;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Flusher;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the first step of one site's searches together: one look-up finds all their answers, and
 * the notes of their failures. It also knows whether they have lately been hits.
 */
final class SearchPages implements Flusher.Flushable {

  /** Each hit adds one to the score, up to this, and each miss takes one off. */
  private static final int BEST_SCORE = 32;

  private final StatementAnswers answers;
  private final Flusher flusher;
  private List<Search> page = new ArrayList<>();
  private int score;

  SearchPages(StatementAnswers answers, Flusher flusher) {
    this.answers = answers;
    this.flusher = flusher;
  }

  static boolean isCertainMiss(AnswerPage page, int position) {
    return page.answers()[position] == null && !page.stragglers().get(position);
  }

  boolean mostlyHit() {
    return score > BEST_SCORE / 2;
  }

  void hit() {
    score = Math.min(score + 1, BEST_SCORE);
  }

  void start(Search search) {
    page.add(search);
    if (page.size() == SearchPacer.LARGEST_PAGE) {
      flush();
    } else if (page.size() == 1) {
      flusher.soon(this);
    }
  }

  @Override
  public void flush() {
    List<Search> due = page;
    if (due.isEmpty()) {
      return;
    }
    page = new ArrayList<>();
    CallKey[] keys = new CallKey[2 * due.size()];
    for (int i = 0; i < due.size(); i++) {
      keys[i] = due.get(i).key();
      keys[due.size() + i] = due.get(i).failureKey();
    }
    answers.own.lookUp(keys, found -> goOn(due, keys, found));
  }

  private void goOn(List<Search> due, CallKey[] keys, AnswerPage found) {
    if (due.getFirst().table() instanceof OutcomeTable table) {
      table.prefetch(keys, due.size());
    }
    for (int i = 0; i < due.size(); i++) {
      Search search = due.get(i);
      Stored stored = found.answers()[i];
      boolean usable = stored != null && search.accepts(stored);
      if (usable) {
        hit();
      } else {
        score = Math.max(score - 1, 0);
      }
      if ((usable || isCertainMiss(found, i)) && isCertainMiss(found, due.size() + i)) {
        search.foundWithoutFailure(stored);
      } else {
        search.start();
      }
    }
  }
}
