/**
 * What statements spend. Each node keeps an account for a statement and reports it to the
 * coordinator's ledger, which grants budget and hedges in return.
 */
package dev.lanternfish.calls.books;
