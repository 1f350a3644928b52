/**
 * What statements spend. Each request ends in one bill on its node's account for the statement.
 * Accounts report to the coordinator's ledger, which grants budget and hedges in return, decides
 * when a call site's troubles fail the statement, and passes the spending on to the daily totals.
 */
package dev.lanternfish.calls.spending;
