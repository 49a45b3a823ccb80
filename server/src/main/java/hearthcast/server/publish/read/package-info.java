/** Reads a packager's HLS and DASH output, from a folder or a web server. */
@NullMarked
package hearthcast.server.publish.read;

import org.jspecify.annotations.NullMarked;
