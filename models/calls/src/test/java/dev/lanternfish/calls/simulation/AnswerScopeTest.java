package dev.lanternfish.calls.simulation;

import static dev.lanternfish.calls.simulation.Run.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.core.model.Model;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements of different scopes never meet, in the store or in flight. Those of one pay once. */
class AnswerScopeTest extends Simulated {
  private static final Model.Sharing ROLE = Model.Sharing.ofRole(7);
  private static final List<Model.Sharing> SHARINGS =
      List.of(Model.Sharing.USER, ROLE, Model.Sharing.USER, ROLE, Model.Sharing.ALL);
  private static final List<String> USERS = List.of("ana", "bo", "cy", "di");
  private static final Set<String> MEMBERS = Set.of("ana", "bo");

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachScopeBuysEachTextOnce(int seed) {
    var random = new Random(seed);
    Model.Sharing sharing = SHARINGS.get(seed % SHARINGS.size());
    gateway.medianSeconds = 4;
    List<Run> runs = new ArrayList<>();
    Set<List<String>> bought = new HashSet<>();
    for (int number = 1; number <= 12; number++) {
      int first = random.nextInt(10);
      Run run = world.query(rows("text", 20).subList(first, first + 10));
      run.sharing = sharing;
      run.user = USERS.get(random.nextInt(USERS.size()));
      run.roles = Set.of(MEMBERS.contains(run.user) ? ROLE : Model.Sharing.ofRole(8));
      if (random.nextBoolean()) {
        // It refreshes a view, which another user may have refreshed first.
        run.view = new Model.Cache(-number, Duration.ofDays(365));
        run.answersOf = !run.user.equals("ana") && random.nextBoolean() ? "ana" : null;
      }
      run.texts.forEach(text -> bought.add(List.of(scopeOf(run), text)));
      runs.add(run.start());
      world.time.run(random.nextInt(4) == 0 ? 30 : 0.5);
      assertThat(gateway.arrivals).as("nobody waits for another scope").hasSize(bought.size());
    }

    runs.forEach(run -> run.finish().assertRight());
    assertThat(gateway.arrivals).hasSize(bought.size());
  }

  private static String scopeOf(Run run) {
    if (run.sharing.equals(Model.Sharing.ALL) || run.roles.contains(run.sharing)) {
      return "shared";
    }
    boolean isOthersView = run.answersOf != null || (run.view != null && run.sharing.equals(ROLE));
    return isOthersView ? run.id : run.user;
  }
}
