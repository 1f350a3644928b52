/** What a client waits for, beside PostgreSQL. */
package dev.lanternfish.bench.clients;
