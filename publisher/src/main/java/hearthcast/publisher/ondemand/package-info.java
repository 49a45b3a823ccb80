/** Checks a finished package, cuts it into an edition and uploads that. */
@NullMarked
package hearthcast.publisher.ondemand;

import org.jspecify.annotations.NullMarked;
