package dev.lanternfish.calls.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.AnswerShape;
import dev.lanternfish.core.model.Confidence;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecodedAnswersTest {
  private final AnswerShape label = new AnswerShape.Label(List.of("a"));
  private final DecodedAnswers answers = new DecodedAnswers();

  @Test
  void rowsWithOneLabelShareItsAnswer() {
    assertThat(answers.of(label, "a".getBytes(UTF_8)))
        .isSameAs(answers.of(label, "a".getBytes(UTF_8)));
  }

  @Test
  void eachAnswerIsItsOwnBytesInItsOwnShape() {
    var random = new Random(1);
    List<AnswerShape> shapes = List.of(label, new AnswerShape.LabelSet(List.of("a")));
    for (int step = 0; step < 20_000; step++) {
      AnswerShape shape = shapes.get(random.nextInt(2));
      byte[] stored = ("[\"" + random.nextInt(600) + "\"]").getBytes(UTF_8);
      if (Confidence.appliesTo(shape) && random.nextBoolean()) {
        stored = Confidence.attach(stored, random.nextInt(3) / 2.0);
      }

      assertThat(answers.of(shape, stored))
          .isEqualTo(new Answer.Value(Confidence.decode(shape, stored)));
    }
  }
}
