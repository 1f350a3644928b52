/** Tries a LIMIT's candidates, and their partners, only as far as the result needs them. */
package dev.lanternfish.operators.trial;
