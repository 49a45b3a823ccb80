/** A player's side of a home: which segments are wanted, on what rung, in what order, and by when. */
@NullMarked
package hearthcast.core.viewer;

import org.jspecify.annotations.NullMarked;
