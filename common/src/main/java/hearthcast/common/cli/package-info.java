/** How a program complains and stops. */
@NullMarked
package hearthcast.common.cli;

import org.jspecify.annotations.NullMarked;
