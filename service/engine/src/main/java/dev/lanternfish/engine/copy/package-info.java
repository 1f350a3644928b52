/** COPY, to and from clients and files. */
package dev.lanternfish.engine.copy;
