package dev.lanternfish.scheduler.piece;

import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.calls.outcomes.OutcomeSeries;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one run of a job knows to be finished, and keeps in the store for the next. A piece counts
 * only once a segment that holds it is linked, and only the run that holds the job's epoch can link
 * one. Any thread may use it.
 */
public final class PieceLog {
  private static final Logger LOG = LoggerFactory.getLogger(PieceLog.class);

  /** Past this many, the segments are merged, so that a successor reads few. */
  private static final int MAX_SEGMENTS = 16;

  /**
   * @param dealt by stage, how many of its units had been given to pieces
   * @param outcomes where the job's table of outcomes is saved, with every entry that these pieces
   *     used
   */
  record Segment(List<Piece> pieces, Map<String, Integer> dealt, List<OutcomeSeries> outcomes) {
    /** Format 2 has no outcomes. */
    Segment {
      outcomes = requireNonNullElse(outcomes, List.of());
    }
  }

  private final ObjectStore store;
  private final String folder;
  private final int resumes;
  private final Consumer<List<String>> link;
  private final Object writing = new Object();
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<String, Integer> dealt = new HashMap<>();
  private final Map<String, OutcomeSeries> outcomes = new LinkedHashMap<>();
  private List<String> segments;

  /**
   * Reads what earlier runs recorded.
   *
   * @param folder the prefix of all the job's keys
   * @param resumes how often the job has been resumed
   * @param segments the job's links, as they stood when this run got its epoch
   * @param link replaces them, or throws if this run no longer holds the job
   */
  public PieceLog(
      ObjectStore store,
      String folder,
      int resumes,
      List<String> segments,
      Consumer<List<String>> link) {
    this.store = store;
    this.folder = folder;
    this.resumes = resumes;
    this.link = link;
    this.segments = segments;
    segments.forEach(key -> add(read(key)));
  }

  public String folder() {
    return folder;
  }

  public int resumes() {
    return resumes;
  }

  /** A stage's pieces, newest first. RESUME tries failed rows again, so it drops their pieces. */
  public synchronized List<Piece> pieces(String stage) {
    return pieces.reversed().stream()
        .filter(piece -> piece.stage().equals(stage))
        .filter(piece -> piece.resumes() == resumes || piece.failedRows().isEmpty())
        .toList();
  }

  public synchronized int dealt(String stage) {
    return dealt.getOrDefault(stage, 0);
  }

  public synchronized List<OutcomeSeries> outcomes() {
    return List.copyOf(outcomes.values());
  }

  /** If it throws, the pieces may or may not count, and may be recorded again. */
  public void record(
      List<Piece> finished, Map<String, Integer> nowDealt, List<OutcomeSeries> saved) {
    synchronized (writing) {
      append(new Segment(finished, nowDealt, saved));
    }
  }

  private void append(Segment added) {
    List<String> replaced = segments.size() < MAX_SEGMENTS ? List.of() : segments;
    String key = folder + "pieces-" + UUID.randomUUID();
    store.put(key, Sealed.write(replaced.isEmpty() ? added : allAnd(added)));
    List<String> linked = new ArrayList<>(segments.subList(replaced.size(), segments.size()));
    linked.add(key);
    link.accept(linked);
    segments = linked;
    add(added);
    try {
      store.deleteAll(List.copyOf(replaced));
    } catch (StoreException e) {
      LOG.debug("Left merged segments to the collector: {}", e.getMessage());
    }
  }

  private synchronized Segment allAnd(Segment added) {
    Map<String, Integer> allDealt = new HashMap<>(dealt);
    allDealt.putAll(added.dealt());
    return new Segment(
        Stream.concat(pieces.stream(), added.pieces().stream()).toList(),
        allDealt,
        Stream.concat(outcomes.values().stream(), added.outcomes().stream()).toList());
  }

  private synchronized void add(Segment segment) {
    pieces.addAll(segment.pieces());
    dealt.putAll(segment.dealt());
    segment.outcomes().forEach(series -> series.mergeInto(outcomes));
  }

  /** The pieces of a segment that is lost, as all are in a restored store, are done again. */
  private Segment read(String key) {
    try {
      byte[] sealed = store.require(key, () -> store.get(key));
      return Sealed.read(sealed, Segment.class, store.uri(key));
    } catch (SqlException e) {
      if (e.state() != SqlState.UNDEFINED_FILE && e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("Some finished pieces will be done again: {}", e.getMessage());
      return new Segment(List.of(), Map.of(), List.of());
    }
  }
}
