package dev.lanternfish.calls.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import dev.lanternfish.calls.input.Input;
import dev.lanternfish.calls.input.ProbeMedia;
import dev.lanternfish.calls.send.Sender;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.attachment.MediaType;
import dev.lanternfish.core.attachment.Medium;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Question;
import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Some gateways drop attachments, and answer about the text alone. So a site with pictures or PDFs
 * sends no row on a route until the model has read back six random digits from one. A proof serves
 * all of this worker's statements for ten minutes.
 */
final class SightProof {
  private static final long LIFETIME = MINUTES.toNanos(10);
  private static final int MOST_MISSES = 3;

  /** Once so many billed probes have brought no proof, the next count against the budget. */
  private static final int MOST_FREE_PROBES = 16;

  private static final int LEAST_NUMBER = 100_000;

  /** After this, or twice a row's usual time, another probe joins one that has no reply yet. */
  private static final long PATIENCE = SECONDS.toNanos(5);

  private static final int USUAL_CAP = 128;
  private static final int CAP_WITH_THOUGHTS = 4096;
  private static final byte[] TEXT =
      "Which six digits are printed in the attached file? Reply with only those digits."
          .getBytes(UTF_8);

  private record Challenge(RemoteModel.Sight subject, String digits) {}

  private final Model model;
  private final RemoteModel remote;
  private final Packer packer;
  private final Sender sender;
  private final SharedSite site;
  private final Map<CallGroup, Challenge> open = new HashMap<>();
  private @Nullable Challenge proposed;
  private long lastSentAt;
  private int misses;
  private int billedProbes;
  private int cap = USUAL_CAP;

  SightProof(Model model, RemoteModel remote, Packer packer, Sender sender, SharedSite site) {
    // Digits prove sight even inside a thought, so the whole reply is searched.
    this.model = model.withoutThoughtEnd();
    this.remote = remote;
    this.packer = packer;
    this.sender = sender;
    this.site = site;
  }

  /** A medium of the site's rows that has no proof now. While there is one, no row may be sent. */
  @Nullable Medium unproven(long now) {
    for (Medium medium : site.attachments().unvouched()) {
      if (now >= remote.provenUntil.getOrDefault(subject(medium), Long.MIN_VALUE)) {
        return medium;
      }
    }
    return null;
  }

  /** A gateway can move while a statement runs, so it is the sender that knows where it is. */
  private RemoteModel.Sight subject(Medium medium) {
    return new RemoteModel.Sight(sender.endpoint(), model.parameters(), medium);
  }

  /** No probe can prove that a model hears, so a site with recordings only awaits its failure. */
  boolean mayProbe(long now) {
    long patience = Math.max(PATIENCE, 2 * remote.habits(site.callSite()).usualNanos());
    return misses < MOST_MISSES
        && !site.attachments().unvouched().contains(Medium.AUDIO)
        && (open.isEmpty() || now - lastSentAt > patience << Math.min(open.size() - 1, 5));
  }

  CallGroup probe(Medium medium) {
    String digits = String.valueOf(site.loop().random().nextInt(LEAST_NUMBER, 10 * LEAST_NUMBER));
    proposed = new Challenge(subject(medium), digits);
    MediaType type = medium == Medium.PDF ? MediaType.PDF : MediaType.PNG;
    var question =
        new Question(
            ModelFunction.COMPLETE,
            "",
            new AnswerShape.Text(),
            new Question.Size(cap, 0, true),
            false);
    CallGroup probe =
        packer.probeOfSight(
            remote.prompt(model, question),
            new CallGroup.Attached(
                new Input.Size(TEXT.length, 0, ProbeMedia.tokens(type, 0), type),
                () ->
                    new CallGroup.Content(
                        TEXT,
                        List.of(
                            medium == Medium.PDF
                                ? ProbeMedia.pageOf(digits)
                                : ProbeMedia.pictureOf(digits)))));
    probe.isFree = billedProbes < MOST_FREE_PROBES;
    return probe;
  }

  /** A probe leaves as soon as it is proposed, or never. */
  void sent(CallGroup group, long now) {
    if (group.provesSight && proposed != null) {
      open.put(group, proposed);
      lastSentAt = now;
    }
  }

  /** The request is over, with or without a reply. */
  void closed(CallGroup group) {
    if (group.provesSight) {
      open.remove(group);
    }
  }

  /** Call it before {@link #closed}. */
  void replied(CallGroup probe, Outcome outcome, long now) {
    billedProbes += outcome.usage().inputTokens() + outcome.usage().outputTokens() > 0 ? 1 : 0;
    if (!(outcome instanceof Outcome.Answered reply
        && open.get(probe) instanceof Challenge(RemoteModel.Sight subject, String digits))) {
      return;
    }
    Result result = reply.results().getFirst();
    if (result instanceof Result.Value(byte[] text) && names(new String(text, UTF_8), digits)) {
      remote.provenUntil.values().removeIf(until -> until <= now);
      remote.provenUntil.put(subject, now + LIFETIME);
      misses = 0;
      billedProbes = 0;
    } else if (result instanceof Result.Failure failure
        && failure.reason() == Answer.Reason.CUT_OFF
        && probe.fullCap < CAP_WITH_THOUGHTS) {
      cap = CAP_WITH_THOUGHTS;
    } else if (++misses == MOST_MISSES) {
      site.loop().execute(() -> site.host().fail(blindness(subject.medium())));
    }
  }

  /** Models may set digits apart, as in "123 456". A longer number is no match. */
  private static boolean names(String reply, String digits) {
    String spaced = String.join("[ ,.\\-]{0,2}", Splitter.fixedLength(1).split(digits));
    return Pattern.compile("(?<!\\d)" + spaced + "(?!\\d)").matcher(reply).find();
  }

  private SqlException blindness(Medium medium) {
    return new SqlException(
        SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION,
        ("model \"%s\" does not see %s through gateway \"%s\": three times, it did not read back"
                + " the digits printed in one; if you know that it gets them, set the model's"
                + " vouch_for = '%s'")
            .formatted(
                model.name(),
                medium == Medium.PDF ? "PDFs" : "pictures",
                model.gateway().name(),
                medium.name().toLowerCase(Locale.ROOT)));
  }
}
