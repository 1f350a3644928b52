/** The passes around a statement that give its calls learned proxies, and where those are kept. */
package dev.lanternfish.engine.proxy;
