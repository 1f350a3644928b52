package dev.lanternfish.tables.spi;

import io.airlift.slice.Slice;

/** A data file that no table holds yet: one output row of a TableWrite. */
public record WrittenFile(long rows, Slice description) {}
