/** The asynchronous call operator: rows wait for their answers here, and no thread does. */
package dev.lanternfish.exec.call;
