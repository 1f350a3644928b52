package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.input.InputReader;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Route;
import dev.lanternfish.gateway.provider.Result;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files of one site's next few calls, so that a request can be written as soon as it has
 * a permit.
 */
final class SiteAttachments {
  private static final int MOST_CALLS_AHEAD = 128;
  private static final int MOST_BYTES_AHEAD = 24 << 20;

  /**
   * After this long, files that have not been sent give their memory to others that wait for it.
   */
  private static final long LONGEST_HOLD = SECONDS.toNanos(1);

  private static final Result.Failure CHANGED =
      new Result.Failure(
          Answer.Reason.FILE_CHANGED,
          "a file changed before it was sent, or is not the same on every worker");

  private static final Result.Failure NO_RECORDINGS =
      new Result.Failure(
          Answer.Reason.INVALID_INPUT, "a gateway with api = 'anthropic' takes no recordings");

  interface Listener {
    /** A call's files have been read. */
    void ready();

    void unsendable(Call call, Result.Failure failure);

    /** A location or this node's disk cannot be read, or the model may be sent no recording. */
    void failed(SqlException error);
  }

  private enum State {
    READING,
    READY,
    CHANGED
  }

  private static final class Read {
    final InputReader.Loading loading;
    final boolean hasRecording;
    State state = State.READING;
    long finishedAt;

    Read(InputReader.Loading loading, boolean hasRecording) {
      this.loading = loading;
      this.hasRecording = hasRecording;
    }
  }

  private final boolean used;
  private final Model model;
  private final InputReader inputs;
  private final Loop loop;
  private final Listener listener;
  private final Map<Call, Read> reads = new LinkedHashMap<>();
  private final Set<Medium> unvouched = EnumSet.noneOf(Medium.class);
  private boolean diskFailed;
  private boolean takesRecordings;
  private @Nullable MediaType latestType;
  private @Nullable MediaType answeredType;

  /** It grows with each request, and is halved whenever files were read in vain. */
  private int callsAhead = 16;

  SiteAttachments(CallSite site, InputReader inputs, Loop loop, Listener listener) {
    used = site.attachments();
    model = site.model();
    this.inputs = inputs;
    this.loop = loop;
    this.listener = listener;
    latestType = site.function() == ModelFunction.TRANSCRIBE ? MediaType.WAV : null;
  }

  /** Any route may send any call, so a recording needs all of them to take it. */
  void use(List<Route> pool) {
    takesRecordings =
        pool.stream().noneMatch(route -> route.gateway().api() == Gateway.Api.ANTHROPIC);
  }

  /** Notes the size of a new call's attachments. Returns why it cannot be sent, if it cannot. */
  Result.@Nullable Failure admit(Call call) {
    Input input = used ? inputOf(call) : null;
    if (input instanceof Input.Usable usable) {
      if (usable.hasRecording() && !takesRecordings) {
        return NO_RECORDINGS;
      }
      call.attached = usable.size();
      latestType = call.attached.firstType();
      usable.parts().forEach(part -> note(part.type().medium()));
    }
    return input instanceof Input.Unusable unusable ? unusable.failure() : null;
  }

  private void note(Medium medium) {
    if (model.kind() == Model.Kind.CHAT
        && !model.vouchedFor().contains(medium)
        && unvouched.add(medium)
        && medium == Medium.AUDIO) {
      loop.execute(() -> listener.failed(recordingsRefused()));
    }
  }

  private SqlException recordingsRefused() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        ("nothing proves that model \"%s\" hears recordings; ask about their ai_transcribe"
                + " instead, or have an administrator who knows that it does set the model's"
                + " vouch_for = 'audio'")
            .formatted(model.name()));
  }

  /** The media of the calls so far that the model's {@code vouch_for} does not name. */
  Set<Medium> unvouched() {
    return unvouched;
  }

  private @Nullable Input inputOf(Call call) {
    try {
      return Input.decode(call.text());
    } catch (SqlException e) {
      diskFailed = true;
      loop.execute(() -> listener.failed(e));
      return null;
    }
  }

  /**
   * The first of these calls that could be sent now. It starts to read the files of those at the
   * front.
   */
  @Nullable Call firstReady(Collection<Call> waiting) {
    if (!used) {
      return waiting.iterator().next();
    }
    Call ready = null;
    long bytes = 0;
    for (Call call : Iterables.limit(waiting, callsAhead)) {
      if (isReady(call) && ready == null) {
        ready = call;
      }
      bytes += call.textBytes();
      if (bytes >= MOST_BYTES_AHEAD) {
        break;
      }
    }
    return diskFailed ? null : ready;
  }

  private boolean isReady(Call call) {
    if (call.attached == null) {
      return true;
    }
    Read read = reads.get(call);
    if (read == null) {
      start(call);
    } else if (read.state == State.CHANGED) {
      loop.execute(() -> failIfQueued(call, CHANGED));
    } else if (read.hasRecording && !takesRecordings) {
      loop.execute(() -> failIfQueued(call, NO_RECORDINGS));
      return false;
    }
    return read != null && read.state == State.READY;
  }

  private void start(Call call) {
    if (inputOf(call) instanceof Input.Usable input) {
      Read read = new Read(inputs.load(input), input.hasRecording());
      reads.put(call, read);
      read.loading
          .finished()
          .whenCompleteAsync(
              (unchanged, error) -> {
                if (reads.get(call) != read) {
                  return;
                }
                if (error != null) {
                  listener.failed(SqlException.from(error));
                  return;
                }
                read.state = unchanged ? State.READY : State.CHANGED;
                read.finishedAt = loop.nanos();
                if (!unchanged) {
                  failIfQueued(call, CHANGED);
                }
                listener.ready();
              },
              loop);
    }
  }

  /** A call whose hedge cannot be sent still gets the answer to its open request. */
  private void failIfQueued(Call call, Result.Failure failure) {
    if (call.state == Call.State.QUEUED) {
      listener.unsendable(call, failure);
    }
  }

  /** Of a call that {@link #firstReady} has just given. */
  CallGroup.Content contentOf(Call call) {
    var input = (Input.Usable) requireNonNull(Input.decode(call.text()));
    callsAhead = Math.min(MOST_CALLS_AHEAD, callsAhead + 1);
    return new CallGroup.Content(
        input.text(), requireNonNull(reads.get(call)).loading.attachmentsOf(input));
  }

  /** The call has been sent, or has ended. A retry reads its files again. */
  void release(Call call) {
    if (used && reads.remove(call) instanceof Read read) {
      read.loading.close();
    }
  }

  void tick(long now) {
    if (reads.isEmpty() || !inputs.isShortOfMemory()) {
      return;
    }
    List<Call> stale =
        List.copyOf(
            Maps.filterValues(
                    reads,
                    read -> read.state != State.READING && now - read.finishedAt > LONGEST_HOLD)
                .keySet());
    stale.forEach(this::release);
    callsAhead = stale.isEmpty() ? callsAhead : Math.ceilDiv(callsAhead, 2);
  }

  void answered(CallGroup group) {
    if (group.attached != null) {
      answeredType = group.attached.size().firstType();
    }
  }

  /**
   * What a probe should carry. A type that the model has taken is best, since it may refuse others.
   */
  @Nullable MediaType probeType() {
    MediaType type = answeredType == null ? latestType : answeredType;
    return type != null && type.isAudio() && !takesRecordings ? null : type;
  }
}
