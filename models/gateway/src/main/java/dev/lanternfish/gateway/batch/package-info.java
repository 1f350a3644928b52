/** Clients for the batch APIs of OpenAI and Anthropic. */
package dev.lanternfish.gateway.batch;
