/**
 * What a stage is given beside its rows and messages: the {@link InferenceSettings}, the {@link
 * ModelStore} and the {@link RoundContext}. {@link CounterNames} lists the counters that stages
 * report back.
 */
package coref.inference.context;
