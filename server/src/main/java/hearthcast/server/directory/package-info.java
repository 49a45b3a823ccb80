/** How servers follow the directory, and hand it on to each other and to homes. */
@NullMarked
package hearthcast.server.directory;

import org.jspecify.annotations.NullMarked;
