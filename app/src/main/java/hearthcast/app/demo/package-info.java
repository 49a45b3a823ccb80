/** A whole cluster on one machine, with a sample to watch. */
@NullMarked
package hearthcast.app.demo;

import org.jspecify.annotations.NullMarked;
