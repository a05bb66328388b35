/** A client of the HTTP API, for the commands, the benchmark and the tests. */
package coref.server.client;
