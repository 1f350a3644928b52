/** Writes requests and reads replies, in OpenAI's API and in Anthropic's. */
package dev.lanternfish.gateway.api;
