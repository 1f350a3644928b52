package dev.lanternfish.bench.faults;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The clients that a full run has beyond those of the short one.
 *
 * @param repeated each is a client of its own while the faults last
 * @param inCalm each is taken once after the recovery, side by side
 */
record Extras(Client.Work setUp, List<Repeated> repeated, List<Load.Step> inCalm) {
  static final Extras NONE = new Extras(_ -> {}, List.of(), List.of());

  private static final int BILLS_IN_CALM = 20;

  record Repeated(Duration pause, Load.Step step) {}

  static Extras full(int quota) {
    Duration brief = Duration.ofMillis(500);
    Duration longer = Duration.ofSeconds(4);
    Repeated editing =
        new Repeated(
            Duration.ofSeconds(1),
            client -> new Editor(client).edit(client.oneOf(Editor.Kind.values())));
    Feed feed = new Feed();
    Repeated feeding = new Repeated(Duration.ofMillis(100), feed::insert);
    return new Extras(
        sql -> {
          Notes.fill(sql);
          Feed.create(sql);
        },
        List.of(
            feeding,
            feeding,
            feeding,
            feeding,
            feeding,
            feeding,
            new Repeated(Duration.ofSeconds(1), feed::update),
            new Repeated(Duration.ofSeconds(2), feed::check),
            new Repeated(Duration.ofSeconds(20), feed::collect),
            editing,
            editing,
            new Repeated(longer, client -> new Editor(client).editInJob()),
            new Repeated(Duration.ofSeconds(10), client -> new Editor(client).tidy()),
            new Repeated(Duration.ofSeconds(2), client -> new Editor(client).count()),
            new Repeated(
                brief,
                client -> new Refresher(client).refresh(client.oneOf(Refresher.Kind.values()))),
            new Repeated(longer, client -> new Picker(client, quota).pickInJob()),
            new Repeated(brief, client -> new Accountant(client).buy())),
        List.of(
            client -> {
              feed.insert(client);
              feed.update(client);
              feed.collect(client);
              feed.check(client);
            },
            Extras::changeNotes,
            client -> new Picker(client, quota).pickInJob(),
            Extras::checkBooks));
  }

  /** Takes a folder that all nodes can read. */
  Extras withLoads(Path folder) {
    Inbox inbox = new Inbox(folder);
    Repeated loading = new Repeated(Duration.ofSeconds(2), inbox::load);
    return plus(
        inbox::create,
        List.of(new Repeated(Duration.ofSeconds(1), inbox::deliver), loading, loading, loading),
        inbox::loadAll);
  }

  Extras withSlowClient(Load.Step step) {
    return plus(_ -> {}, List.of(new Repeated(Duration.ofSeconds(15), step)), step);
  }

  private Extras plus(Client.Work moreSetUp, List<Repeated> clients, Load.Step stepInCalm) {
    return new Extras(
        sql -> {
          setUp.run(sql);
          moreSetUp.run(sql);
        },
        Stream.concat(repeated.stream(), clients.stream()).toList(),
        Stream.concat(inCalm.stream(), Stream.of(stepInCalm)).toList());
  }

  /** One after another, since a conflict would be a fair reason to fail. */
  private static void changeNotes(Client client) throws InterruptedException {
    Editor editor = new Editor(client);
    editor.tidy();
    for (Editor.Kind kind : Editor.Kind.values()) {
      editor.edit(kind);
      new Refresher(client).refresh(Refresher.Kind.STATEMENT);
    }
    editor.editInJob();
    new Refresher(client).refresh(Refresher.Kind.JOB);
    editor.count();
  }

  private static void checkBooks(Client client) throws InterruptedException {
    Accountant accountant = new Accountant(client);
    accountant.recall();
    accountant.checkAudit();
    for (int i = 0; i < BILLS_IN_CALM; i++) {
      accountant.buy();
    }
  }
}
