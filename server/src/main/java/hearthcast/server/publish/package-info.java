/** Reads a packager's HLS output from a folder and turns it into a title's signed segments, on demand or live. */
@NullMarked
package hearthcast.server.publish;

import org.jspecify.annotations.NullMarked;
