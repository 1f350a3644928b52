package dev.lanternfish.core.model;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import org.jspecify.annotations.Nullable;

/**
 * Says whose random answer a call asks for.
 *
 * @param digest of the call's place in its statement and of its row's origin
 * @param earlier what an earlier release had in its place, if the answer may be stored under that
 */
public record RowKey(Slice digest, @Nullable Long earlier) {
  /** For a call whose answer all equal rows share. */
  public static final RowKey NONE = new RowKey(Slices.EMPTY_SLICE, null);
}
