package dev.lanternfish.bench.faults;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.lanternfish.bench.faults.Event.AskedAgain;
import dev.lanternfish.bench.faults.Event.Budget;
import dev.lanternfish.bench.faults.Event.End;
import dev.lanternfish.bench.faults.Event.Failure;
import dev.lanternfish.bench.faults.Event.Halt;
import dev.lanternfish.bench.faults.Event.JobRan;
import dev.lanternfish.bench.faults.Event.Pick;
import dev.lanternfish.bench.faults.Event.Query;
import dev.lanternfish.bench.faults.Event.Read;
import dev.lanternfish.bench.faults.Event.Refreshed;
import dev.lanternfish.bench.faults.Event.Returned;
import dev.lanternfish.bench.faults.Event.Revoked;
import dev.lanternfish.bench.faults.Event.Vanished;
import dev.lanternfish.bench.faults.Event.Write;
import dev.lanternfish.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** The verdict on a run, and how much it rests on. */
public final class Report {
  private static final int SHOWN_FOR_EACH_PROMISE = 20;

  private final History history;
  private final Limits limits;
  private final List<Violation> violations;

  Report(History history, Limits limits) {
    this.history = history;
    this.limits = limits;
    this.violations = Rules.check(history, limits);
  }

  public List<Violation> violations() {
    return violations;
  }

  /** Writes the clients' events, one a line, the gateway's counts and every violation. */
  public void save(Path dir) throws IOException {
    Files.createDirectories(dir);
    Files.write(dir.resolve("violations.json"), Json.write(violations));
    Files.write(dir.resolve("gateway.json"), Json.write(history.gateway()));
    try (var lines =
        Json.MAPPER
            .writer()
            .withRootValueSeparator("\n")
            .writeValues(dir.resolve("events.jsonl").toFile())) {
      lines.writeAll(history.events());
    }
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    history.all(Failure.class).stream()
        .collect(
            groupingBy(
                failure -> failure.reply().state() + " " + summary(failure.reply().message()),
                TreeMap::new,
                toList()))
        .forEach((error, all) -> text.append("%6d x %s%n".formatted(all.size(), error)));
    text.append(
        """
        %,d requests, at most %,d of %,d in a second
        %,d LIMIT queries, %,d reads, %,d ends of statements, %,d stored answers
        %,d inserts under a LIMIT, %,d budgets, %,d queries after a cleared cache
        writes %s
        """
            .formatted(
                history.gateway().arrivals,
                history.gateway().maxWindow,
                limits.quota(),
                history.all(Query.class).size(),
                history.all(Read.class).size(),
                history.all(End.class).size() + history.all(Halt.class).size(),
                history.ledger().values().stream().mapToLong(List::size).sum(),
                history.all(Pick.class).size(),
                history.all(Budget.class).size(),
                history.all(AskedAgain.class).size(),
                history.all(Write.class).stream()
                    .collect(groupingBy(Write::fate, TreeMap::new, counting()))));
    List<CallCount> counts = CallCount.all(history, limits);
    text.append(
        "%,d LIMITs had their calls counted: %,d with an excuse for repeats, %,d with no slack%n"
            .formatted(
                counts.size(),
                counts.stream().filter(count -> count.excuses() > 0).count(),
                counts.stream().filter(count -> count.slack() == 0).count()));
    JobRules jobs = new JobRules(history, limits);
    text.append(
        """
        jobs %s; one bought at most %,d answers again
        %,d users lost a right; their last request came %.1f s later
        %,d clients vanished; their last request came %.1f s later
        """
            .formatted(
                history.all(JobRan.class).stream()
                    .collect(groupingBy(JobRan::shape, TreeMap::new, counting())),
                history.all(JobRan.class).stream().mapToLong(jobs::repeats).max().orElse(0),
                history.all(Revoked.class).size(),
                latest(history.all(Revoked.class), Revoked::tag, Revoked::at),
                history.all(Vanished.class).size(),
                latest(history.all(Vanished.class), Vanished::tag, Vanished::at)));
    BillRules bills = new BillRules(history);
    text.append(
        """
        %,d changes returned their rows, %,d refreshes, %,d jobs under a LIMIT
        %,d bills were judged, and the stored answers of %,d queries
        """
            .formatted(
                history.all(Returned.class).size(),
                history.all(Refreshed.class).size(),
                history.all(Pick.class).stream()
                    .filter(pick -> pick.kind() == Picker.Kind.JOB)
                    .count(),
                bills.judgedBills().count(),
                bills.judgedRecalls().count()));
    violations.stream().collect(groupingBy(Violation::promise)).values().stream()
        .flatMap(alike -> alike.stream().limit(SHOWN_FOR_EACH_PROMISE))
        .forEach(
            each -> text.append("VIOLATION %s: %s%n".formatted(each.promise(), each.evidence())));
    return text.append(violations.size()).append(" violations").toString();
  }

  private <T> double latest(List<T> events, Function<T, String> tag, ToDoubleFunction<T> at) {
    return events.stream()
        .mapToDouble(
            each -> history.gateway().tag(tag.apply(each)).lastArrival - at.applyAsDouble(each))
        .reduce(0, Math::max);
  }

  /** The start of a message without paths, ids and numbers, so that like errors fall together. */
  private static String summary(String message) {
    String line =
        message
            .lines()
            .findFirst()
            .orElse("")
            .replaceFirst(" The row's text begins.*", "")
            .replaceAll("\"[^\"]*/[^\"]*\"|\\w*_\\d\\w*|\\b\\d+\\b", "_");
    return line.substring(0, Math.min(line.length(), 160));
  }
}
