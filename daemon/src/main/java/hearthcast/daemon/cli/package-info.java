/** The tree of commands, and the options that they share. */
@NullMarked
package hearthcast.daemon.cli;

import org.jspecify.annotations.NullMarked;
