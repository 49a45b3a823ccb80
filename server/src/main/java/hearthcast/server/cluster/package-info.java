/** The operator's folder: cluster.toml, the keys, and the sites. */
@NullMarked
package hearthcast.server.cluster;

import org.jspecify.annotations.NullMarked;
