/** Keeps a state machine on three replicas with Apache Ratis, and lets one that lost its disk rejoin safely. */
@NullMarked
package hearthcast.raft;

import org.jspecify.annotations.NullMarked;
