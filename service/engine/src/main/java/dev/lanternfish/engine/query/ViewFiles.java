package dev.lanternfish.engine.query;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.store.Deletions;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.spi.WrittenFile;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a materialized view keeps beside its rows: which piece of a refresh made each file. */
public final class ViewFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ViewFiles.class);
  private static final String ROOT = "views/";
  private static final String PIECES = ROOT + "pieces-";
  private static final Pattern KEY =
      Pattern.compile(ROOT + "([0-9a-f_]+/)?((pieces|rows)-[0-9a-f-]{36}|outcomes-[0-9a-f-]+)");

  /**
   * The pieces of the last refresh.
   *
   * @param repeatable false if some of them may have random answers of a view from before format 3.
   *     Those were stored under past statements, so only the pieces keep them.
   * @param decisions as in {@link dev.lanternfish.engine.prepare.ViewDecisions}
   * @param byRows in place of pieces, what a refresh by rows or groups left
   */
  record Pieces(
      String lineage,
      List<Piece> pieces,
      boolean repeatable,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, JsonNode> decisions,
      RowRefresh.@Nullable State byRows) {
    static final Pieces NONE = new Pieces("", List.of(), true, Map.of(), null);

    /** Whether they may have answers that computing them again would replace. */
    boolean holdRandomAnswers() {
      return !repeatable && !pieces.isEmpty();
    }
  }

  private final Catalog log;
  private final ObjectStore store;

  public ViewFiles(Services services) {
    this(services.catalog(), services.storage().store());
  }

  ViewFiles(Catalog log, ObjectStore store) {
    this.log = log;
    this.store = store;
  }

  /** Without them, as in a restored store, a refresh computes all rows again. */
  Pieces read(@Nullable String key) {
    try {
      return key == null
          ? Pieces.NONE
          : store
              .get(key)
              .map(file -> Sealed.read(file, Pieces.class, store.uri(key)))
              .orElse(Pieces.NONE);
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("A materialized view will be computed again: {}", e.getMessage());
      return Pieces.NONE;
    }
  }

  boolean exists(@Nullable String key) {
    return key != null && store.stat(key).isPresent();
  }

  /** A log that nothing links, for a refresh that is no job. */
  PieceLog stage(String statement) {
    return new PieceLog(store, ROOT + statement + "/", 0, List.of(), _ -> {});
  }

  /** What it cannot delete now is collected later. */
  void unstage(String statement) {
    try {
      Deletions.under(store, ROOT + statement + "/", _ -> true);
    } catch (SqlException e) {
      LOG.warn("Left the staged rows of statement {} for later: {}", statement, e.getMessage());
    }
  }

  String write(Pieces pieces) {
    String key = PIECES + UUID.randomUUID();
    store.put(key, Sealed.write(pieces));
    return key;
  }

  /** Deletes the files that no view uses. */
  public void collect(Instant now) {
    List<ObjectStore.Listed> files = store.list(ROOT);
    var catalog = new CatalogView(log.snapshot());
    for (ObjectStore.Listed file : files) {
      if (KEY.matcher(file.key()).matches()
          && file.modified().isBefore(now.minus(ViewGenerations.GRACE))
          && ViewGenerations.views(catalog).noneMatch(view -> file.key().equals(view.pieces()))) {
        store.delete(file.key());
      }
    }
  }

  /**
   * Deletes the replaced lists of pieces that describe files which a view's table no longer has. A
   * description holds the least and the greatest value of each column.
   */
  public void forgetErasedFiles(Table table) {
    // Listed first, so that each list's files were written before the table's are listed.
    List<ObjectStore.Listed> lists = store.list(PIECES);
    Set<String> current =
        ViewGenerations.views(new CatalogView(log.snapshot()))
            .map(RelationEntry.Materialized::pieces)
            .collect(toSet());
    Predicate<WrittenFile> isErased = table.erasedFrom(store);
    lists.stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> KEY.matcher(key).matches() && !current.contains(key))
        .filter(
            key ->
                read(key).pieces().stream()
                    .flatMap(piece -> piece.writtenFiles().stream())
                    .anyMatch(isErased))
        .forEach(store::delete);
  }
}
