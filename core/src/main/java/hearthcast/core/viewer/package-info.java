/** Fetching a segment by its deadline: asking for sources, watching progress, hedging and stepping down. */
@NullMarked
package hearthcast.core.viewer;

import org.jspecify.annotations.NullMarked;
