package dev.lanternfish.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.calls.flight.VectorSpaceFiles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class VectorSpaceTest extends CallsFixture {
  @Test
  void aDamagedRecordOfAModelsVectorsFailsTheStatementAndIsNamed() {
    CallSite embed = site(ModelFunction.EMBED).build();
    get(statement().ask(embed, "one text"));
    String record = store.list(VectorSpaceFiles.RECORDS).getFirst().key();
    byte[] sound = store.get(record).orElseThrow();
    store.replace(record, Arrays.copyOf(sound, sound.length / 2));
    List.copyOf(workers).forEach(Node::stop);
    startWorker("new");

    assertThatThrownBy(() -> get(statement().ask(embed, "another text")))
        .cause()
        .hasMessageContaining(record)
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DATA_CORRUPTED));

    store.replace(record, sound);
    assertThat(get(statement().ask(embed, "another text"))).isInstanceOf(Answer.Value.class);
  }
}
