/** Sessions, portals and transaction blocks. */
package dev.lanternfish.engine.session;
