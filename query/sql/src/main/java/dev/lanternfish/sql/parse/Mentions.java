package dev.lanternfish.sql.parse;

import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.Wildcard;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the names in a query that the catalog resolves, which those of WITH queries are not. */
final class Mentions {
  private final List<Mention> all = new ArrayList<>();

  /** Where each WITH query ends, for those whose clause is still open. */
  private final List<Integer> withEnds = new ArrayList<>();

  private final CallPlaces calls = new CallPlaces();
  private final Wildcards wildcards = new Wildcards();
  private final TableReferences references = new TableReferences(all);
  private boolean recording;

  void record() {
    recording = true;
  }

  void add(Mention mention) {
    if (recording) {
      all.add(mention);
    }
  }

  void noteCalls(Consumer<CallPlaces> note) {
    if (recording) {
      note.accept(calls);
    }
  }

  void noteWildcards(Consumer<Wildcards> note) {
    if (recording) {
      note.accept(wildcards);
    }
  }

  void noteReferences(Consumer<TableReferences> note) {
    if (recording) {
      note.accept(references);
    }
  }

  TableReferences references() {
    return references;
  }

  List<Wildcard> wildcards() {
    return wildcards.all();
  }

  CallPlaces calls() {
    return calls;
  }

  /** Notes the alias of the item of FROM that started at an offset and has just ended. */
  void noteAlias(FromItem.@Nullable Alias alias, int start) {
    if (alias != null && !alias.columnNames().isEmpty()) {
      all.replaceAll(mention -> mention.start() >= start ? mention.readByPosition() : mention);
    }
  }

  void endWithQuery(int offset) {
    withEnds.add(offset);
  }

  /** Drops the uses of a WITH clause, once the query that starts with it at an offset has ended. */
  void endQuery(With with, int start) {
    for (With.Item item : with.items().reversed()) {
      int end = withEnds.removeLast();
      int visibleFrom = with.recursive() ? start : end;
      all.removeIf(
          mention ->
              mention.start() >= visibleFrom
                  && mention.name().equals(new QualifiedName(null, item.name())));
    }
  }

  /** In the order of the text. */
  List<Mention> all() {
    return all.stream().sorted(Comparator.comparingInt(Mention::start)).toList();
  }
}
