/** The OpenAI-compatible client. */
package dev.lanternfish.gateway;
