/** How the parts of a coordinator reach the other coordinators, and repeat their tasks. */
package dev.lanternfish.engine.coordination;
