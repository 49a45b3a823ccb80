/** Predicts whether a box will stay online, from its own past and from what the rest of the fleet did. */
@NullMarked
package hearthcast.core.predict;

import org.jspecify.annotations.NullMarked;
