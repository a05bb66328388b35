/** Reads a Kafka topic as a member of a consumer group. */
package coref.feeds.kafka;
