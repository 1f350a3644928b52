package dev.lanternfish.fakemodel;

/** Words that make any input that contains them misbehave, every time it is sent. */
public enum Marker {
  /** 400 context_length_exceeded. */
  POISON,
  /** Takes the longest latency. */
  SLOWROW,
  /** 400 content_filter. */
  BLOCKEDROW,
  /** 429 "Request too large". */
  HUGEROW,
  /** 500. */
  BROKENROW,
  /** 500 with x-should-retry: false. */
  NORETRYROW,
  /** 200 with finish_reason content_filter and no content. */
  FILTEREDROW,
  /** 200 with a refusal and no content. */
  REFUSEDROW,
  /** 200 with finish_reason length. */
  CUTOFFROW,
  /** 200 with content that fits no schema. */
  OFFSCHEMAROW,
  /** 200 with U+0000 at the end of a text answer. */
  NULROW
}
