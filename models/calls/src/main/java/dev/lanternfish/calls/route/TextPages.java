package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.RowKey;
import io.airlift.slice.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * Pages of calls about one text each. Checking and hashing happen on the task's thread. The loop
 * then routes a page, and hands back all the answers of one turn together.
 */
final class TextPages<R> implements CallPages<R> {
  private static final int MAX_TEXT_BYTES = 16 << 20;
  private static final Answer TOO_LONG =
      new Answer.RowFailure(Answer.Reason.INPUT_TOO_LONG, "the input is longer than 16 MB");
  private static final Answer NO_EMBEDDING =
      new Answer.RowFailure(Answer.Reason.INVALID_INPUT, "an empty text has no embedding");

  private final SiteCaller site;
  private final SiteCaller.Services services;
  private final Texts texts;
  private final Listener<R> listener;
  private final Endings endings = new Endings();

  /** The answers that needed no owner. */
  private final Answers immediate = new Answers();

  private List<Call> page = new ArrayList<>();

  TextPages(SiteCaller site, SiteCaller.Services services, Texts texts, Listener<R> listener) {
    this.site = site;
    this.services = services;
    this.texts = texts;
    this.listener = listener;
  }

  @Override
  public OpenCall add(R row, List<Object> arguments, RowKey rowKey) {
    try {
      return add(row, site.keys(arguments), (Slice) arguments.getFirst(), rowKey);
    } catch (SqlException e) {
      listener.failed(e);
      return OpenCall.ENDED;
    }
  }

  private OpenCall add(R row, KeyMaker keys, Slice text, RowKey rowKey) {
    if (text.length() > MAX_TEXT_BYTES) {
      return answerHere(row, TOO_LONG);
    }
    if (text.length() == 0 && keys.question.function() == ModelFunction.EMBED) {
      return answerHere(row, NO_EMBEDDING);
    }
    return add(row, keys, keys.keysOf(text, rowKey), text);
  }

  /**
   * @throws SqlException if the disk fails
   */
  OpenCall add(R row, KeyMaker keys, KeyMaker.Keys key, Slice text) {
    if (site.hotAnswer(keys, key.current()) instanceof Answer hot) {
      return answerHere(row, hot);
    }
    Call call = new Call(row, keys, key, texts.keep(text));
    page.add(call);
    if (page.size() == Inbox.CALLS_PER_TURN) {
      send();
    }
    return call;
  }

  private OpenCall answerHere(R row, Answer answer) {
    immediate.add(row, answer);
    return OpenCall.ENDED;
  }

  @Override
  public void send() {
    if (!page.isEmpty()) {
      site.asked(page.size());
      services.inbox().add(page, site::ask);
      page = new ArrayList<>();
    }
    immediate.deliver();
  }

  private final class Answers {
    private List<R> rows = new ArrayList<>();
    private List<Answer> answers = new ArrayList<>();

    void add(R row, Answer answer) {
      rows.add(row);
      answers.add(answer);
    }

    void deliver() {
      if (!rows.isEmpty()) {
        listener.answered(rows, answers);
        rows = new ArrayList<>();
        answers = new ArrayList<>();
      }
    }
  }

  /** The calls that have ended in this turn of the loop. */
  private final class Endings implements Flusher.Flushable {
    final Answers answers = new Answers();
    final List<Texts.Text> theirTexts = new ArrayList<>();
    int paid;

    @Override
    public void flush() {
      texts.release(theirTexts);
      site.ended(theirTexts.size(), paid);
      theirTexts.clear();
      paid = 0;
      answers.deliver();
    }
  }

  private final class Call extends PendingCall implements OpenCall {
    private final R row;

    Call(R row, KeyMaker keys, KeyMaker.Keys key, Texts.Text text) {
      super(keys, key, text);
      this.row = row;
    }

    @Override
    void answer(Answer answer, boolean paid) {
      if (end()) {
        endings.answers.add(row, answer);
        endings.paid += paid ? 1 : 0;
      }
    }

    /** The answers before it go first, since they may be all that the statement needs. */
    @Override
    void fail(SqlException error) {
      if (end()) {
        endings.flush();
        listener.failed(error);
      }
    }

    @Override
    public void hedge() {
      services.inbox().add(List.of(this), Call::hedgeOnLoop);
    }

    @Override
    public void withdraw() {
      services.inbox().add(List.of(this), Call::withdrawOnLoop);
    }

    private void hedgeOnLoop() {
      if (!urgent && place != null) {
        place.hedge(this);
      }
      urgent = true;
    }

    private void withdrawOnLoop() {
      if (end() && place != null) {
        place.withdraw(this);
      }
    }

    /** Says whether it was still open. */
    private boolean end() {
      if (ended) {
        return false;
      }
      ended = true;
      if (endings.theirTexts.isEmpty()) {
        services.flusher().soon(endings);
      }
      endings.theirTexts.add(text);
      return true;
    }
  }
}
