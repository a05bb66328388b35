/** What a gateway works out for senders: the ids of their mentions, and whether those are in. */
package coref.server.gateway.ingest;
