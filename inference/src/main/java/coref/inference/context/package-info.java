/**
 * What a stage is given beside its rows and messages: the {@link Settings}, the {@link Models} and
 * the {@link Context}. {@link Counts} lists the counters that stages report back.
 */
package coref.inference.context;
