/**
 * The HTTP API. {@link coref.server.gateway.Gateway} lists the routes; one event loop serves them
 * all, and whatever may block or take long runs on a small pool of its own.
 */
package coref.server.gateway;
