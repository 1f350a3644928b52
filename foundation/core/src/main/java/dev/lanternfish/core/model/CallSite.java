package dev.lanternfish.core.model;

/** One distinct model expression in a statement, numbered from 0. */
public record CallSite(int id, ModelFunction function, Model model) {}
