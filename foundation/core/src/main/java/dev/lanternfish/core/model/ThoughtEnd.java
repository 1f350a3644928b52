package dev.lanternfish.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Where the answer starts in a reply that may begin with the model's thought, as the model's {@code
 * thought_end} declares it. A reply that can be read in two ways has no answer. No word of the
 * request is interpreted.
 */
public sealed interface ThoughtEnd {
  /**
   * For a request on the model's route.
   *
   * @param texts UTF-8
   */
  static ThoughtEnd of(Model model, Question question, List<byte[]> texts) {
    if (model.thoughtEnd() instanceof String marker) {
      return marker.isEmpty() ? new None() : new Marker(marker);
    }
    // That API returns thoughts in blocks of their own.
    return model.gateway().api() == Gateway.Api.ANTHROPIC
        ? new None()
        : new Undeclared(ImmutableSet.copyOf(Undeclared.tagsIn(question.instruction())))
            .with(texts);
  }

  /** The same for a request that also has these texts, which are UTF-8. */
  default ThoughtEnd with(List<byte[]> texts) {
    return this;
  }

  /** The reply without the one thought that it is sure to start with, if any. */
  Optional<String> afterThought(String reply);

  /** Whether a text can be an answer, once any thought is off. Stored answers must pass it too. */
  boolean admits(String answer);

  /** Whether a reply that was cut off had begun with a thought. */
  boolean startsWithThought(String reply);

  /** Why a reply has no answer, and what to declare. It quotes nothing of the reply. */
  String complaint();

  /**
   * Empty if the answer cannot be told from a thought.
   *
   * @param isWhole whether a text proves by its form that it holds only an answer, as JSON does
   */
  default Optional<String> answerIn(String reply, Predicate<String> isWhole) {
    return isWhole.test(reply)
        ? Optional.of(reply)
        : afterThought(reply).filter(answer -> admits(answer) || isWhole.test(answer));
  }

  /** The reply is the answer. */
  record None() implements ThoughtEnd {
    @Override
    public Optional<String> afterThought(String reply) {
      return Optional.of(reply);
    }

    @Override
    public boolean admits(String answer) {
      return true;
    }

    @Override
    public boolean startsWithThought(String reply) {
      return false;
    }

    @Override
    public String complaint() {
      throw new IllegalStateException("every reply is an answer");
    }
  }

  /** Each reply holds the marker exactly once, and the answer follows it. */
  record Marker(String marker) implements ThoughtEnd {
    @Override
    public Optional<String> afterThought(String reply) {
      int at = reply.indexOf(marker);
      return at >= 0 && at == reply.lastIndexOf(marker)
          ? Optional.of(reply.substring(at + marker.length()).stripLeading())
          : Optional.empty();
    }

    @Override
    public boolean admits(String answer) {
      return !answer.contains(marker);
    }

    @Override
    public boolean startsWithThought(String reply) {
      return true;
    }

    @Override
    public String complaint() {
      return "the reply does not hold the model's thought_end, '%s', exactly once"
          .formatted(marker);
    }
  }

  /**
   * Only a leading {@code <think>} block is taken for a thought. Whatever else may end one leaves
   * the reply without an answer.
   *
   * @param requestTags the tags that the request holds, which an answer may quote
   */
  record Undeclared(Set<String> requestTags) implements ThoughtEnd {
    private static final String OPENING = "<think>";
    private static final String CLOSING = "</think>";

    /** Models write these whatever they are asked, so the request never accounts for them. */
    private static final List<String> KNOWN_ENDS =
        List.of(
            CLOSING,
            "</thinking>",
            "</thought>",
            "</reasoning>",
            "</seed:think>",
            "[/THINK]",
            "◁/think▷",
            "<channel|>",
            "<|channel|>final",
            "<unused95>");

    /** The one such end that has no bracket. */
    private static final String BARE_END = "assistantfinal";

    private static final List<String> SIGNS_OF_TAGS =
        List.of("</", "[/", "<|", "|>", "<｜", "｜>", "◁", OPENING);

    /** Tags count with their names, so that a row's HTML does not excuse {@code </ponder>}. */
    private static final Pattern TAG =
        Pattern.compile(
            "<think>|(?:</|\\[/|<[|｜]|◁)[^\\s<>\\[\\]|｜◁▷]{0,60}+(?:[|｜]?>|[]▷])?|\\w{0,30}+[|｜]>");

    private static final VarHandle LONGS =
        MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    /** The second byte of the triangle in {@link #SIGNS_OF_TAGS}. */
    private static final int OF_TRIANGLE = 0x97;

    @Override
    public ThoughtEnd with(List<byte[]> texts) {
      List<String> tags = new ArrayList<>();
      for (byte[] text : texts) {
        if (mayHaveTags(text)) {
          tags.addAll(tagsIn(new String(text, UTF_8)));
        }
      }
      return tags.isEmpty()
          ? this
          : new Undeclared(ImmutableSet.copyOf(Iterables.concat(requestTags, tags)));
    }

    /** Every sign has an angle bracket, a square one or a triangle, and few texts have any. */
    private static boolean mayHaveTags(byte[] text) {
      if (text.length < Long.BYTES) {
        return true;
      }
      long found = 0;
      for (int at = 0; at < text.length; at += Long.BYTES) {
        long eight = (long) LONGS.get(text, Math.min(at, text.length - Long.BYTES));
        found |=
            equalTo(eight | (('<' ^ '>') * EACH_BYTE), '>')
                | equalTo(eight, '[')
                | equalTo(eight, OF_TRIANGLE);
      }
      return (found & (EACH_BYTE << 7)) != 0;
    }

    /** The top bit of some byte is set if any of the eight is this one. */
    private static long equalTo(long eight, int wanted) {
      long differences = eight ^ (wanted * EACH_BYTE);
      return (differences - EACH_BYTE) & ~differences;
    }

    private static boolean mayHaveTags(String text) {
      return text.indexOf('<') >= 0
          || text.indexOf('>') >= 0
          || text.indexOf('[') >= 0
          || text.indexOf('◁') >= 0;
    }

    private static List<String> tagsIn(String text) {
      return mayHaveTags(text) && Iterables.any(SIGNS_OF_TAGS, text::contains)
          ? TAG.matcher(text).results().map(MatchResult::group).toList()
          : List.of();
    }

    @Override
    public Optional<String> afterThought(String reply) {
      boolean isOneBlock =
          startsWithThought(reply)
              && reply.indexOf(OPENING) == reply.lastIndexOf(OPENING)
              && !requestTags.contains(OPENING)
              && !requestTags.contains(CLOSING);
      return isOneBlock ? new Marker(CLOSING).afterThought(reply) : Optional.of(reply);
    }

    @Override
    public boolean admits(String answer) {
      if (!mayHaveTags(answer)) {
        return !answer.contains(BARE_END);
      }
      return !startsWithThought(answer)
          && !answer.contains(BARE_END)
          && KNOWN_ENDS.stream().noneMatch(answer::contains)
          && tagsIn(answer).stream()
              .allMatch(tag -> tag.equals(OPENING) || requestTags.contains(tag));
    }

    @Override
    public boolean startsWithThought(String reply) {
      return reply.stripLeading().startsWith(OPENING);
    }

    @Override
    public String complaint() {
      return "the reply has markup that may end a thought; set the model's thought_end to 'none'"
          + " if its replies hold no thoughts, or else to the marker that ends them, such as"
          + " '</think>'";
    }
  }
}
