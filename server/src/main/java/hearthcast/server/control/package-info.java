/** The three replicas that decide what is published, which servers exist and which homes are let in. */
@NullMarked
package hearthcast.server.control;

import org.jspecify.annotations.NullMarked;
