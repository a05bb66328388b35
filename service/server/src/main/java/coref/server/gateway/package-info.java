/**
 * The HTTP API. {@link Gateway} lists the routes, and {@link Router} checks a request's token and
 * takes it to its endpoint.
 */
package coref.server.gateway;
