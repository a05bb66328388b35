/**
 * Requests, responses, errors, tokens and limits. Nothing here depends on a particular endpoint.
 */
package coref.server.gateway.http;
