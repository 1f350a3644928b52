package dev.lanternfish.calls.route;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.wire.Texts;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.attachment.RowInput;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.RowKey;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pages of calls with attachments. Each is keyed by its attachments' bytes, so it is routed once
 * those have been read.
 */
final class AttachmentPages<R> implements CallPages<R> {
  private static final int MOST_READS = 64;

  /** Reads that wait for a missing object are not counted, up to this many. */
  private static final int MOST_DENIED = 448;

  // The kinds of key. They are a stored format.
  private static final String BY_CONTENT = "attachments";
  private static final String BY_SOURCE = "attachments at";

  private final Model model;
  private final SiteCaller site;
  private final SiteCaller.Task task;
  private final SiteCaller.Services services;
  private final Texts texts;
  private final Listener<R> listener;

  /** For rows without attachments, which share the answers of plain calls. */
  private final TextPages<R> plain;

  private List<Row> page = new ArrayList<>();

  // Only the loop touches the rest.
  private final TextPages<Row> inspected;
  private final Queue<Row> unread = new ArrayDeque<>();
  private final Set<Row> open = new LinkedHashSet<>();
  private final Set<Row> denied = new HashSet<>();
  private int reads;

  AttachmentPages(
      Model model,
      SiteCaller site,
      SiteCaller.Task task,
      SiteCaller.Services services,
      Texts texts,
      Listener<R> listener) {
    this.model = model;
    this.site = site;
    this.task = task;
    this.services = services;
    this.texts = texts;
    this.listener = listener;
    plain = new TextPages<>(site, services, texts, listener);
    inspected = new TextPages<>(site, services, texts, new Answers());
  }

  @Override
  public OpenCall add(R row, List<Object> arguments, RowKey rowKey) {
    Slice input = (Slice) arguments.getFirst();
    if (!RowInput.hasAttachments(input)) {
      return plain.add(row, arguments, rowKey);
    }
    try {
      page.add(new Row(row, site.keys(arguments), texts.keep(input), rowKey));
      return page.getLast();
    } catch (SqlException e) {
      listener.failed(e);
      return OpenCall.ENDED;
    }
  }

  @Override
  public void send() {
    plain.send();
    if (!page.isEmpty()) {
      site.asked(page.size());
      services.inbox().add(page, this::begin);
      page = new ArrayList<>();
    }
  }

  private void begin(Row row) {
    open.add(row);
    read(row);
  }

  private void startReads() {
    if (task.failure() instanceof SqlException failure) {
      fail(failure);
    }
    while (reads < MOST_READS + Math.min(denied.size(), MOST_DENIED)
        && unread.poll() instanceof Row row) {
      if (open.contains(row)) {
        reads++;
        services
            .inputs()
            .inspect(row::input, model, () -> services.loop().execute(() -> noteDenial(row)))
            .whenCompleteAsync((input, error) -> finishRead(row, input, error), services.loop());
      } else {
        site.ended(1, 0);
      }
    }
  }

  private void noteDenial(Row row) {
    denied.add(row);
    startReads();
  }

  /** Until now the row has counted as an unsent call, so slow reads hold the scan back. */
  private void finishRead(Row row, Input input, @Nullable Throwable error) {
    reads--;
    denied.remove(row);
    if (open.contains(row)) {
      try {
        if (error != null) {
          throw SqlException.from(error);
        }
        row.ask(input);
      } catch (RuntimeException | OutOfMemoryError e) {
        task.fail(SqlException.from(e));
      }
    }
    site.ended(1, 0);
    startReads();
  }

  private void fail(SqlException error) {
    List.copyOf(open).forEach(Row::end);
    listener.failed(error);
  }

  private final class Answers implements Listener<Row> {
    @Override
    public void answered(List<Row> rows, List<Answer> answers) {
      List<R> ended = new ArrayList<>();
      List<Answer> theirAnswers = new ArrayList<>();
      for (int i = 0; i < rows.size(); i++) {
        Row row = rows.get(i);
        if (row.mayNotDeserve(answers.get(i))) {
          site.asked(1);
          services.inbox().add(List.of(row), AttachmentPages.this::read);
        } else {
          row.end();
          ended.add(row.row);
          theirAnswers.add(answers.get(i));
        }
      }
      if (!ended.isEmpty()) {
        listener.answered(ended, theirAnswers);
      }
    }

    @Override
    public void failed(SqlException error) {
      fail(error);
    }
  }

  private void read(Row row) {
    unread.add(row);
    startReads();
  }

  private final class Row implements OpenCall {
    private final R row;
    private final KeyMaker keys;
    private final Texts.Text encoded;
    private final RowKey rowKey;
    private OpenCall call = OpenCall.ENDED;
    private boolean urgent;

    /** Null until it has been asked about under that key. */
    private KeyMaker.@Nullable Keys byContent;

    /** The failure that it met under that key. */
    private @Nullable Answer changed;

    Row(R row, KeyMaker keys, Texts.Text encoded, RowKey rowKey) {
      this.row = row;
      this.keys = keys;
      this.encoded = encoded;
      this.rowKey = rowKey;
    }

    /** Any thread. It fails if the row has ended meanwhile. */
    RowInput input() {
      return RowInput.decode(Slices.wrappedBuffer(encoded.read()));
    }

    void ask(Input input) {
      KeyMaker.Keys content =
          input instanceof Input.Usable usable
              ? keys.keysOf(BY_CONTENT, usable.identity(), rowKey)
              : null;
      if (byContent != null && !byContent.equals(content)) {
        end();
        listener.answered(List.of(row), List.of(requireNonNull(changed)));
        return;
      }
      Slice sent = input.encode();
      KeyMaker.Keys key =
          content != null && byContent == null
              ? content
              : keys.keysOf(BY_SOURCE, content == null ? encoded.read() : sent.getBytes(), rowKey);
      byContent = content;
      call = inspected.add(this, keys, key, sent);
      inspected.send();
      if (urgent) {
        call.hedge();
      }
    }

    /**
     * Rows with equal bytes share a call, so the file that changed may be another row's. This row's
     * files are then read again, and if they are as they were, it asks under a key of its own.
     */
    boolean mayNotDeserve(Answer answer) {
      boolean first =
          changed == null
              && byContent != null
              && answer instanceof Answer.RowFailure failure
              && failure.reason() == Answer.Reason.FILE_CHANGED;
      if (first) {
        changed = answer;
      }
      return first;
    }

    void end() {
      open.remove(this);
      encoded.release();
    }

    @Override
    public void hedge() {
      services
          .inbox()
          .add(
              List.of(this),
              _ -> {
                urgent = true;
                call.hedge();
              });
    }

    @Override
    public void withdraw() {
      services
          .inbox()
          .add(
              List.of(this),
              _ -> {
                end();
                call.withdraw();
              });
    }
  }
}
