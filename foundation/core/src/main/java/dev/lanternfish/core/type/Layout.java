package dev.lanternfish.core.type;

/** How values lie in a block. There are few layouts, so each kernel is written few times. */
public enum Layout {
  /** A ByteArrayBlock of 0 and 1. */
  BOOLEAN,
  /** A LongArrayBlock. */
  LONG,
  /** A LongArrayBlock of the bits of doubles. */
  DOUBLE,
  /** A VariableWidthBlock. */
  BYTES,
  /** An ArrayBlock. */
  ARRAY
}
