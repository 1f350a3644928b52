package dev.lanternfish.calls.request;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.cache.CacheBuilder;
import dev.lanternfish.calls.spending.SiteTally;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.FusedQuestions;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.core.model.ThoughtEnd;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Prompt;
import dev.lanternfish.gateway.provider.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One route's requests that hold several sites' questions about one text. The site that sends one
 * pays for it and hedges it. Such a request never fails a row: a part without an answer is asked
 * again alone, and judged then.
 */
final class FusedRequests {
  private static final int REMEMBERED_PROMPTS = 64;
  private static final int MOST_FAULTS = 4;
  private static final long SHORTEST_REST = MILLISECONDS.toNanos(50);

  /** As for a lone request, which a later answer frees from a longer {@code Retry-After}. */
  private static final long LONGEST_REST = SECONDS.toNanos(5);

  private final SharedSite site;
  private final Fusion fusion;
  private final Model model;
  private final RemoteModel remote;
  private final TokenUse tokens;
  private final CallGroup.Listener route;
  private @Nullable Map<List<Question>, Prompt> prompts;

  FusedRequests(
      SharedSite site,
      Fusion fusion,
      Model model,
      RemoteModel remote,
      TokenUse tokens,
      CallGroup.Listener route) {
    this.site = site;
    this.fusion = fusion;
    this.model = model;
    this.remote = remote;
    this.tokens = tokens;
    this.route = route;
  }

  /** Null if the call has no company that can go now. */
  @Nullable CallGroup requestFor(Call first, SiteTally.Purpose purpose) {
    if (site.callSite().company() == 0) {
      return null;
    }
    List<Call> parts = fusion.callsWith(first);
    if (parts.size() == 1) {
      return null;
    }
    Prompt prompt = promptFor(parts.stream().map(call -> call.prompt.question()).toList());
    int bytes = first.textBytes();
    var group =
        new CallGroup(
            List.of(first),
            bytes,
            prompt,
            tokens.load(prompt, 1, bytes, false),
            prompt.fullCap(1, bytes),
            purpose,
            route);
    group.parts = parts;
    return group;
  }

  private Prompt promptFor(List<Question> questions) {
    if (prompts == null) {
      prompts =
          CacheBuilder.newBuilder()
              .concurrencyLevel(1)
              .maximumSize(REMEMBERED_PROMPTS)
              .<List<Question>, Prompt>build()
              .asMap();
    }
    return prompts.computeIfAbsent(
        questions, _ -> remote.prompt(model, new FusedQuestions(questions).asOne(model)));
  }

  /** Any request of the route has left. A call that has gone alone is judged alone. */
  void sent(CallGroup group, long now) {
    if (site.callSite().company() > 0) {
      for (Fusion.Part part : openParts(group)) {
        part.goesAlone |= !group.isFused();
        part.call.rides = part.call != group.calls.getFirst();
        part.site.noteAsked(part.call, now);
      }
    }
  }

  private List<Fusion.Part> openParts(CallGroup group) {
    return group.parts.stream().flatMap(call -> Stream.ofNullable(fusion.partOf(call))).toList();
  }

  /** A call that is left as it was goes back to the head of its site's queue. */
  void ended(CallGroup group, Outcome outcome, Monitor monitor, long now) {
    switch (outcome) {
      case Outcome.Answered reply -> {
        monitor.replied(group, now);
        // A cap is learned only for the site's own question.
        tokens.observe(group.load(), 1, 0, reply.usage());
        fusion.replied(deliver(group, reply));
      }
      case Outcome.Reworded _ -> {}
      case Outcome.Throttled(Duration retryAfter, String detail, _) -> {
        if (!group.isFlex()) {
          monitor.throttled(group, detail, now);
          monitor.rowsTurnedAway("HTTP 429", now);
        }
        rest(group, retryAfter);
      }
      case Outcome.Transient fault -> faulted(group, fault, monitor, now);
      default -> {
        fusion.replied(false);
        openParts(group).forEach(part -> part.goesAlone = true);
      }
    }
  }

  /** Most faults are chance, but one that the text causes must be met alone to fail its row. */
  private void faulted(CallGroup group, Outcome.Transient fault, Monitor monitor, long now) {
    monitor.faulted(group, fault.cause(), fault.detail(), now);
    for (Fusion.Part part : openParts(group)) {
      part.goesAlone |= ++part.faults >= MOST_FAULTS;
    }
    rest(group, fault.retryAfter());
  }

  /** The parts wake together, and so are fused again. */
  private void rest(CallGroup group, Duration retryAfter) {
    List<Fusion.Part> idle =
        openParts(group).stream()
            .filter(part -> part.call.state == Call.State.SENT && part.call.ownRequests == 0)
            .toList();
    idle.forEach(part -> part.site.calls().move(part.call, Call.State.RESTING));
    long nanos =
        Math.min(retryAfter.toNanos(), LONGEST_REST)
            + site.loop().random().nextLong(SHORTEST_REST, 2 * SHORTEST_REST);
    site.loop().schedule(() -> idle.forEach(FusedRequests::wake), nanos);
  }

  private static void wake(Fusion.Part part) {
    if (part.call.state == Call.State.RESTING) {
      part.site.calls().retry(part.call);
      part.wakeSite.run();
    }
  }

  /** The statement that sent the request has ended. */
  void inherited(CallGroup group, Outcome outcome) {
    if (outcome instanceof Outcome.Answered reply) {
      var _ = deliver(group, reply);
    }
  }

  /** Gives each part its answer. Says whether any had one. */
  private boolean deliver(CallGroup group, Outcome.Answered reply) {
    var asked = (FusedQuestions) group.prompt().question().shape();
    List<byte @Nullable []> values =
        reply.results().getFirst() instanceof Result.Value(byte[] all) ? asked.split(all) : null;
    Model model = group.prompt().model();
    boolean any = false;
    for (int i = 0; i < group.parts.size(); i++) {
      Call call = group.parts.get(i);
      Fusion.Part part = fusion.partOf(call);
      byte[] value = values == null ? null : values.get(i);
      if (value == null || mayHoldThought(model, call, value)) {
        if (part != null) {
          part.goesAlone = true;
        }
        continue;
      }
      any = true;
      if (part != null) {
        part.site.standing().replied();
        part.site.standing().gotValue(requireNonNull(call.askedIn));
        part.site.failedRows().valueBought();
      }
      call.answered(new Result.Value(value), reply.servedBy(model), 0);
    }
    return any;
  }

  /** Prose must pass the test that it would meet alone, and meets again once it is stored. */
  private static boolean mayHoldThought(Model model, Call call, byte[] value) {
    Question question = call.prompt.question();
    if (!(question.shape() instanceof AnswerShape.Text prose)) {
      return false;
    }
    String answer = (String) prose.decode(value);
    try {
      // A call that another request has answered has no text any more.
      return !ThoughtEnd.of(model, question, List.of()).admits(answer)
          && !(call.state == Call.State.SENT
              && ThoughtEnd.of(model, question, List.of(call.text())).admits(answer));
    } catch (SqlException diskFailed) {
      return true;
    }
  }
}
