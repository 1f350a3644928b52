/** Types, values, errors and the contracts that the other modules share. */
package dev.lanternfish.core;
