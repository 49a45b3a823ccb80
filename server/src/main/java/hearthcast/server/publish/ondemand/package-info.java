/** Turns a finished package into an edition's signed segments, and uploads them. */
@NullMarked
package hearthcast.server.publish.ondemand;

import org.jspecify.annotations.NullMarked;
