/** An origin's side of its transfers to homes, paced under the cap. */
@NullMarked
package hearthcast.server.sender;

import org.jspecify.annotations.NullMarked;
