package dev.lanternfish.acceptance;

import dev.lanternfish.bench.process.LocalPostgres;
import java.io.IOException;

/** The tests' PostgreSQL server, to compare answers with. */
public final class Postgres extends LocalPostgres {
  private Postgres() throws IOException, InterruptedException {
    super(TestCluster.tool(""));
  }

  public static Postgres start() {
    try {
      return new Postgres();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
