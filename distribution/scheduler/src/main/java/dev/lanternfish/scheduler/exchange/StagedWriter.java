package dev.lanternfish.scheduler.exchange;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;

import dev.lanternfish.core.Spool;
import dev.lanternfish.exec.Futures;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Gathers a piece's rows on the node's disk, and uploads them as {@link StagedFile}s on a thread of
 * its own, so a slow store holds up no driver. Any thread may use it.
 */
public final class StagedWriter implements AutoCloseable {
  private static final long FILE_BYTES = 128 << 20;

  /** Bounds the index, where many buckets make the pages small. */
  private static final int FILE_PAGES = 32_768;

  private record Waiting(StagedFile.Frame frame, Spool.Entry bytes) {}

  private final ObjectStore store;
  private final String folder;
  private final Spool disk;
  private final DiskBuffer space;
  private final List<Inlet> buckets;
  private final List<Split> files = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> stored = new CompletableFuture<>();
  private List<Waiting> waiting = new ArrayList<>();
  private long waitingBytes;
  private int openInlets;
  private CompletableFuture<Void> uploaded = NOT_BLOCKED;

  /**
   * @param writers how many will say of each bucket that they have finished
   */
  public StagedWriter(
      ObjectStore store,
      String folder,
      Path directory,
      DiskBuffer space,
      int buckets,
      int writers) {
    this.store = store;
    this.folder = folder;
    this.space = space;
    this.disk = new Spool(directory);
    this.buckets = IntStream.range(0, buckets).<Inlet>mapToObj(Bucket::new).toList();
    openInlets = buckets * writers;
  }

  public List<Inlet> buckets() {
    return buckets;
  }

  /** Completes once all rows are in the store. */
  public CompletableFuture<Void> stored() {
    return stored;
  }

  /** Each file whole, in the order of their rows. */
  public List<Split> files() {
    return List.copyOf(files);
  }

  private synchronized void add(StagedFile.Packed page) {
    waiting.add(new Waiting(page.frame(), disk.add(page.bytes())));
    waitingBytes += page.frame().length();
    space.add(page.frame().length());
    if (isFull() && uploaded.isDone()) {
      endFile();
    }
  }

  private boolean isFull() {
    return waitingBytes >= FILE_BYTES || waiting.size() >= FILE_PAGES || space.isFull();
  }

  private synchronized CompletableFuture<?> room() {
    return isFull() && !uploaded.isDone() ? uploaded : NOT_BLOCKED;
  }

  private synchronized void finishInlet() {
    if (--openInlets == 0) {
      endFile();
      uploaded.thenRun(() -> stored.complete(null));
    }
  }

  private void endFile() {
    List<Waiting> pages = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    if (!pages.isEmpty()) {
      uploaded = uploaded.thenRunAsync(() -> upload(pages), Thread::startVirtualThread);
      Futures.passFailure(uploaded, stored);
    }
  }

  private void upload(List<Waiting> pages) {
    pages.sort(Comparator.comparingInt(page -> page.frame().bucket()));
    List<StagedFile.Frame> frames = pages.stream().map(Waiting::frame).toList();
    byte[] footer = StagedFile.footer(frames);
    String key = folder + "rows-" + UUID.randomUUID();
    try (ObjectStore.Upload upload = store.create(key)) {
      for (Waiting page : pages) {
        upload.write(page.bytes().read(), 0, page.frame().length());
        page.bytes().release();
        space.add(-page.frame().length());
      }
      upload.write(footer, 0, footer.length);
      upload.finish();
    }
    long bytes = footer.length + frames.stream().mapToLong(StagedFile.Frame::length).sum();
    long rows = frames.stream().mapToLong(StagedFile.Frame::rows).sum();
    files.add(new Split(new ScanSource.File(key, bytes, 0), 0, rows, rows, List.of()));
  }

  @Override
  public void close() {
    disk.close();
    space.close();
  }

  private final class Bucket implements Inlet {
    private final int number;

    Bucket(int number) {
      this.number = number;
    }

    @Override
    public CompletableFuture<?> room() {
      return StagedWriter.this.room();
    }

    @Override
    public void add(Page page) {
      StagedWriter.this.add(StagedFile.pack(page, number));
    }

    @Override
    public void finishWriter() {
      finishInlet();
    }

    @Override
    public boolean isAbandoned() {
      return false;
    }
  }
}
