/**
 * Publishes a low-latency source's parts as they are made. It runs beside the live publisher, which only tells it what it has
 * taken, so whole segments never depend on anything here.
 */
@NullMarked
package hearthcast.publisher.parts;

import org.jspecify.annotations.NullMarked;
