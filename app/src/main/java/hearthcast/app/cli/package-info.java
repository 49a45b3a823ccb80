/** The whole program, with the servers' and the operator's commands. */
@NullMarked
package hearthcast.app.cli;

import org.jspecify.annotations.NullMarked;
