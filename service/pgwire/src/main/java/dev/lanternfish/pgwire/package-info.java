/** The PostgreSQL protocol. */
package dev.lanternfish.pgwire;
