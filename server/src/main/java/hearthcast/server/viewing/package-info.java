/** Viewing figures. Each scheduler keeps a window of its homes' samples, and control's leader merges those and names the worst. */
@NullMarked
package hearthcast.server.viewing;

import org.jspecify.annotations.NullMarked;
