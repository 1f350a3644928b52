package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.AnswerStore;
import dev.lanternfish.calls.outcomes.Homes;
import dev.lanternfish.calls.wire.Flusher;
import dev.lanternfish.calls.wire.Loop;

/** Where an owner's statements find and leave their outcomes. */
record AnswerServices(
    Loop loop, Flusher flusher, AnswerStore storage, VectorSpaces vectorSpaces, Homes homes) {}
