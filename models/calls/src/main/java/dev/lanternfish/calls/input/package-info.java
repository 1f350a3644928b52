/** Inputs with attachments: their digests, their tokens, and the reading of their files. */
package dev.lanternfish.calls.input;
