/** The servers' and the operator's commands. */
@NullMarked
package hearthcast.server.cli;

import org.jspecify.annotations.NullMarked;
