package dev.lanternfish.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.core.attachment.MediaType;
import org.jspecify.annotations.Nullable;

/** How one API spells a model's chat requests and replies. All else is {@link ChatPrompt}'s. */
interface ChatApi {
  /** What a request tells the provider's prompt cache. */
  enum Caching {
    UNSAID,
    /** To keep nothing, since no two rows are alike and the instruction is too short. */
    NOTHING,
    INSTRUCTION
  }

  /**
   * All of a request but the user's message.
   *
   * @param newCapField whether the model wants {@code max_completion_tokens}
   * @param forbidsStoring whether it tells the provider to keep no copy, which OpenAI otherwise may
   */
  record Request(
      Wording wording,
      int cap,
      boolean newCapField,
      Caching caching,
      boolean flex,
      boolean forbidsStoring,
      boolean wantsLogprobs) {}

  /** The path below the gateway's URL. */
  String operation();

  /** The value of the field that asks for answers of this schema. It may change the schema. */
  ObjectNode format(String name, ObjectNode schema);

  /** Whether requests should say what to cache, as far as is known. */
  boolean takesCacheMarks();

  boolean takesCacheKey();

  /** Whether the API lets thinking be turned off, and the model's parameters say nothing of it. */
  boolean leavesThinkingUnsaid();

  boolean mayAskForFlex();

  boolean mayForbidStoring();

  /**
   * @param text the user's message, in UTF-8
   */
  byte[] write(Request request, byte[] text);

  /** An attachment as a part of a message, in JSON, with {@code %s} for its bytes in base64. */
  String part(MediaType type);

  /** Null if the body holds no message. */
  @Nullable Completion read(byte[] body, long estimatedInput);
}
