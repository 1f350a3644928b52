package dev.lanternfish.planner.load;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;

/**
 * Tells the readers of a load which of the columns that may have been renamed its statement reads,
 * in any scan of their path. The plan must be pruned.
 *
 * <pre>
 * Join                        the same, with the note READ on id, old and new in both scans
 *   Scan (id, old, new)
 *   Scan (id, old)
 * </pre>
 */
public final class MarkReadColumns {
  private MarkReadColumns() {}

  public static Rel apply(Rel rel) {
    SetMultimap<String, Column> read = HashMultimap.create();
    for (Rel each : SharedQueries.relations(rel)) {
      for (Rel node : Rels.allNodes(each)) {
        if (node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Files files) {
          scan.positions().stream()
              .filter(position -> position >= 0)
              .map(files.columns()::get)
              .filter(column -> files.has(Note.MAY_BE_RENAMED, column))
              .forEach(column -> read.put(files.name(), column));
        }
      }
    }
    return read.isEmpty()
        ? rel
        : SharedQueries.everywhere(rel, each -> Rels.rewrite(each, node -> mark(node, read)));
  }

  private static Rel mark(Rel node, SetMultimap<String, Column> read) {
    if (!(node instanceof Rel.Scan scan && scan.source() instanceof ScanSource.Files files)) {
      return node;
    }
    ScanSource.Files marked = files;
    for (Column column : read.get(files.name())) {
      if (files.has(Note.MAY_BE_RENAMED, column)) {
        marked = marked.withOption(Note.READ.key(column), "");
      }
    }
    return new Rel.Scan(marked, scan.variables(), scan.positions());
  }
}
