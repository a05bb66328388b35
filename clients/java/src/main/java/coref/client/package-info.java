/**
 * A client of the HTTP API, for the commands, the benchmarks and the tests. Every request is
 * idempotent, so {@link CorefClient} retries it at any gateway.
 */
package coref.client;
