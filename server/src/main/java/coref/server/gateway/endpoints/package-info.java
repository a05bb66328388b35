/**
 * One class for each part of the HTTP API. A mention enters the service at {@link Ingest}, and most
 * answers leave it through {@link Queries}.
 */
package coref.server.gateway.endpoints;
