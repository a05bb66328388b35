/**
 * The model, which gives any set of mentions an integer score. A {@link Model} holds the weights
 * and turns a mention into a {@link Summary}, the sufficient statistics from which an entity's
 * score follows. A mention goes from {@code mentions} through {@code features} to {@code factors},
 * and {@code fitting} estimates the weights from a {@link TrainingSample}.
 */
package coref.model;
