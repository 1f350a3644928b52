package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.fakemodel.Answers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FunctionsTest extends CallsFixture {
  @Test
  void eachFunctionGivesItsType() {
    Statement statement = statement();
    Answers expected = Answers.to("text");

    assertThat(value(statement, ModelFunction.COMPLETE)).isEqualTo(expected.text());
    assertThat(value(statement, ModelFunction.TRANSLATE, "French")).isEqualTo(expected.text());
    assertThat(value(statement, ModelFunction.FILTER, "Angry?")).isEqualTo(expected.yes(20));
    assertThat(value(statement, ModelFunction.SENTIMENT))
        .isEqualTo(expected.choice(List.of("positive", "negative", "neutral", "mixed")));
    assertThat(value(statement, ModelFunction.EXTRACT, List.of("id")))
        .isEqualTo("{\"id\": \"" + expected.field("id") + "\"}");
    assertThat(statement.finish().calls()).isEqualTo(5);
  }

  @Test
  void labelsMayVaryByRowAndBadOnesCostNothing() {
    Statement statement = statement();
    CallSite site = site(ModelFunction.CLASSIFY).build();
    List<List<String>> labels =
        IntStream.range(0, 30).mapToObj(i -> rows("set" + i % 10, 3)).toList();

    var answers = labels.stream().map(set -> statement.ask(site, "text", set)).toList();

    for (int i = 0; i < labels.size(); i++) {
      assertThat(get(answers.get(i)))
          .isEqualTo(new Answer.Value(Answers.to("text").choice(labels.get(i))));
    }
    assertThatThrownBy(() -> get(statement.ask(site, "text", List.of())))
        .hasMessageContaining("needs 1 to 1000 labels");
    assertThatThrownBy(() -> get(statement.ask(site, "text", Arrays.asList("a", null))))
        .hasMessageContaining("a NULL among its labels");
    assertThat(gateway.stats().arrivals).isEqualTo(10);
  }

  @Test
  void embeddingsTravelInBatchesAndOneBadInputSpoilsNoOther() {
    gateway.configure(Map.of("shuffle_embeddings", true, "max_embedding_inputs", 16));
    List<String> texts = new ArrayList<>(rows("row", 600));
    texts.addAll(100, List.of("POISON", "BROKENROW", ""));

    var answers = statement().askAll(site(ModelFunction.EMBED).build(), texts);

    for (int i = 0; i < texts.size(); i++) {
      if (texts.get(i).startsWith("row")) {
        float[] vector = Answers.to(texts.get(i)).embedding();
        assertThat(get(answers.get(i)))
            .isEqualTo(
                new Answer.Value(
                    IntStream.range(0, vector.length).mapToObj(k -> (double) vector[k]).toList()));
      } else {
        assertThat(get(answers.get(i))).isInstanceOf(Answer.RowFailure.class);
      }
    }
    assertThat(gateway.stats().arrivals).isLessThan(300);
  }

  @Test
  void packsRowsAndUnpacksRepliesWhoseIdsAreWrong() {
    SiteBuilder packed = site(ModelFunction.SUMMARIZE);
    packed.packRows = 16;

    assertThat(run(NO_HEDGING, packed.build(), rows("row", 6400)).calls()).isBetween(400L, 1200L);

    gateway.configure(Map.of("share_mixed_up", 1));
    assertThat(run(NO_HEDGING, packed.build(), rows("other", 160)).calls()).isGreaterThan(160);
  }

  @Test
  void aGroupLargerThanTheContextIsReducedAndNotPaidForAgain() {
    gateway.configure(Map.of("context_tokens", 1000));
    CallSite site = site(ModelFunction.AGGREGATE).build();
    List<String> group = new ArrayList<>(rows("a ticket's text ".repeat(10), 500));
    group.add("one long text ".repeat(1000));

    Answer first = get(statement().ask(site, group, "Sum up"));
    long answered = gateway.stats().answered;

    assertThat(first).isInstanceOf(Answer.Value.class);
    assertThat(gateway.stats().inputTokens).isGreaterThan(500 * 160 / 4);
    assertThat(get(statement().ask(site, group, "Sum up"))).isEqualTo(first);
    assertThat(gateway.stats().answered).isEqualTo(answered);
    assertThat(get(statement().ask(site, List.of("alone"), "Sum up")))
        .isEqualTo(new Answer.Value(Answers.to("alone").text()));
  }

  private Object value(Statement statement, ModelFunction function, Object... options) {
    return ((Answer.Value) get(statement.ask(site(function).build(), "text", options))).value();
  }
}
