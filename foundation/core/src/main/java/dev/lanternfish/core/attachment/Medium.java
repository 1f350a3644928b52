package dev.lanternfish.core.attachment;

/** The attachments that a request carries in one way, so that a gateway takes all or none. */
public enum Medium {
  IMAGE,
  PDF,
  AUDIO
}
