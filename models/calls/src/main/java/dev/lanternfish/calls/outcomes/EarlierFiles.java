package dev.lanternfish.calls.outcomes;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.lanternfish.core.ScratchFile;
import dev.lanternfish.core.SqlException;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceInput;
import io.airlift.slice.SliceOutput;
import io.airlift.slice.Slices;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that earlier homes saved, as one home loads them. A home gets its shards in many
 * grants, and each index is read from the store for only the first. Its other entries wait in a
 * scratch file, in order of shard, so that a later grant reads little more than its own. If the
 * disk fails, the store is read again. It lives on the loop.
 */
final class EarlierFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierFiles.class);
  private static final int ENTRIES_PER_BLOCK = 1024;

  /** As in the file's index, and the offset. */
  private static final int ENTRY_BYTES = 30;

  /** A part of the scratch file. */
  private record Block(int firstShard, int lastShard, long offset, int length) {
    boolean mayHaveAny(BitSet shards) {
      int next = shards.nextSetBit(firstShard);
      return next >= 0 && next <= lastShard;
    }
  }

  private final Function<String, OutcomeFile> open;
  private final Path directory;
  private final Map<String, Earlier> byName = new HashMap<>();
  private @Nullable ScratchFile scratch;
  private boolean closed;

  EarlierFiles(Function<String, OutcomeFile> open, Path directory) {
    this.open = open;
    this.directory = directory;
  }

  /**
   * Gives a file's entries in these shards to the taker, apart from those that were given before.
   * It fails if the file is missing or damaged.
   */
  CompletableFuture<Void> load(
      String name, BitSet shards, BiConsumer<OutcomeFile, List<OutcomeFile.Listed>> taker) {
    return byName.computeIfAbsent(name, _ -> new Earlier(open.apply(name))).load(shards, taker);
  }

  @Override
  public void close() {
    closed = true;
    if (scratch != null) {
      scratch.close();
    }
  }

  private ScratchFile scratch() {
    if (scratch == null) {
      scratch = new ScratchFile(directory);
    }
    return scratch;
  }

  private final class Earlier {
    private final OutcomeFile file;
    private final BitSet given = new BitSet();

    /** The last read from the store. */
    private CompletableFuture<Void> read = completedFuture(null);

    /** All entries that were not given when they were read. Null if the disk does not have them. */
    private @Nullable List<Block> blocks;

    Earlier(OutcomeFile file) {
      this.file = file;
    }

    CompletableFuture<Void> load(
        BitSet shards, BiConsumer<OutcomeFile, List<OutcomeFile.Listed>> taker) {
      if (closed) {
        return failedFuture(new EpochEnded());
      }
      if (!read.isDone()) {
        return read.thenCompose(_ -> load(shards, taker));
      }
      BitSet wanted = (BitSet) shards.clone();
      wanted.andNot(given);
      if (readKept(wanted) instanceof List<OutcomeFile.Listed> entries) {
        give(entries, wanted, taker);
        return completedFuture(null);
      }
      read =
          file.readIndex()
              .thenAccept(
                  entries -> {
                    give(entries, wanted, taker);
                    keepRest(entries);
                  });
      return read;
    }

    private void give(
        List<OutcomeFile.Listed> entries,
        BitSet wanted,
        BiConsumer<OutcomeFile, List<OutcomeFile.Listed>> taker) {
      taker.accept(file, entries.stream().filter(each -> wanted.get(shardOf(each))).toList());
      given.or(wanted);
    }

    private void keepRest(List<OutcomeFile.Listed> entries) {
      List<OutcomeFile.Listed> rest =
          entries.stream()
              .filter(each -> !given.get(shardOf(each)))
              .sorted(Comparator.comparingInt(EarlierFiles::shardOf))
              .toList();
      try {
        blocks = Lists.partition(rest, ENTRIES_PER_BLOCK).stream().map(this::write).toList();
      } catch (SqlException diskFailed) {
        LOG.debug("could not keep an index of outcomes", diskFailed);
      }
    }

    private Block write(List<OutcomeFile.Listed> entries) {
      Slice bytes = Slices.allocate(entries.size() * ENTRY_BYTES);
      SliceOutput out = bytes.getOutput();
      for (OutcomeFile.Listed entry : entries) {
        out.appendShort(shardOf(entry))
            .appendLong(entry.key().high())
            .appendInt(entry.key().low())
            .appendLong(entry.digest())
            .appendInt(entry.offset())
            .appendInt(entry.length());
      }
      long offset = scratch().append(bytes);
      return new Block(
          shardOf(entries.getFirst()), shardOf(entries.getLast()), offset, bytes.length());
    }

    /** The entries of the blocks that may have these shards, or null if only the store has them. */
    private @Nullable List<OutcomeFile.Listed> readKept(BitSet shards) {
      if (blocks == null) {
        return null;
      }
      List<OutcomeFile.Listed> entries = new ArrayList<>();
      try {
        for (Block block : blocks) {
          if (block.mayHaveAny(shards)) {
            decode(scratch().read(block.offset(), block.length()), entries);
          }
        }
      } catch (SqlException diskFailed) {
        LOG.debug("lost the copy of an index of outcomes", diskFailed);
        blocks = null;
        return null;
      }
      return entries;
    }
  }

  private static void decode(byte[] block, List<OutcomeFile.Listed> entries) {
    SliceInput in = Slices.wrappedBuffer(block).getInput();
    while (in.isReadable()) {
      var key = new OutcomeKey(in.readShort(), in.readLong(), in.readInt());
      entries.add(new OutcomeFile.Listed(key, in.readLong(), in.readInt(), in.readInt()));
    }
  }

  private static int shardOf(OutcomeFile.Listed entry) {
    return entry.key().shard();
  }
}
