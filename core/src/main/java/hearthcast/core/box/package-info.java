/** The serving side of a home: lending slots, uploading under leases, and holding copies. */
@NullMarked
package hearthcast.core.box;

import org.jspecify.annotations.NullMarked;
