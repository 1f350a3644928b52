/** The coordinator: sessions, transactions, jobs, users and system tables. */
package dev.lanternfish.engine;
