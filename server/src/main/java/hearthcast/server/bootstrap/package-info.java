/** Makes a cluster's folder, and sets up the replica groups of its ledger and control. */
@NullMarked
package hearthcast.server.bootstrap;

import org.jspecify.annotations.NullMarked;
