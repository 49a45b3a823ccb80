/** A whole cluster on one machine, as real processes, with a sample to watch. */
@NullMarked
package hearthcast.app.demo;

import org.jspecify.annotations.NullMarked;
