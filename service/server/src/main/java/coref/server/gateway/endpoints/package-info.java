/**
 * One class for each part of the HTTP API. A mention enters the service at {@link IngestEndpoint},
 * and most answers leave it through {@link QueryEndpoints}.
 */
package coref.server.gateway.endpoints;
