package dev.lanternfish.operators.hash;

import dev.lanternfish.core.type.SqlType;
import io.trino.spi.Page;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct keys from 0, in the order they are first seen. NULL equals NULL. Once nothing
 * more is added, any number of threads may call {@link #find}.
 */
public final class GroupTable implements KeyIndex {

  private final List<KeyEncoder> encoders;
  private final WordTable table;

  public GroupTable(List<SqlType> keyTypes) {
    encoders = keyTypes.stream().map(KeyEncoder::new).toList();
    table = new WordTable(keyTypes.size());
  }

  /** Each row's group, which is new if its key is. */
  public int[] add(Page keys) {
    return table.lookUp(encode(keys, true), keys.getPositionCount(), true);
  }

  @Override
  public int[] find(Page keys) {
    return table.lookUp(encode(keys, false), keys.getPositionCount(), false);
  }

  @Override
  public int size() {
    return table.size();
  }

  public long bytes() {
    return table.bytes() + encoders.stream().mapToLong(KeyEncoder::bytes).sum();
  }

  private long[][] encode(Page keys, boolean adding) {
    long[][] words = new long[encoders.size()][];
    Arrays.setAll(words, column -> encoders.get(column).encode(keys.getBlock(column), adding));
    return words;
  }
}
